// RocksDB opens a manifest that has lost its end as an earlier state. No record outside it may then
// vouch for the tables that were lost.
#include <gmock/gmock.h>

#include <fstream>

#include "job/build.h"
#include "rig.h"

namespace underway::crash {
namespace {

namespace fs = std::filesystem;
using test::Crash;

fs::path ManifestOf(const Node& node) {
  const fs::path generation = node.path() / "store" / "generation-1";
  std::string name;
  std::ifstream(generation / "CURRENT") >> name;
  return generation / name;
}

job::Work FirstWork(Node& node) { return job::MakePlan(*node.store().Current(), {}).work.at(0); }

// The node's first job. A migration never gets its turn to switch.
struct Job {
  Job(Node& node, std::chrono::milliseconds interval, int64_t rate)
      : options{.threads = 1, .checkpoint_interval = interval},
        env{node.store(), options, memory, throttle, progress},
        work(FirstWork(node)) {
    throttle.SetRate(rate);
    builder.emplace(env, work, job::SwitchTurn{.await = [this] {
                      compared = true;
                      return false;
                    }});
  }

  const job::Options options;
  job::MemoryPool memory{options.memory_bytes};
  job::Throttle throttle;
  job::Progress progress;
  const job::Environment env;
  const job::Work work;
  bool compared = false;
  std::optional<job::Builder> builder;
};

// On a disk that keeps every table, so that no missing one gives a cut away.
class CutManifestTest : public testing::TestWithParam<Scenario> {
 protected:
  CutManifestTest() : node_(log_, LoadedDisk(log_)) {
    node_.Open();
    node_.ApplyThrough(log_.last());
    node_.disk().SetHook([](test::DiskOp op, const std::string& path) {
      return op == test::DiskOp::kDelete && path.ends_with(".sst") &&
             path.find("/snapshots/") == std::string::npos;
    });
  }

  // Runs the job until it ends or waits to switch, with a power cut after each round.
  void Run(std::chrono::milliseconds interval, int64_t rate) {
    Job first(node_, interval, rate);
    job::Builder& builder = *first.builder;
    for (bool more = true; more && !first.compared;) {
      log_.Extend(5);
      node_.ApplyThrough(log_.last());
      const uint64_t before = fs::file_size(ManifestOf(node_));
      const bool merging = builder.state().phase == job::Phase::kMerge;
      more = builder.Advance();
      if (rate != 0) builder.Close();
      if (merging) rounds_.push_back({before, node_.disk().Image(Crash::kSyncedOnly)});
    }
    last_ = node_.disk().Image(Crash::kSyncedOnly);
  }

  // Makes the latest checkpoint file what releases before 0.5.0 wrote, and returns it.
  static std::optional<job::Checkpoint> RemoveWitness(Node& node) {
    const job::SegmentFiles files = job::FilesOf(node.store(), FirstWork(node).record);
    std::optional<job::Checkpoint> filed = job::FiledCheckpoint(files);
    if (!filed || !filed->witness) return std::nullopt;
    filed->witness.reset();
    job::FileCheckpoint(files, ++filed->serial, job::Encode(*filed));
    return filed;
  }

  void ExpectRecovery(const test::DiskImage& image, uint64_t manifest_bytes,
                      bool witnessed = true) {
    Node restarted(log_, image);
    fs::resize_file(ManifestOf(restarted), manifest_bytes);
    restarted.Open();
    restarted.ApplyThrough(log_.last());
    if (!witnessed) RemoveWitness(restarted);
    job::RecoverRuns(restarted.store());
    if (!GetParam().build) {
      const Job resumed(restarted, {}, 0);
      EXPECT_EQ(restarted.Compared(), 0) << "it is of a copy that the store no longer has";
    }
    restarted.StartJobs();
    restarted.FinishAndCheck(log_.last());
  }

  struct MergeRound {
    uint64_t manifest_before = 0;
    test::DiskImage after;
  };

  Log log_{GetParam()};
  Node node_;
  std::vector<MergeRound> rounds_;
  test::DiskImage last_;
};

INSTANTIATE_TEST_SUITE_P(Jobs, CutManifestTest, testing::Values(Scenarios()[0], Scenarios()[2]),
                         testing::PrintToStringParamName());

TEST_P(CutManifestTest, AFinishedBuildOrComparisonIsDoneAgain) {
  Run(std::chrono::minutes(5), 0);
  ASSERT_FALSE(rounds_.empty());
  ExpectRecovery(last_, rounds_.front().manifest_before);
}

TEST_P(CutManifestTest, AMergeRepeatsTheRoundsWhoseTablesAreLost) {
  Run({}, 10'000);
  ASSERT_GT(rounds_.size(), 3);
  InParallel(3, [&](size_t i) {
    const MergeRound& round = rounds_[i * (rounds_.size() - 2) / 2];
    ExpectRecovery(round.after, round.manifest_before);
  });
}

TEST_P(CutManifestTest, AnEarlierReleasesMergeGoesOnUnlessItsTablesAreLost) {
  Run({}, 10'000);
  ASSERT_GT(rounds_.size(), 3);
  InParallel(2, [&](size_t i) {
    const MergeRound& round = rounds_[(i + 1) * (rounds_.size() - 2) / 2];
    ExpectRecovery(round.after, round.manifest_before, /*witnessed=*/false);

    Node whole(log_, round.after);
    whole.Open();
    whole.ApplyThrough(log_.last());
    const std::optional<job::Checkpoint> filed = RemoveWitness(whole);
    ASSERT_TRUE(filed);
    job::RecoverRuns(whole.store());
    EXPECT_EQ(Job(whole, {}, 0).builder->state().merge_left, filed->merge_left);
    whole.StartJobs();
    whole.FinishAndCheck(log_.last());
  });
}

}  // namespace
}  // namespace underway::crash
