// A log that has started afresh names no set, but may keep the term of a forced one.
#include <gtest/gtest.h>

#include "raft/node_state.h"
#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

constexpr uint64_t kOtherSet = 2;  // No founding draws an even id.

TestDisk FreshLogAfterAForceOf(uint64_t set_id) {
  return {.state = {.term = FirstTermOfNextEpoch(0), .knows_commit = true, .epoch_set_id = set_id}};
}

TEST(StrayEpoch, StopsNobodyAndItsMemberJoins) {
  for (const uint64_t set_id : {kOtherSet, uint64_t{0}}) {
    Cluster set;
    set.Found("abc");
    const Term term = set.node('a').term();
    set.node('a').Step("c", {{.term = FirstTermOfNextEpoch(0), .nonce = 1}, HeartbeatReply{}});
    set.RestartWith('c', FreshLogAfterAForceOf(set_id));
    set.Tick(Cluster::kPatienceTicks);
    for (const char name : {'a', 'b', 'c'}) ASSERT_EQ(set[name].disk.state.term, term) << name;
    set.Write('a', "x");
    set.Tick(10);
    EXPECT_EQ(set.Data('c'), "x");
    EXPECT_TRUE(set.node('c').verified());
  }
}

TEST(StrayEpoch, YieldsToASetThatNeedsEveryVoteOnceTheOthersAgree) {
  Cluster set;
  set.Found("abc");
  set.Write('a', "x");
  set.Tick(10);
  set.Stop("abc");
  set.Start("a");
  set.RestartWith('c', FreshLogAfterAForceOf(kOtherSet));
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.node('a').status().wait.reason, Wait::Reason::kOtherSet);
  EXPECT_EQ(EpochOf(set.node('c').term()), 1);
  set.Start("b");
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.Data('c'), "x");
}

TEST(StrayEpoch, DoesNotHoldUpAForceThatNamesItsMember) {
  for (const char asked : {'a', 'c'}) {
    Cluster set;
    set.Found("abc");
    set.Write('a', "x");
    set.Tick(10);
    set.Stop("abc");
    set.Start("a");
    set.RestartWith('c', FreshLogAfterAForceOf(kOtherSet));
    set.node(asked).Force(Names("ac"));
    set.Tick(Cluster::kPatienceTicks);
    EXPECT_EQ(set.Data('c'), "x") << asked;
  }
}

TEST(StrayEpoch, TheSetsOwnEpochStillStopsThoseThatWereLeftOut) {
  Cluster set;
  set.Found("abc");
  set.Tick(10);
  set.RestartWith('c', FreshLogAfterAForceOf(set.node('a').log().config().set_id));
  set.Tick(Cluster::kPatienceTicks);
  for (const char name : {'a', 'b'}) {
    EXPECT_EQ(set.node(name).status().wait.reason, Wait::Reason::kForced);
  }
}

}  // namespace
}  // namespace underway::raft
