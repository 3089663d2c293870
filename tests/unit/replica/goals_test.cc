#include "replica/goals.h"

#include <gtest/gtest.h>

#include "replica/copy/copy_watch.h"

namespace underway::replica {
namespace {

TEST(Goals, AForceFailsIfAnotherListWins) {
  raft::Node node({.self = "a:1", .seeds = {"a:1", "b:1", "c:1"}}, {.nonce = 1});
  Goal both = ForceGoal({"a:1", "b:1"}, [] { return Status(); });
  Goal alone = ForceGoal({"a:1"}, [] { return Status(); });
  ASSERT_FALSE(both(node));
  raft::Effects effects;
  for (int tick = 0; !alone(node); ++tick) {
    ASSERT_LT(tick, 100);
    node.Tick(1'800'000'000);
    node.TakeEffects(effects);
    if (effects.write) node.OnPersisted(effects.write->id);
  }
  EXPECT_THROW(both(node), Error);
}

TEST(Goals, AForceWaitsWhileASurvivorCopiesItsLeader) {
  raft::Node node({.self = "a:1", .seeds = {"a:1", "b:1", "c:1"}}, {.nonce = 1});
  Status gossip{.members = {{.id = "b:1", .reachable = true, .state = State::kCopying}}};
  Goal force = ForceGoal({"a:1", "b:1"}, [&] { return gossip; }, /*patience=*/{});
  ASSERT_FALSE(force(node));
  raft::Effects effects;
  for (int tick = 0; node.leader().empty(); ++tick) {
    ASSERT_LT(tick, 100);
    node.Tick(1'800'000'000);
    node.TakeEffects(effects);
    if (effects.write) node.OnPersisted(effects.write->id);
    for (const raft::Outgoing& sent : effects.messages) {
      const auto* asked = std::get_if<raft::VoteRequest>(&sent.message.body);
      if (asked == nullptr) continue;
      raft::VoteReply reply{asked->pre_vote, asked->term, node.nonce()};
      reply.granted = true;
      node.Step("b:1", {{.term = node.term(), .nonce = 2}, reply});
    }
  }
  EXPECT_FALSE(force(node));
  gossip.members[0].state = State::kRecovering;
  EXPECT_THROW(force(node), Error);
}

TEST(CopyWatch, GivesUpOnlyOnANewFailureAfterManyOverTime) {
  Status gossip{.members = {{.id = "b:1", .reachable = true, .state = State::kCopying}}};
  CopyWatch watch;
  Clock::time_point now;
  for (int tries = 0; tries < 20; ++tries, now += std::chrono::seconds(1)) {
    ++gossip.members[0].failed_copies;
    EXPECT_TRUE(watch.Copying(gossip, {"b:1"}, now));
  }
  now += std::chrono::hours(1);
  EXPECT_TRUE(watch.Copying(gossip, {"b:1"}, now));
  ++gossip.members[0].failed_copies;
  EXPECT_FALSE(watch.Copying(gossip, {"c:1"}, now));
  EXPECT_TRUE(CopyWatch().Copying(gossip, {"b:1"}, now));
  EXPECT_THROW(watch.Copying(gossip, {"b:1"}, now), Error);
}

}  // namespace
}  // namespace underway::replica
