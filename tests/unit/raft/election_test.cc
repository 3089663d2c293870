#include <gtest/gtest.h>

#include "base/error.h"
#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

constexpr uint64_t kLong = Cluster::kPatienceTicks;

TEST(Election, SetsOfOneToSevenAreFoundedAndCommit) {
  for (size_t size = 1; size <= kMaxVoters; ++size) {
    const std::string names = std::string("abcdefg").substr(0, size);
    Cluster set;
    set.Add(names, names);
    set.Tick(20);
    const char leader = set.LeaderAmong(names);
    ASSERT_NE(leader, 0) << size;
    set.Write(leader, "x");
    for (const char name : names) {
      EXPECT_EQ(set.Data(name), "x");
      EXPECT_TRUE(set.node(name).readable());
      EXPECT_EQ(set.node(name).log().config().time_base, set.wall_seconds << 32);
    }
  }
}

// All members tick at the same instant here, which splits votes far more often than real clocks.
TEST(Election, WritesResumeWithinTwoSecondsOfALeadersDeath) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Cluster set({}, seed);
    set.Found("abcde");
    set.Stop("a");
    set.Tick(std::chrono::seconds(2) / kTickInterval);
    const char leader = set.LeaderAmong("bcde");
    ASSERT_NE(leader, 0) << seed;
    set.Write(leader, "x");
    ASSERT_EQ(set.Data(leader), "x") << seed;
  }
}

TEST(Election, ALeaderWhoseConnectionsCloseIsReplacedSooner) {
  constexpr int kSeeds = 100;
  int elected = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Cluster set({}, seed);
    set.Found("abcde");
    set.Stop("a");
    for (const char name : std::string_view("bcde")) set.node(name).OnPeerClosed("a");
    set.Tick(Limits().election_ticks - 3);
    elected += set.LeaderAmong("bcde") != 0 ? 1 : 0;
  }
  EXPECT_GT(elected, kSeeds * 3 / 4);  // Votes can split.
}

void WriteLongLog(Cluster& set) {
  for (int i = 0; i < 20'000; ++i) ASSERT_TRUE(set.node('a').Propose(Payload(std::string("x"))));
  set.Tick(4);
}

TEST(Election, AMemberWithALongLogToReplayLetsOthersStandFirst) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Cluster set({}, seed);
    set.Found("abc");
    WriteLongLog(set);
    set.RestartUnderMark('a');
    for (const char name : {'b', 'c'}) set.node(name).OnPeerClosed("a");
    set.Tick(uint64_t{3} * Limits().election_ticks);
    EXPECT_NE(set.LeaderAmong("bc"), 0) << seed;
  }
}

TEST(Election, MembersThatAllHaveALongLogToReplayElectOne) {
  Cluster set;
  set.Found("abc");
  WriteLongLog(set);
  for (const char name : {'a', 'b', 'c'}) set.RestartUnderMark(name);
  set.Tick(uint64_t{4} * Limits().election_ticks);
  EXPECT_NE(set.LeaderAmong("abc"), 0);
}

TEST(Election, ALeaderThatConnectsAgainStays) {
  Cluster set;
  set.Found("abcde");
  const Term term = set.node('a').term();
  for (int breaks = 0; breaks < 50; ++breaks) {
    for (const char name : std::string_view("bcde")) set.node(name).OnPeerClosed("a");
    set.Tick(breaks % 7 + 2);
  }
  EXPECT_EQ(set.LeaderAmong("abcde"), 'a');
  EXPECT_EQ(set.node('a').term(), term);
}

TEST(Election, AMemberReturningFromAPartitionDisturbsNobody) {
  Cluster set;
  set.Found("abc");
  const Term term = set.node('a').term();
  set.Isolate("c");
  set.Tick(kLong);
  set.Heal();
  set.Tick(kLong);
  EXPECT_EQ(set.node('c').leader(), "a");
  EXPECT_EQ(set.node('c').term(), term);
}

TEST(Election, ALeaderThatCannotHearAQuorumStepsDown) {
  Cluster set;
  set.Found("abc");
  set.fate = [](const Packet& p) { return p.to == 'a' ? Fate::kDrop : Fate::kDeliver; };
  set.Tick(kLong);
  EXPECT_NE(set.node('a').role(), Role::kLeader);
  EXPECT_NE(set.LeaderAmong("bc"), 0);
  EXPECT_EQ(set.node('a').status().wait.members, Names("bc"));
}

TEST(Election, ALeaderWhoseDiskStallsStepsDown) {
  Cluster set;
  set.Found("abc");
  set['a'].disk_stalled = true;
  set.Write('a', "x");
  set.Tick(Limits{}.stall_ticks + 1);
  const char leader = set.LeaderAmong("abc");
  ASSERT_TRUE(leader == 'b' || leader == 'c');
  set.Write(leader, "y");
  EXPECT_EQ(set.Data(leader), "xy");
}

TEST(Election, SlowDisksEverywhereCauseNoElection) {
  Cluster set;
  set.Found("abc");
  for (const char name : {'a', 'b', 'c'}) set[name].disk_stalled = true;
  set.Write('a', "x");
  set.Tick(uint64_t{3} * Limits{}.stall_ticks);
  EXPECT_TRUE(set.node('a').accepts_proposals());
  EXPECT_EQ(set.node('b').term(), Term{1});
}

// Each member's sync takes longer than an election timeout, and some take longer than others.
TEST(Election, ALeaderIsElectedOnDisksSlowerThanTheTimeout) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Cluster set({}, seed);
    set.Found("abcde");
    set.Stop("ae");
    std::map<char, uint64_t> syncing;
    const auto sync_ticks = [&](char name) { return 20 + (name + seed) % 3 * 9; };
    for (const char name : {'b', 'c', 'd'}) set[name].disk_stalled = true;
    for (uint64_t tick = 0; tick < kLong && set.LeaderAmong("bcd") == 0; ++tick) {
      set.Tick();
      for (const char name : {'b', 'c', 'd'}) {
        if (set[name].unsynced.empty() || ++syncing[name] < sync_ticks(name)) continue;
        syncing[name] = 0;
        while (!set[name].unsynced.empty()) set.SyncOne(name);
      }
      set.Settle();
    }
    EXPECT_NE(set.LeaderAmong("bcd"), 0) << seed;
  }
}

TEST(Election, AVoteLeavesOnlyOnceItIsDurable) {
  Cluster set;
  set.Found("abc");
  set.Stop("a");
  set['c'].disk_stalled = true;
  set['c'].abstains = true;
  for (uint64_t tick = 0; tick < kLong && set.node('b').term() == 1; ++tick) set.Tick();
  ASSERT_EQ(set.node('b').role(), Role::kCandidate);
  set['c'].disk_stalled = false;
  set.Settle();
  EXPECT_EQ(set.node('b').role(), Role::kLeader);
}

TEST(Election, LeadershipIsHandedOverAtOnceAndLosesNoWrite) {
  Cluster set;
  set.Found("abc");
  ASSERT_TRUE(set.node('a').Propose(Payload("x")));
  set.node('a').TransferLeadership("c");
  EXPECT_FALSE(set.node('a').Propose(Payload("y")));
  set.Settle();
  EXPECT_EQ(set.node('a').leader(), "c");
  EXPECT_EQ(set.Data('a'), "x");
}

TEST(Election, AFailedHandoverEndsAndAnImpossibleOneIsRefused) {
  Cluster set;
  set.Found("abc");
  set.Stop("c");
  set.node('a').TransferLeadership("c");
  set.Tick(kLong);
  EXPECT_TRUE(set.node('a').accepts_proposals());
  EXPECT_THROW(set.node('a').TransferLeadership("c"), Error);
  EXPECT_THROW(set.node('b').TransferLeadership("a"), Error);
}

TEST(Election, FoundingNeedsEveryMemberAndOneListOfThem) {
  Cluster set;
  set.Add("ab", "abc");
  set.Tick(kLong);
  EXPECT_EQ(set.node('a').status().wait.reason, Wait::Reason::kMembers);
  set.Add("c", "ac");
  set.Tick(kLong);
  EXPECT_EQ(set.LeaderAmong("abc"), 0);
  EXPECT_EQ(Describe(set.node('a').status().wait),
            "cannot found the set: start c with the same --members as this member");
}

TEST(Election, ADiskFromAnotherSetIsNeitherUsedNorOverwritten) {
  Cluster other({}, 2);
  other.Found("abc");
  other.Write('a', "foreign");
  Cluster set;
  set.Found("abc");
  set.RestartWith('c', other['c'].disk);
  set.Write('a', "x");
  set.Tick(kLong);
  EXPECT_FALSE(set.node('c').verified());
  EXPECT_EQ(set['c'].disk.entries.back().payload.bytes(), "foreign");
  EXPECT_EQ(set.node('c').status().wait.reason, Wait::Reason::kOtherSet);
}

TEST(Election, TheLeaderSeesEachMembersLivenessAndVersions) {
  Cluster set;
  set.Found("abc");
  set.Stop("c");
  set.Tick(kLong);
  const Status status = set.node('a').status();
  EXPECT_TRUE(status.members[1].live);
  EXPECT_EQ(status.members[1].profile.storage_format, 2);
  EXPECT_EQ(status.members[1].profile.set_version, kNewestSetVersion);
  EXPECT_FALSE(status.members[2].live);
}

}  // namespace
}  // namespace underway::raft
