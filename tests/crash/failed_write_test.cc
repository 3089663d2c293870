// Writes and syncs that fail in the middle of a job: late, once, or for a long time.
#include <gmock/gmock.h>

#include <thread>

#include "rig.h"

namespace underway::crash {
namespace {

using test::Crash;
using test::DiskOp;

struct Fault {
  DiskOp op;
  std::string file;  // Part of the path.
  int skip = 0;      // Of the operations that match, before the one that fails.

  bool Matches(DiskOp other, const std::string& path) const {
    return op == other && path.find(file) != std::string::npos;
  }
};

// Every kind of operation on every kind of file that a job touches, early and later.
std::vector<Fault> Faults() {
  std::vector<Fault> faults;
  for (const int skip : {0, 2}) {
    for (const char* file : {".run", "table-", ".sst"}) {
      for (const DiskOp op : {DiskOp::kCreate, DiskOp::kAppend, DiskOp::kSync}) {
        faults.push_back({op, file, skip});
      }
    }
    faults.insert(faults.end(), {{DiskOp::kAppend, "MANIFEST", skip},
                                 {DiskOp::kSync, "MANIFEST", skip},
                                 {DiskOp::kRename, ".run", skip},
                                 {DiskOp::kDelete, ".run", skip},
                                 {DiskOp::kLink, ".sst", skip},
                                 {DiskOp::kSyncDirectory, "files", skip},
                                 {DiskOp::kSyncDirectory, "generation", skip}});
  }
  // Flushes, compactions and ingests all write the manifest.
  for (int skip = 3; skip < 16; ++skip) faults.push_back({DiskOp::kSync, "MANIFEST", skip});
  return faults;
}

// Whether the store has stopped. If so, its error must name the cause.
bool Stopped(Node& node) {
  try {
    node.store().Run([](store::Step&) {});
    return false;
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), testing::ContainsRegex("injected failure|No space left"));
    return true;
  }
}

void SurviveOneFault(const Scenario& scenario, const Fault& fault, size_t variant) {
  Log log(scenario);
  Node node(log, LoadedDisk(log));
  node.Open();
  Traffic traffic;
  std::atomic<int> seen = 0;
  node.disk().SetFull(variant % 2 == 0);
  node.disk().SetHook([&](DiskOp op, const std::string& path) {
    traffic.OnDiskOp(op);
    if (!fault.Matches(op, path) || seen++ != fault.skip) return false;
    // A failure that is reported late must still hold back the checkpoint.
    std::this_thread::sleep_for(std::chrono::milliseconds(std::array{0, 30, 300}[variant % 3]));
    return true;
  });
  node.StartJobs();
  try {
    traffic.Run(log, node, [&] { return node.Finished() || Stopped(node); });
  } catch (const Error&) {
    EXPECT_TRUE(Stopped(node));
  }
  EXPECT_GT(seen, fault.skip) << "the fault never struck";

  // Reads stay right whether or not the store has stopped.
  node.CheckContents();
  const Position durable = node.store().DurablePosition();
  const int votes = node.Votes();
  const test::DiskImage cut = node.disk().Image(Crash::kSyncedOnly);
  node.Close();

  for (const test::DiskImage& image : {cut, node.disk().Image(Crash::kProcess)}) {
    Node restarted(log, image);
    restarted.Open();
    EXPECT_GE(restarted.store().Current()->position(), durable);
    EXPECT_GE(restarted.stage().jobs_done, votes);
    restarted.CheckRuns();
    restarted.StartJobs();
    restarted.FinishAndCheck(log.last());
  }
}

class FailedWriteTest : public testing::TestWithParam<Scenario> {};

INSTANTIATE_TEST_SUITE_P(Jobs, FailedWriteTest, testing::Values(Scenarios()[0], Scenarios()[2]),
                         testing::PrintToStringParamName());

TEST_P(FailedWriteTest, OneFailureCostsTimeAndNothingElse) {
  const std::vector<Fault> faults = Affordable(Faults());
  InParallel(faults.size(), [&](size_t i) {
    const Fault& fault = faults[i];
    SCOPED_TRACE(
        fmt::format("op {} on {} after {}", static_cast<int>(fault.op), fault.file, fault.skip));
    SurviveOneFault(GetParam(), fault, i);
  });
}

TEST_P(FailedWriteTest, NoVoteWhileAnIngestKeepsFailing) {
  const Log log(GetParam());
  Node node(log, LoadedDisk(log));
  node.Open();
  std::atomic<int> links = 0;
  node.disk().SetHook(
      [&](DiskOp op, const std::string&) { return op == DiskOp::kLink && ++links > 1; });
  node.ApplyThrough(log.last());
  node.StartJobs();
  WaitUntil([&] { return links > 5; });
  EXPECT_EQ(node.Votes(), 0);
  EXPECT_EQ(node.stage().phase, job::Phase::kMerge);
  EXPECT_THAT(node.runner().State(log.jobs().front()).note, testing::HasSubstr("injected failure"));

  node.disk().SetHook(nullptr);
  node.FinishAndCheck(log.last());
}

TEST_P(FailedWriteTest, CheckpointsGoOnAfterOneFails) {
  const Log log(GetParam());
  Node node(log, LoadedDisk(log));
  node.Open();
  bool failed = false;
  int links = 0;
  test::DiskImage later;
  node.disk().SetHook([&](DiskOp op, const std::string& path) {
    if (op == DiskOp::kLink && ++links == 4) later = node.disk().Image(Crash::kSyncedOnly);
    return Fault{DiskOp::kSync, ".run"}.Matches(op, path) && !std::exchange(failed, true);
  });
  node.StartJobs();
  node.FinishAndCheck(log.last());
  node.Close();

  Node restarted(log, later);
  restarted.Open();
  EXPECT_TRUE(failed);
  EXPECT_EQ(restarted.stage().phase, job::Phase::kMerge);
}

}  // namespace
}  // namespace underway::crash
