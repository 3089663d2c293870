// Power cuts and crashes at every point of a job where the disk's state changes, under writes.
#include <gmock/gmock.h>

#include <set>

#include "rig.h"

namespace underway::crash {
namespace {

using test::Crash;
using test::DiskOp;

struct Cut {
  Crash crash;
  test::DiskImage image;
  std::string where;
  // What the member had claimed by then.
  Position durable;
  int votes;
  // Found on recovery.
  Position position = 0;
  Stage stage;
  uint64_t compared = 0;
};

class PowerCutTest : public testing::TestWithParam<Scenario> {
 protected:
  // Runs the scenario once, imaging the disk before each sync and each change of a name.
  void RecordCuts() {
    Node node(log_, LoadedDisk(log_));
    Traffic traffic;
    std::atomic<Position> durable = log_.loaded();
    std::atomic<int> votes = 0;
    std::map<Crash, test::DiskImage> last;
    const auto cut = [&](Crash crash, const std::string& where) {
      Cut taken{.crash = crash, .where = where, .durable = durable, .votes = votes};
      taken.image = node.disk().Image(crash);
      const bool same = std::exchange(last[crash], taken.image) == taken.image;
      if (!same || taken.votes != cuts_.back().votes) cuts_.push_back(std::move(taken));
    };
    node.disk().SetHook([&, count = 0](DiskOp op, const std::string& path) mutable {
      traffic.OnDiskOp(op);
      if (op == DiskOp::kAppend) return false;
      cut(Crash::kSyncedOnly, path);
      // RocksDB's own tables come and go by the dozen, and only its manifest gives them meaning.
      if (op != DiskOp::kCreate && (op == DiskOp::kLink || !path.ends_with(".sst"))) {
        cut(++count % 2 == 0 ? Crash::kNamesAhead : Crash::kProcess, path);
      }
      return false;
    });

    node.Open();
    node.StartJobs();
    traffic.Run(log_, node, [&] {
      durable = node.store().DurablePosition();
      votes = std::max(votes.load(), node.Votes());
      return node.Finished();
    });
    node.FinishAndCheck(log_.last());
    node.Close();
    cut(Crash::kSyncedOnly, "the end");
    log_.Extend(kEntriesAfterRecovery);
  }

  void Recover(Cut& cut) {
    SCOPED_TRACE(fmt::format("crash of kind {} at {}", static_cast<int>(cut.crash), cut.where));
    Node node(log_, cut.image);
    node.Open();
    cut.position = node.store().Current()->position();
    ASSERT_GE(cut.position, cut.durable);
    cut.stage = node.stage();
    cut.compared = node.Compared();
    EXPECT_GE(cut.stage.jobs_done, cut.votes);
    node.CheckContents();
    node.CheckRuns();
    node.StartJobs();
    node.FinishAndCheck(cut.position + kEntriesAfterRecovery);
  }

  Stage StageOf(const test::DiskImage& image) const {
    Node node(log_, image);
    node.Open();
    return node.stage();
  }

  static constexpr size_t kEntriesAfterRecovery = 100;

  Log log_{GetParam()};
  std::vector<Cut> cuts_;
};

INSTANTIATE_TEST_SUITE_P(Jobs, PowerCutTest, testing::ValuesIn(Scenarios()),
                         testing::PrintToStringParamName());

TEST_P(PowerCutTest, EveryCutRecoversExactlyAndLosesNoProgress) {
  RecordCuts();
  cuts_ = Affordable(std::move(cuts_));
  InParallel(cuts_.size(), [&](size_t i) { Recover(cuts_[i]); });
  ASSERT_FALSE(HasFailure());

  const Cut* floor = &cuts_.front();
  std::map<std::pair<int, job::Phase>, int> hits;
  int comparing = 0;
  for (const Cut& cut : cuts_) {
    EXPECT_GE(cut.position, floor->position) << cut.where;
    EXPECT_GE(cut.stage, floor->stage) << cut.where;
    const bool migrating = cut.stage.jobs_done < std::ssize(log_.jobs());
    if (migrating) {
      EXPECT_GE(cut.compared, floor->compared) << cut.where;
    }
    if (cut.crash == Crash::kSyncedOnly) floor = &cut;
    ++hits[{cut.stage.jobs_done, cut.stage.phase}];
    comparing += migrating && cut.compared > 0 ? 1 : 0;
  }
  EXPECT_EQ(comparing > 0, GetParam().from != GetParam().to);
  for (int job = 0; job < std::ssize(log_.jobs()); ++job) {
    const int scan = hits[{job, job::Phase::kScan}];
    const int merge = hits[{job, job::Phase::kMerge}];
    const int drain = hits[{job, job::Phase::kDrain}];
    fmt::print("{} cuts; in job {}: scan {}, merge {}, drain {}\n", cuts_.size(), job, scan, merge,
               drain);
    EXPECT_GT(std::min({scan, merge, drain}), 0);
  }
}

// Each life ends as soon as a new checkpoint is known to be durable, with the job still at work. On
// a busy machine that is known late, so the lives that are counted end at the first sync that kept
// one.
TEST_P(PowerCutTest, ProgressNeverFallsHoweverOftenPowerIsCut) {
  constexpr int kLeastLives = 10;
  test::DiskImage image = LoadedDisk(log_);
  Stage reached;
  int lives = 0;
  for (; reached.jobs_done < std::ssize(log_.jobs()); ++lives) {
    Node node(log_, image);
    node.Open();
    const Stage found = node.stage();
    ASSERT_GE(found, reached);
    node.CheckRuns();

    Traffic traffic;
    std::vector<test::DiskImage> earlier;
    node.disk().SetHook([&](DiskOp op, const std::string& /*path*/) {
      traffic.OnDiskOp(op);
      if (op == DiskOp::kSync && lives < kLeastLives) {
        earlier.push_back(node.disk().Image(Crash::kSyncedOnly));
      }
      return false;
    });
    node.StartJobs();
    traffic.Run(log_, node, [&] { return (reached = node.stage()) > found || node.Finished(); });
    const Position seen = log_.last();
    const uint64_t serial = node.Serial();
    // A checkpoint's file is begun only once the one before it is durable.
    traffic.Run(log_, node, [&] {
      return node.store().DurablePosition() > seen || node.FiledSerial() > serial ||
             node.Finished();
    });
    node.disk().SetHook(nullptr);
    image = node.disk().Image(Crash::kSyncedOnly);
    node.Close();

    const auto first = std::ranges::partition_point(earlier, [&](const test::DiskImage& cut) {
      const Stage kept = StageOf(cut);
      EXPECT_GE(kept, found);
      return kept <= found;
    });
    if (first == earlier.end()) continue;
    ASSERT_GE(StageOf(image), reached);
    image = *first;
    reached = StageOf(image);
  }
  EXPECT_GE(lives, kLeastLives) << "checkpoints have ceased";

  Node node(log_, image);
  node.Open();
  node.StartJobs();
  node.FinishAndCheck(log_.last());
}

TEST(DropTest, DataIsFreedOnlyOnceItsDropIsDurable) {
  const Log log(Scenarios().front());
  Node node(log, LoadedDisk(log));
  node.Open();
  const std::vector<test::DiskImage> images = node.ImagesDuring([&] {
    node.Change(catalog::DropCollection{kNs});
    WaitUntil([&] { return node.store().FreeGarbage(); });
  });
  InParallel(images.size(), [&](size_t i) {
    Node restarted(log, images[i]);
    restarted.Open();
    if (restarted.store().Current()->Find(kNs) != nullptr) {
      restarted.CheckContents();
      restarted.Change(catalog::DropCollection{kNs});
    }
    restarted.CheckNothingIsLeft();
  });
}

TEST(FirstStartTest, ACutAtAnyPointLeavesAStoreThatOpens) {
  const Log log(Scenarios().front());
  Node first(log);
  const std::vector<test::DiskImage> images = first.ImagesDuring([&] { first.Open(); });
  InParallel(images.size(), [&](size_t i) {
    Node node(log, images[i]);
    node.Open();
    node.ApplyThrough(20);
    node.CheckContents();
  });
}

}  // namespace
}  // namespace underway::crash
