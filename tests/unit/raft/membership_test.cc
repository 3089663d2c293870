#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

using Kind = MembershipChange::Kind;
using testing::HasSubstr;
constexpr uint64_t kLong = Cluster::kPatienceTicks;

// Returns why the change was refused, or nothing.
std::string Change(Cluster& set, char leader, Kind kind, char member) {
  try {
    set.node(leader).ChangeMembership({kind, MemberId(1, member)});
  } catch (const Error& refusal) {
    return refusal.what();
  }
  set.Tick(10);
  return "";
}

std::vector<MemberId> Voters(Cluster& set, char name) {
  return set.node(name).log().config().Voters();
}

TEST(Membership, AJoinerGetsItsVoteOnceItHasTheUniqueIndexes) {
  Cluster set;
  set.Found("abc");
  set.Add("d", "abcd");
  set.node('d').OnStoreState({.equipped_at = 0});
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'd'), "");
  set.Tick(kLong);
  EXPECT_EQ(Voters(set, 'd'), Names("abc"));
  EXPECT_TRUE(set.node('a').status().members.back().lacks_indexes);
  set.node('d').OnStoreState({.equipped_at = set.node('d').commit()});
  set.Tick(10);
  EXPECT_EQ(Voters(set, 'd'), Names("abcd"));
}

TEST(Membership, AJoinerGetsItsVoteOnceWritesWouldNotWaitForItsApply) {
  Cluster set;
  set.Found("abc");
  set.Add("d", "abcd");
  set.node('d').OnStoreState({.equipped_at = 0});
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'd'), "");
  set['d'].apply_stalled = true;
  set.node('a').OnStoreState({.recent_from = set.Write('a', "1")});
  set.node('d').OnStoreState({});
  set.Tick(kLong);
  EXPECT_EQ(Voters(set, 'd'), Names("abc"));
  set['d'].apply_stalled = false;
  set.Write('a', "2");
  set.Tick(10);
  EXPECT_EQ(Voters(set, 'd'), Names("abcd"));
}

TEST(Membership, ADeadLeaderIsJudgedByTheMembersThatItLastNamed) {
  Cluster set;
  set.Found("abc");
  set.Add("d", "abd");
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'd'), "");
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'c'), "");
  for (const char name : {'b', 'a'}) {
    set[name].seeds = Names("abd");
    set.RestartUnderMark(name);
    set.Tick(kLong);
  }
  set.Stop("a");
  set.Elect('b');
  set.Tick(10);
  set.Add("e", "bde");
  EXPECT_EQ(Change(set, 'b', Kind::kAddVoter, 'e'), "");
}

TEST(Membership, GrowsFromFiveToSevenAndBack) {
  Cluster set;
  set.Found("abcde");
  set.Write('a', "x");
  set.Add("fg", "abcdefg");
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'f'), "");
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'g'), "");
  EXPECT_EQ(Voters(set, 'g'), Names("abcdefg"));
  EXPECT_EQ(set.Data('g'), "x");
  set.Add("h", "abcdefh");
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'h'), "");
  EXPECT_EQ(Voters(set, 'h'), Names("abcdefgh"));
  EXPECT_THAT(Change(set, 'a', Kind::kAddVoter, 'i'), HasSubstr("1 to 7"));
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'h'), "");

  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'b'), "");
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'a'), "");
  const char leader = set.LeaderAmong("cdefg");
  ASSERT_NE(leader, 0);
  const Term term = set.node(leader).term();
  set.Tick(kLong);
  EXPECT_EQ(set.node(leader).term(), term);
  EXPECT_EQ(Voters(set, leader), Names("cdefg"));
  EXPECT_EQ(set.node('b').status().wait.reason, Wait::Reason::kNotAMember);
}

TEST(Membership, ARemovalThatWouldLeaveNoWorkingMajorityIsRefused) {
  Cluster set;
  set.Found("abc");
  set.Tick(4);
  set.Stop("c");
  set.Tick(kLong);
  EXPECT_THAT(Change(set, 'a', Kind::kRemove, 'b'), HasSubstr("Down or catching up: c"));
  EXPECT_THAT(Change(set, 'a', Kind::kAddLearner, 'b'), HasSubstr("would stop the set"));
  EXPECT_THAT(Change(set, 'a', Kind::kRemove, 'a'), HasSubstr("would stop the set"));
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'c'), "");
}

TEST(Membership, AMemberWhoseDiskHangsDoesNotCountAsRemaining) {
  Cluster set;
  set.Found("abc");
  set.Tick(4);
  set['c'].disk_stalled = true;
  set.node('a').CallRoll();
  set.Tick(4);
  EXPECT_THAT(Change(set, 'a', Kind::kRemove, 'b'), HasSubstr("Down or catching up: c"));
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'c'), "");
}

TEST(Membership, AMemberWithABacklogDoesNotCountAsRemaining) {
  Cluster set;
  set.Found("abc");
  set['c'].apply_stalled = true;
  set.node('a').OnStoreState({.recent_from = set.Write('a', "1")});
  set.Tick(10);
  EXPECT_THAT(Change(set, 'a', Kind::kRemove, 'b'), HasSubstr("catching up: c."));
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'c'), "");
}

TEST(Membership, LearnersAndUnreachableJoinersCountInNoQuorum) {
  Cluster set;
  set.Found("abc");
  set.Add("d", "abcd");
  EXPECT_EQ(Change(set, 'a', Kind::kAddLearner, 'd'), "");
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'e'), "");
  EXPECT_EQ(Voters(set, 'd'), Names("abc"));
  set.Stop("c");
  set.Write('a', "x");
  set.Stop("b");
  set.Write('a', "y");
  EXPECT_EQ(set.Data('d'), "x");
}

// Catalogue row R8.
TEST(Membership, ANewLeaderChangesNothingUntilAnEntryOfItsTermCommits) {
  Cluster set;
  set.Found("abcde");
  set.Isolate("a");
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'e'), "");
  EXPECT_THAT(Change(set, 'a', Kind::kRemove, 'd'), HasSubstr("has not finished"));
  set.fate = [](const Packet& p) {
    if (p.from == 'a' || p.to == 'a') return Fate::kDrop;
    return IsBulk(p.message) ? Fate::kHold : Fate::kDeliver;
  };
  set.Elect('b');
  EXPECT_THAT(Change(set, 'b', Kind::kRemove, 'c'), HasSubstr("has not finished"));
  set.Heal();
  set.ReleaseHeld();
  EXPECT_EQ(Change(set, 'b', Kind::kRemove, 'c'), "");
  EXPECT_EQ(Voters(set, 'a'), Names("abde"));
}

TEST(Membership, AChangeIsRefusedUntilEveryMembersSeedsNameAMajority) {
  Cluster set;
  set.Found("a");
  set.Add("b", "ab");
  EXPECT_THAT(Change(set, 'a', Kind::kAddVoter, 'b'), HasSubstr("restart it with --members a,b"));
  set.Add("a", "ab");
  set.Elect('a');
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'b'), "");
  EXPECT_EQ(Voters(set, 'b'), Names("ab"));
}

TEST(Membership, AJoinerWithTooFewSeedsGetsNoVoteAndStatusSaysWhy) {
  Cluster set;
  set.Found("abc");
  set.Add("d", "ad");
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'd'), "");
  EXPECT_EQ(Voters(set, 'a'), Names("abc"));
  EXPECT_THAT(set.node('a').status().members[3].held_back, HasSubstr("--members of d"));
}

TEST(Membership, AMemberThatAloneHoldsItsOwnRemovalStillStands) {
  Cluster set;
  set.Found("ab");
  set['a'].disk_stalled = true;
  EXPECT_EQ(Change(set, 'a', Kind::kRemove, 'b'), "");
  set.RestartUnderMark('a');
  set.Tick(kLong);
  EXPECT_EQ(set.node('a').role(), Role::kLeader);
  EXPECT_EQ(Voters(set, 'a'), Names("a"));
}

// "a" logs the promotion of "d" and needs its vote, while "d" lacks that entry and has a later one.
TEST(Membership, AJoinerWithTheBestLogStandsWhenItsVoteIsNeeded) {
  Cluster set;
  set.Found("abc");
  set.Add("d", "abcd");
  set.node('a').ChangeMembership({Kind::kAddVoter, "d"});
  set.fate = [&](const Packet& p) {
    return p.from == 'a' && Voters(set, 'a').size() == 4 ? Fate::kDrop : Fate::kDeliver;
  };
  set.Tick(10);
  ASSERT_EQ(Voters(set, 'a'), Names("abcd"));
  const TestDisk backup = set['b'].disk;
  set.fate = [](const Packet& p) {
    const bool lost = p.from == 'a' || p.to == 'a' || (p.to == 'c' && IsBulk(p.message));
    return lost ? Fate::kDrop : Fate::kDeliver;
  };
  set.Elect('b');
  ASSERT_GT(set.node('d').log().last(), set.node('a').log().last());
  set.RestartWith('b', backup);
  set.Heal();
  set.Tick(kLong);
  const char leader = set.LeaderAmong("abcd");
  ASSERT_NE(leader, 0);
  EXPECT_EQ(Voters(set, leader), Names("abcd"));
}

TEST(Membership, SenselessChangesAreRefused) {
  Cluster set;
  set.Found("a");
  EXPECT_THAT(Change(set, 'a', Kind::kRemove, 'a'), HasSubstr("not 0"));
  EXPECT_THAT(Change(set, 'a', Kind::kRemove, 'b'), HasSubstr("not a member"));
  EXPECT_THAT(Change(set, 'a', Kind::kAddVoter, 'a'), HasSubstr("already"));
  EXPECT_THROW(set.node('a').Force(Names("a")), Error);
}

TEST(Force, TheSurvivorWithTheBestLogLeadsAndClusterTimeRises) {
  Cluster set;
  set.Found("abcde");
  set.Isolate("d");
  const Position position = set.Write('a', "x");
  const uint64_t time = set.node('a').log().config().time_base + position.number();
  set.Stop("abc");
  set.Heal();
  set.wall_seconds -= 1000;
  set.Tick(kLong);
  EXPECT_THROW(set.node('d').Force(Names("e")), Error);
  set.node('d').Force(Names("de"));
  set.Tick(20);
  ASSERT_EQ(set.LeaderAmong("de"), 'e');
  set.Write('e', "y");
  EXPECT_EQ(set.Data('d'), "xy");
  EXPECT_EQ(Voters(set, 'd'), Names("de"));
  EXPECT_GT(set.node('d').log().config().time_base, time);
}

// The survivor with the better log has taken the force over, and nothing that it sends arrives.
uint64_t ForceUnheard(Cluster& set) {
  set.Found("abcde");
  set.Isolate("d");
  set.Write('a', "x");
  set.Stop("abc");
  set.Tick(kLong);
  set.fate = [](const Packet& p) { return p.from == 'e' ? Fate::kDrop : Fate::kDeliver; };
  const uint64_t attempt = set.node('d').Force(Names("de"));
  set.Tick(20);
  return attempt;
}

TEST(Force, OneThatWasAbandonedNeverTakesEffect) {
  Cluster set;
  const uint64_t attempt = ForceUnheard(set);
  EXPECT_TRUE(set.node('d').AbandonForce(attempt));
  set.Heal();
  set.Tick(kLong);
  EXPECT_EQ(set.LeaderAmong("de"), 0);

  set.node('d').Force(Names("de"));
  set.Tick(20);
  EXPECT_EQ(set.LeaderAmong("de"), 'e');
}

TEST(Force, OneWithABallotOnItsWayIsInDoubt) {
  Cluster set;
  const uint64_t attempt = ForceUnheard(set);
  set.fate = [](const Packet& p) { return p.from == 'd' ? Fate::kHold : Fate::kDeliver; };
  set.Tick(20);
  EXPECT_FALSE(set.node('d').AbandonForce(attempt));
}

TEST(Force, ALeftOutMemberCannotDisturbTheSetAndRejoinsByCopy) {
  Cluster set;
  set.Found("abc");
  set.Isolate("c");
  set.Write('a', "lost");
  set.Tick(kLong);
  set.node('c').Force(Names("c"));
  set.Tick(10);
  set.Write('c', "x");
  set.Heal();
  set.Tick(kLong);
  EXPECT_EQ(set.node('c').role(), Role::kLeader);

  set.Stop("ab");
  set.Start("a");
  set.Compact('c');
  EXPECT_EQ(Change(set, 'c', Kind::kAddVoter, 'a'), "");
  set.Install('a', 'c');
  set.Tick(20);
  EXPECT_EQ(set.Data('a'), "x");
  EXPECT_EQ(Voters(set, 'a'), Names("ca"));
}

TEST(Force, ALeftOutMajorityStopsForGoodOnceItReachesTheSet) {
  Cluster set;
  set.Found("abc");
  set.Isolate("c");
  set.Tick(kLong);
  set.node('c').Force(Names("c"));
  set.Tick(10);
  const Term term = set.node('c').term();
  ASSERT_EQ(set.LeaderAmong("ab"), 'a');
  set.fate = [](const Packet& p) {
    return p.from == 'c' && p.to == 'b' ? Fate::kDrop : Fate::kDeliver;
  };
  set.Tick(3);
  EXPECT_EQ(set.LeaderAmong("ab"), 0);

  set.Isolate("c");
  for (const char name : {'a', 'b'}) set.RestartUnderMark(name);
  set.Tick(kLong);
  EXPECT_EQ(set.LeaderAmong("ab"), 0);
  for (const char name : {'a', 'b'}) {
    EXPECT_FALSE(set.node(name).readable());
    EXPECT_EQ(set.node(name).status().wait.reason, Wait::Reason::kForced);
  }
  set.Heal();
  set.Tick(kLong);
  EXPECT_EQ(set.node('c').term(), term);
}

TEST(Force, AMemberThatCommittedWhatTheSetLostIsReplacedByACopy) {
  Cluster set;
  set.Found("abc");
  set.Isolate("c");
  set.Write('a', "lost");
  set.Stop("a");
  set.Tick(kLong);
  set.node('c').Force(Names("c"));
  set.Tick(10);
  set.Write('c', "x");
  set.Heal();
  EXPECT_EQ(Change(set, 'c', Kind::kAddLearner, 'b'), "");
  set.Install('b', 'c');
  set.Tick(10);
  set.Write('c', "y");
  EXPECT_EQ(set.Data('b'), "xy");
}

TEST(Membership, ALeaderThatLosesItsVoteGivesNotice) {
  Cluster set({.notice_ticks = 20});
  set.Found("abc");
  set.Tick(10);
  ASSERT_EQ(Change(set, 'a', Kind::kAddLearner, 'a'), "");
  EXPECT_TRUE(set.node('a').in_notice() && set.node('a').accepts_proposals());
  set.node('a').EndNotice();
  set.Tick(10);
  EXPECT_NE(set.LeaderAmong("bc"), 0);
}

TEST(Membership, AJoinerAlsoNeedsAUniqueIndexThatTookEffectAfterItsAddition) {
  Cluster set;
  set.Found("abc");
  EXPECT_EQ(Change(set, 'a', Kind::kAddVoter, 'd'), "");
  const Position enforced = set.Write('a', "enforce");
  set.node('a').OnStoreState({.unique_since = enforced});
  set.Add("d", "abcd");
  set.node('d').OnStoreState({.equipped_at = enforced - 1});
  set.Tick(kLong);
  EXPECT_EQ(Voters(set, 'a'), Names("abc"));
  set.node('d').OnStoreState({.equipped_at = enforced});
  set.Tick(10);
  EXPECT_EQ(Voters(set, 'a'), Names("abcd"));
}

}  // namespace
}  // namespace underway::raft
