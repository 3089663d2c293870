// A build that ends within one round of each phase causes no flush, and is durable all the same.
#include <gmock/gmock.h>

#include "job/build.h"
#include "rig.h"
#include "store/indexes/finished_indexes.h"

namespace underway::crash {
namespace {

using test::Crash;

constexpr size_t kWritesPerRound = 30;
constexpr int kNever = -1;

// The parameter is the number of rounds after which traffic happens to flush the store.
class ShortBuildTest : public testing::TestWithParam<std::tuple<Scenario, int>> {
 protected:
  void SetUp() override {
    Node node(log_, LoadedDisk(log_));
    node.Open();
    job::MemoryPool memory(options_.memory_bytes);
    job::Throttle throttle;
    job::Progress progress;
    const job::Environment env{node.store(), options_, memory, throttle, progress};
    node.ApplyThrough(log_.last());
    const job::Work work = job::MakePlan(*node.store().Current(), {}).work.at(0);
    cuts_ = node.ImagesDuring([&] {
      std::optional<job::Builder> builder;
      Position flushed = log_.loaded();
      for (int rounds = 0;; ++rounds) {
        log_.Extend(kWritesPerRound);
        node.ApplyThrough(log_.last());
        if (rounds == std::get<1>(GetParam())) {
          node.store().Barrier();
          flushed = log_.last();
        }
        if (!builder) {
          builder.emplace(env, work);
        } else if (!builder->Advance()) {
          break;
        }
      }
      builder->Close();
      EXPECT_EQ(node.store().DurablePosition(), flushed);
    });
    voted_at_ = log_.last();
    log_.Extend(kWritesPerRound);
  }

  const test::DiskImage& after_vote() const { return cuts_.back(); }

  const job::Options options_{.threads = 2, .checkpoint_interval = std::chrono::minutes(5)};
  Log log_{std::get<0>(GetParam())};
  std::vector<test::DiskImage> cuts_;
  const Position marked_at_ = log_.last();
  Position voted_at_;
};

INSTANTIATE_TEST_SUITE_P(Flushes, ShortBuildTest,
                         testing::Combine(testing::Values(Scenarios()[0], Scenarios()[1]),
                                          testing::Values(kNever, 0, 1, 2, 3)));

TEST_P(ShortBuildTest, EveryCutRecoversExactly) {
  cuts_ = Affordable(std::move(cuts_));
  InParallel(cuts_.size(), [&](size_t i) {
    Node node(log_, cuts_[i]);
    node.Open();
    node.CheckContents();
    node.StartJobs();
    // Half of the members build again before they have replayed what the lost tables held.
    const Position early = std::max(node.store().Current()->position(), marked_at_);
    if (i % 2 == 0 && node.store().finished_indexes().awaited() == kMaxPosition) {
      node.FinishAndCheck(early);
    }
    node.FinishAndCheck(log_.last());
  });
}

TEST_P(ShortBuildTest, AfterTheVoteReplayAloneCompletesItThroughFurtherCuts) {
  Node node(log_, after_vote());
  node.Open();
  std::vector<test::DiskImage> cuts = node.ImagesDuring([&] {
    for (Position next = node.store().Current()->position(); next < voted_at_;) {
      next = std::min(next + kWritesPerRound + 1, voted_at_);
      node.ApplyThrough(next);
      node.store().Barrier();
    }
    EXPECT_EQ(node.stage().jobs_done, 1);
  });
  std::erase_if(cuts, [n = 0](const auto&) mutable { return n++ % 5 != 0; });
  cuts = Affordable(std::move(cuts));
  InParallel(cuts.size(), [&](size_t i) {
    Node again(log_, cuts[i]);
    again.Open();
    again.ApplyThrough(voted_at_);
    EXPECT_EQ(again.stage().jobs_done, 1);
    again.CheckContents();
    again.StartJobs();
    again.FinishAndCheck(log_.last());
  });
}

// A job would give the tables up, and replay would then attach what has been freed.
TEST_P(ShortBuildTest, NoJobRunsUntilReplayReachesTheTables) {
  Node node(log_, after_vote());
  node.Open();
  node.ApplyThrough(std::max(node.store().Current()->position(), marked_at_));
  const bool awaits = node.store().finished_indexes().awaited() != kMaxPosition;
  node.StartJobs();
  WaitUntil([&] { return node.runner().Idle(); });
  EXPECT_EQ(node.stage().jobs_done, awaits ? 0 : 1);
  node.FinishAndCheck(log_.last());
}

// As after a forced change: the entries that the tables hold never come again.
TEST_P(ShortBuildTest, AnotherHistoryNeverGetsItsTables) {
  Node node(log_, after_vote());
  node.Open();
  node.ApplyThrough(std::max(node.store().Current()->position(), marked_at_));
  const auto check = [&](Node& member) {
    member.db().Apply(std::vector<std::string>(voted_at_.number()));
    member.StartJobs();
    WaitUntil([&] { return member.Finished(); });
    EXPECT_THAT(member.db().Errors(kNs), testing::IsEmpty());
    member.CheckNothingIsLeft();
  };
  node.db().Apply({""});
  node.store().Barrier();
  Node restarted(log_, node.disk().Image(Crash::kSyncedOnly));
  restarted.Open();
  check(node);
  // No entry of its own tells it of the new term.
  restarted.db().Change(catalog::CreateCollection{"db.other", {}});
  while (restarted.store().Current()->position() < voted_at_) {
    restarted.db().Put("db.other", R"({"_id": 1})");
  }
  restarted.db().Change(catalog::DropCollection{"db.other"});
  check(restarted);
}

// Replay completes the index that was kept, and the checkpoint still speaks of both.
TEST(ShortBuild, ACrashTakesBackTheDropOfOneOfItsIndexes) {
  for (const std::string dropped : {"firm", "tags"}) {
    for (const int rounds : {1, 2}) {  // The flush comes in the merge, or in the drain.
      const Log log(Scenarios()[0]);
      Node node(log, LoadedDisk(log));
      node.Open();
      node.ApplyThrough(log.last());
      const job::Options options{.threads = 2, .checkpoint_interval = std::chrono::minutes(5)};
      job::MemoryPool memory(options.memory_bytes);
      job::Throttle throttle;
      job::Progress progress;
      const job::Environment env{node.store(), options, memory, throttle, progress};
      const job::Work work = job::MakePlan(*node.store().Current(), {}).work.at(0);
      job::Builder builder(env, work);
      for (int round = 0; round < rounds; ++round) ASSERT_TRUE(builder.Advance());
      node.store().Barrier();
      node.Change(catalog::DropIndexes{kNs, {dropped}});
      while (builder.Advance()) {
      }
      builder.Close();

      Node restarted(log, node.disk().Image(Crash::kSyncedOnly));
      restarted.Open();
      ASSERT_EQ(restarted.store().Current()->position(), log.last());
      restarted.StartJobs();
      restarted.FinishAndCheck(log.last());
    }
  }
}

}  // namespace
}  // namespace underway::crash
