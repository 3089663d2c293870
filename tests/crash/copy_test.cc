// Checkpoints of a store that is busy with writes and a job, and their installation elsewhere.
#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "rig.h"
#include "store/validate.h"

namespace underway::crash {
namespace {

namespace fs = std::filesystem;
using test::Crash;
using test::DiskOp;

// A member with little data, and a synced copy of `checkpoint` in its directory "incoming".
test::DiskImage Receiver(const Log& log, const fs::path& checkpoint) {
  Node node(log);
  node.Open();
  node.ApplyThrough(20);
  node.Close();
  fs::copy(checkpoint, node.path() / "incoming", fs::copy_options::recursive);
  return test::FaultyDisk(node.path()).Image(Crash::kSyncedOnly);
}

class CopyTest : public testing::TestWithParam<Scenario> {};

INSTANTIATE_TEST_SUITE_P(Jobs, CopyTest, testing::ValuesIn(Scenarios()),
                         testing::PrintToStringParamName());

TEST_P(CopyTest, ACopyFromAnyPhaseIsExactAndCarriesTheJobOn) {
  Log log(GetParam());
  Node donor(log, LoadedDisk(log));
  donor.Open();
  Traffic traffic;
  std::atomic<bool> copying = false;
  donor.disk().SetHook([&](DiskOp op, const std::string&) {
    traffic.OnDiskOp(op);
    return false;
  });
  const auto copy_path = [&](size_t i) { return donor.path() / fmt::format("copy-{}", i); };
  std::vector<std::pair<Position, Stage>> copies;
  std::jthread copier([&](const std::stop_token& stop) {
    for (Stage last{.jobs_done = -1}; !stop.stop_requested(); std::this_thread::yield()) {
      const Stage before = donor.stage();
      if (std::exchange(last, before) == before) continue;
      copies.emplace_back(donor.store().Checkpoint(copy_path(copies.size())), before);
      copying = true;
    }
  });
  WaitUntil([&] { return copying.load(); });
  donor.StartJobs();
  traffic.Run(log, donor, [&] { return donor.Finished(); });
  copier = {};
  log.Extend(100);
  EXPECT_GT(copies.size(), 3);

  InParallel(copies.size(), [&](size_t i) {
    Node node(log, Receiver(log, copy_path(i)));
    node.Open();
    node.store().Install(node.path() / "incoming");
    EXPECT_EQ(node.store().Current()->position(), copies[i].first);
    EXPECT_GE(node.stage(), copies[i].second);
    node.CheckContents();
    node.CheckRuns();
    node.StartJobs();
    node.FinishAndCheck(copies[i].first + 100);
  });
}

TEST_P(CopyTest, ASnapshotGivesOneAnswerThroughIngestsSwitchesAndFreeing) {
  Log log(GetParam());
  Node node(log, LoadedDisk(log));
  node.Open();
  Traffic traffic;
  node.disk().SetHook([&](DiskOp op, const std::string&) {
    traffic.OnDiskOp(op);
    return false;
  });
  const auto read = [](const store::Snapshot& snapshot) {
    EXPECT_THAT(store::Validate(*snapshot.Find(kNs)).errors, testing::IsEmpty());
    return store::HashDocuments(*snapshot.Find(kNs));
  };
  std::vector<std::pair<std::shared_ptr<const store::Snapshot>, std::string>> answers;
  std::jthread reader([&](const std::stop_token& stop) {
    for (Stage last{.jobs_done = -1}; !stop.stop_requested();) {
      const auto snapshot = node.store().Current();
      const std::string answer = read(*snapshot);
      const Stage now = node.stage();
      if (std::exchange(last, now) != now) answers.emplace_back(snapshot, answer);
    }
  });
  node.StartJobs();
  traffic.Run(log, node, [&] { return node.Finished(); });
  reader = {};
  node.store().FreeGarbage();
  for (const auto& [snapshot, answer] : answers) EXPECT_EQ(read(*snapshot), answer);
  answers.clear();
  node.FinishAndCheck(log.last());
  node.Close();
}

TEST(InstallTest, APowerCutLeavesTheOldStoreOrTheNew) {
  const Log log(Scenarios().front());
  Node donor(log, LoadedDisk(log));
  donor.Open();
  donor.store().Checkpoint(donor.path() / "copy");

  Node node(log, Receiver(log, donor.path() / "copy"));
  node.Open();
  const std::vector<test::DiskImage> images =
      node.ImagesDuring([&] { node.store().Install(node.path() / "incoming"); });

  std::vector<Position> positions(images.size());
  InParallel(images.size(), [&](size_t i) {
    Node restarted(log, images[i]);
    restarted.Open();
    restarted.CheckContents();
    positions[i] = restarted.store().Current()->position();
    EXPECT_TRUE(positions[i] == log.loaded() || fs::exists(restarted.path() / "incoming"));
    EXPECT_EQ(std::distance(fs::directory_iterator(restarted.path() / "store"), {}), 2);
  });
  EXPECT_THAT(std::set(positions.begin(), positions.end()),
              testing::ElementsAre(Position(20), log.loaded()));
  EXPECT_EQ(positions.back(), log.loaded());
}

}  // namespace
}  // namespace underway::crash
