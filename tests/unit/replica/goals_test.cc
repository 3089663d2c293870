#include "replica/goals.h"

#include <gtest/gtest.h>

namespace underway::replica {
namespace {

TEST(Goals, AForceFailsIfAnotherListWins) {
  raft::Node node({.self = "a:1", .seeds = {"a:1", "b:1", "c:1"}}, {.nonce = 1});
  Goal both = ForceGoal({"a:1", "b:1"});
  Goal alone = ForceGoal({"a:1"});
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

}  // namespace
}  // namespace underway::replica
