// Checkpoints that flush nothing, so that a power cut leaves the job ahead of the rest of the
// store.
#include <gmock/gmock.h>

#include <set>

#include "job/build.h"
#include "rig.h"

namespace underway::crash {
namespace {

using test::Crash;

// The node's first job, a round at a time.
class Rounds {
 public:
  explicit Rounds(Node& node)
      : env_{node.store(), options_, memory_, throttle_, progress_},
        work_(job::MakePlan(*node.store().Current(), {}).work.at(0)),
        builder_(env_, work_) {
    throttle_.SetRate(10'000);  // About a hundred documents in a round.
  }

  // With its checkpoint durable. False once the job is complete.
  bool Advance() {
    const bool more = builder_.Advance();
    builder_.Close();
    return more;
  }
  job::Phase phase() const { return builder_.state().phase; }

 private:
  const job::Options options_{.threads = 1, .checkpoint_interval = {}};
  job::MemoryPool memory_{options_.memory_bytes};
  job::Throttle throttle_;
  job::Progress progress_;
  const job::Environment env_;
  const job::Work work_;
  job::Builder builder_;
};

// The job ends before any lost entry is applied again, which is when a run from the future shows.
void FinishWithoutReplay(const Log& log, const test::DiskImage& image) {
  Node node(log, image);
  node.Open();
  node.StartJobs();
  WaitUntil([&] { return node.Finished(); });
  node.CheckContents();
  node.FinishAndCheck(log.last());
}

class CheckpointTest : public testing::TestWithParam<Scenario> {};

INSTANTIATE_TEST_SUITE_P(Jobs, CheckpointTest, testing::ValuesIn(Scenarios()),
                         testing::PrintToStringParamName());

TEST_P(CheckpointTest, ACutThatLosesWritesKeepsEveryRound) {
  Log log(GetParam());
  Node node(log, LoadedDisk(log));
  node.Open();
  node.ApplyThrough(log.last());
  std::vector<std::pair<test::DiskImage, Stage>> cuts;
  std::set<job::Phase> unflushed;
  std::set<job::Mark> marks;
  for (Rounds rounds(node); rounds.phase() != job::Phase::kDrain;) {
    const store::Layout layout = node.store().Current()->Find(kNs)->layout();
    marks.insert(layout.next.value_or(layout.live).targets.back().skip_from);
    log.Extend(30);
    node.ApplyThrough(log.last());
    ASSERT_TRUE(rounds.Advance());
    if (rounds.phase() == job::Phase::kDrain) break;
    if (node.store().DurablePosition() < log.last()) unflushed.insert(rounds.phase());
    cuts.emplace_back(node.disk().Image(Crash::kSyncedOnly), node.stage());
  }
  node.Close();
  EXPECT_TRUE(unflushed.contains(job::Phase::kMerge));
  // Some cuts come while writes ahead of the scan are skipped.
  EXPECT_EQ(marks.size() > 2, GetParam().name != "MigrateBack");
  InParallel(cuts.size(), [&](size_t i) {
    Node restarted(log, cuts[i].first);
    restarted.Open();
    job::RecoverRuns(restarted.store());  // As a start does. What it overlooks is then gone.
    EXPECT_EQ(restarted.stage(), cuts[i].second);
    restarted.CheckRuns();
    FinishWithoutReplay(log, cuts[i].first);
  });
}

// A build interrupts a migration, which then makes a second pass for its indexes.
class SecondPassTest : public testing::TestWithParam<Scenario> {};

INSTANTIATE_TEST_SUITE_P(Jobs, SecondPassTest,
                         testing::Values(Scenario{"ToFormat2", {}, {2, "firm"}},
                                         Scenario{"ToFormat1", {2, "firm"}, {}}),
                         testing::PrintToStringParamName());

TEST_P(SecondPassTest, ACutInTheBuildOrEitherPassRecoversExactly) {
  constexpr size_t kCutsWithinRounds = 40;
  Log log(GetParam());
  Node node(log, LoadedDisk(log));
  node.Open();
  const auto write = [&] {
    log.Extend(10);
    node.ApplyThrough(log.last());
  };
  // After a round, a cut must keep the migration's checkpoint as it is.
  std::vector<std::pair<test::DiskImage, std::optional<Stage>>> cuts;
  const auto cut = [&](std::optional<Stage> stage) {
    cuts.emplace_back(node.disk().Image(Crash::kSyncedOnly), stage);
  };
  write();
  for (Rounds rounds(node); rounds.phase() != job::Phase::kMerge; write()) rounds.Advance();
  log.AddBuild();
  write();
  int round = 0;
  for (Rounds build(node); build.Advance(); write()) {
    if (round++ % 8 == 0) cut(node.stage());
  }
  for (Rounds rounds(node); rounds.phase() != job::Phase::kDrain; write()) rounds.Advance();
  std::set<job::Phase> in_second_pass;
  const std::vector<test::DiskImage> within = node.ImagesDuring([&] {
    for (Rounds rounds(node); rounds.Advance(); write()) {
      if (rounds.phase() == job::Phase::kDrain || round++ % 4 != 0) continue;
      cut(node.stage());
      in_second_pass.insert(rounds.phase());
    }
  });
  EXPECT_THAT(in_second_pass, testing::IsSupersetOf({job::Phase::kScan, job::Phase::kMerge}));
  for (size_t i = 0; i < within.size(); i += within.size() / kCutsWithinRounds + 1) {
    cuts.emplace_back(within[i], std::nullopt);
  }

  cuts = Affordable(std::move(cuts));
  InParallel(cuts.size(), [&](size_t i) {
    Node restarted(log, cuts[i].first);
    restarted.Open();
    job::RecoverRuns(restarted.store());
    EXPECT_EQ(restarted.stage(), cuts[i].second.value_or(restarted.stage()));
    restarted.CheckContents();
    restarted.CheckRuns();
    restarted.StartJobs();
    restarted.FinishAndCheck(log.last());
  });
}

// The job leaves out a dropped index. A cut that forgets the drop must forget that too.
TEST(LostDropTest, NoCheckpointOutlivesTheDropThatItRestsOn) {
  const Log log(Scenarios().front());
  Node node(log, LoadedDisk(log));
  node.Open();
  node.ApplyThrough(log.last());
  {
    Rounds rounds(node);
    while (rounds.phase() != job::Phase::kMerge) rounds.Advance();
    node.Change(catalog::DropIndexes{kNs, {"tags"}});
    ASSERT_TRUE(rounds.Advance());
    ASSERT_EQ(rounds.phase(), job::Phase::kMerge);
  }
  const test::DiskImage image = node.disk().Image(Crash::kSyncedOnly);
  node.Close();
  Node restarted(log, image);
  restarted.Open();
  EXPECT_EQ(restarted.store().Current()->Find(kNs)->definition().FindIndex("tags"), nullptr);
}

}  // namespace
}  // namespace underway::crash
