// Members that answer heartbeats and do nothing else.
#include <gtest/gtest.h>

#include <cstring>

#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

constexpr Limits kLimits;
constexpr uint64_t kFiveSeconds = 100;

void LoseEntriesFrom(Cluster& set, const char* senders, const char* receivers = "abcde") {
  set.fate = [=](const Packet& packet) {
    const auto* append = std::get_if<Append>(&packet.message.body);
    const bool lost = append != nullptr && !append->entries.empty() &&
                      std::strchr(senders, packet.from) != nullptr &&
                      std::strchr(receivers, packet.to) != nullptr;
    return lost ? Fate::kDrop : Fate::kDeliver;
  };
}

// Whether whoever leads commits a new write.
bool Commits(Cluster& set, std::string_view names) {
  const char leader = set.LeaderAmong(names);
  if (leader == 0 || !set.node(leader).accepts_proposals()) return false;
  const Position position = set.Write(leader, "w");
  return set.node(leader).commit() >= position;
}

TEST(Health, ALeaderWhoseEntriesAreLostYieldsAndDoesNotWinBack) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Cluster set({}, seed);
    set.Found("abcde");
    LoseEntriesFrom(set, "a");
    set.Write('a', "x");
    set.Tick(kLimits.stall_ticks + 5);
    ASSERT_TRUE(Commits(set, "bcde")) << seed;
    set.Tick(kFiveSeconds);

    set.node(set.LeaderAmong("bcde")).TransferLeadership({});
    set.Tick(10);
    ASSERT_TRUE(Commits(set, "bcde")) << seed;
    set.Stop(std::string(1, set.LeaderAmong("bcde")));
    set.Tick(uint64_t{2} * kLimits.election_ticks);
    EXPECT_TRUE(Commits(set, "bcde")) << seed;
  }
}

TEST(Health, ALeaderWhoseEntriesReachOnlyItsNeighbourYieldsToTheMajority) {
  Cluster set;
  set.Found("abcde");
  LoseEntriesFrom(set, "ab", "cde");
  set.Write('a', "lost");
  set.Tick(kLimits.stall_ticks + 5);
  ASSERT_TRUE(Commits(set, "cde"));
  EXPECT_EQ(set.Data('b'), "w");
}

TEST(Health, ALeaderYieldsEvenIfItsSuccessorNeedsItsVote) {
  Cluster set;
  set.Found("abc");
  set.Write('a', "x");
  set.Stop("c");
  LoseEntriesFrom(set, "a");
  set.Write('a', "lost");
  set.Tick(kFiveSeconds);
  ASSERT_TRUE(Commits(set, "b"));
  EXPECT_EQ(set.Data('a'), "xw");
}

TEST(Health, AMemberThatYieldedLeadsAgainIfNobodyElseCan) {
  Cluster set;
  set.Found("abc");
  set.Stop("c");
  LoseEntriesFrom(set, "a");
  set.Write('a', "x");
  set.Tick(kFiveSeconds);
  set.Heal();
  set.node('b').TransferLeadership({});
  set.Tick(kLimits.election_ticks);
  EXPECT_TRUE(Commits(set, "a"));
}

TEST(Health, LeadersThatAllFailYieldEverMoreSlowly) {
  Cluster set;
  set.Found("abc");
  LoseEntriesFrom(set, "abc");
  set.Write('a', "x");
  set.Tick(50 * kFiveSeconds);
  EXPECT_LT(set.node('a').term(), Term{30});  // One every 16 s at most, after the first ten.
  set.Heal();
  set.Tick(kFiveSeconds);
  EXPECT_TRUE(Commits(set, "abc"));
}

TEST(Health, HandoversThatHelpedDoNotSlowTheNext) {
  for (const std::string names : {"abc", "abcde", "abcdefg"}) {
    for (size_t site_size = 1; site_size <= names.size() / 2; ++site_size) {
      Cluster set;
      set.Found(names);
      for (int round = 0; round < 20; ++round) {
        std::string order = names;
        std::swap(order[0], order[order.find(set.LeaderAmong(names))]);
        const std::string site = order.substr(0, site_size), rest = order.substr(site_size);
        LoseEntriesFrom(set, site.c_str(), rest.c_str());
        set.Write(site[0], "lost");
        set.Tick(kLimits.stall_ticks + uint64_t{2} * kLimits.election_ticks);
        ASSERT_TRUE(Commits(set, rest)) << site << " of " << names << " in round " << round;
        set.Heal();
        set.Tick(kLimits.lag_ticks);
        ASSERT_TRUE(Commits(set, rest));
      }
    }
  }
}

TEST(Health, ALeaderWhoseApplyHangsYields) {
  Cluster set;
  set.Found("abc");
  set['a'].apply_stalled = true;
  set.Write('a', "x");
  set.Tick(kFiveSeconds);
  EXPECT_TRUE(Commits(set, "bc"));
  set.Tick(kFiveSeconds);
  EXPECT_EQ(set.node('a').health(), Health::kLagging);
}

TEST(Health, ANewLeaderWithABacklogYieldsToAMemberWithout) {
  Cluster set;
  set.Found("abc");
  set['b'].apply_stalled = true;
  set.Write('a', "x");
  set.Stop("a");
  set.Elect('b');
  set.Tick(kLimits.election_ticks + 5);
  EXPECT_TRUE(Commits(set, "c"));
}

TEST(Health, ANewLeaderWithABacklogStaysIfAllHaveOne) {
  Cluster set;
  set.Found("abc");
  set['b'].apply_stalled = set['c'].apply_stalled = true;
  set.Write('a', "x");
  set.Stop("a");
  set.Elect('b');
  set.Tick(kFiveSeconds);
  EXPECT_TRUE(set.node('b').accepts_proposals());
}

void CutLinks(Cluster& set, const char* one, const char* other) {
  set.fate = [=](const Packet& packet) {
    const auto goes = [&](const char* from, const char* to) {
      return std::strchr(from, packet.from) != nullptr && std::strchr(to, packet.to) != nullptr;
    };
    return goes(one, other) || goes(other, one) ? Fate::kDrop : Fate::kDeliver;
  };
}

TEST(Health, EntriesThatReachABridgeAreProgressForAMinute) {
  Cluster set;
  set.Found("abcde");
  set.fate = [](const Packet& p) {
    return IsBulk(p.message) && p.from == 'a' && p.to != 'b' ? Fate::kDrop : Fate::kDeliver;
  };
  set.Write('a', "x");
  const auto send_for = [&](uint64_t ticks) {
    for (; ticks > 0; --ticks) {
      for (const MemberId& far : Names("cde")) set.node('a').OnAppendsMovingToward(far);
      set.Tick();
    }
  };
  send_for(11 * kFiveSeconds);
  EXPECT_EQ(set.node('a').term(), Term{1});
  send_for(3 * kFiveSeconds);
  EXPECT_NE(set.node('a').role(), Role::kLeader);
}

TEST(Health, ASetThatIsSlowEverywhereKeepsItsLeaderThoughAMemberIsCutOff) {
  Cluster set;
  set.Found("abc");
  set['a'].disk_stalled = set['b'].disk_stalled = true;
  CutLinks(set, "a", "c");
  set.Write('a', "x");
  set.Tick(3 * kFiveSeconds);
  EXPECT_TRUE(set.node('a').accepts_proposals());
  EXPECT_EQ(set.node('b').term(), Term{1});
}

TEST(Health, ADeposedLeaderCannotTellARestartedMemberThatItHasCaughtUp) {
  Cluster set;
  set.Found("abcde");
  set.Write('a', "x");
  set.Tick(4);
  set['a'].paused = true;
  set.Stop("b");
  set.Isolate("ab");
  set.Elect('c');
  set.Write('c', "y");
  set.RestartUnderMark('b');
  set['a'].paused = false;
  set.Tick(10);
  ASSERT_EQ(set.node('b').leader(), "a");
  EXPECT_FALSE(set.node('b').readable());
  set.Heal();
  set.Tick(10);
  EXPECT_TRUE(set.node('b').readable());
  EXPECT_EQ(set.Data('b'), "xy");
}

TEST(Health, ALeaderWhoseReadsHangYieldsThoughNothingIsUncommitted) {
  Cluster set;
  set.Found("abc");
  set.node('a').OnReadWait(kLimits.stall_ticks - 1);
  set.Tick(10);
  EXPECT_TRUE(set.node('a').accepts_proposals());
  set.node('a').OnReadWait(kLimits.lag_ticks);
  set.Tick(10);
  EXPECT_TRUE(Commits(set, "bc"));
  EXPECT_EQ(set.node('a').health(), Health::kReadsHang);
  set.node('a').OnReadWait(0);
  EXPECT_EQ(set.node('a').health(), Health::kHealthy);
}

TEST(Health, ACutOffMemberDoesNotAdviseEmptyingTheOthers) {
  Cluster set;
  set.Found("abc");
  set.Isolate("c");
  set.Tick(kFiveSeconds);
  const std::string note = Describe(set.node('c').status().wait);
  EXPECT_NE(note.find("mend the network"), std::string::npos) << note;
  EXPECT_NE(note.find("a minority may have empty"), std::string::npos) << note;
}

TEST(Health, ALeaderWhoseLogHangsGivesNoticeWhileItsWritesStillCommit) {
  Cluster set;
  set.Found("abc");
  set['a'].disk_stalled = true;
  for (uint64_t tick = 0; !set.node('a').status().leaving; ++tick) {
    ASSERT_LT(tick, kFiveSeconds);
    ASSERT_TRUE(Commits(set, "a"));
    set.Tick();
  }
  set.Tick(5);
  EXPECT_TRUE(Commits(set, "a"));
  set.Tick(10);
  EXPECT_TRUE(Commits(set, "bc"));
}

TEST(Health, ALeaderStaysIfNobodyCouldDoBetter) {
  Cluster set;
  set.Found("abc");
  set['b'].disk_stalled = set['c'].disk_stalled = true;
  set.Write('a', "x");
  LoseEntriesFrom(set, "a", "b");
  set.Write('a', "y");
  set.Tick(10 * kFiveSeconds);
  EXPECT_TRUE(set.node('a').accepts_proposals());
  EXPECT_EQ(set.node('a').term(), Term{1});
  EXPECT_EQ(set.node('a').health(), Health::kStalled);
}

TEST(Health, ALargeEntryOnASlowLinkIsProgress) {
  Cluster set;
  set.Found("abc");
  set.fate = [](const Packet& p) { return IsBulk(p.message) ? Fate::kHold : Fate::kDeliver; };
  set.Write('a', "x");
  for (uint64_t tick = 0; tick < 4 * kFiveSeconds; ++tick) {
    set.node('a').OnAppendsMoving("b");
    set.node('a').OnAppendsMoving("c");
    set.Tick();
  }
  set.ReleaseHeld();
  EXPECT_EQ(set.node('a').term(), Term{1});
  EXPECT_EQ(set.Data('a'), "x");
}

TEST(Health, ASetThatIsSlowEverywhereKeepsItsLeaderAndReaders) {
  constexpr uint64_t kSyncTicks = 90;
  Cluster set;
  set.Found("abcde");
  set.Tick(kLimits.heartbeat_ticks);
  const std::string names = "abcde";
  std::map<char, size_t> syncing;
  for (const char name : names) set[name].disk_stalled = true;
  for (uint64_t tick = 0; tick < 20 * kSyncTicks; ++tick) {
    set.Write('a', "x");
    set.Tick();
    for (const char name : names) {
      if ((tick + uint64_t{17} * name) % kSyncTicks == 0) {
        for (; syncing[name] > 0; --syncing[name]) set.SyncOne(name);
        syncing[name] = set[name].unsynced.size();
      }
      ASSERT_TRUE(name == 'a' || set.node(name).health() == Health::kHealthy) << name << tick;
    }
  }
  EXPECT_EQ(set.node('a').term(), Term{1});
}

TEST(Health, AFollowerThatMakesNoProgressIsUnhealthyUntilItCatchesUp) {
  const std::function<void(Cluster&)> faults[] = {
      [](Cluster& set) { set['c'].disk_stalled = true; },
      [](Cluster& set) { set['c'].apply_stalled = true; },
      [](Cluster& set) { LoseEntriesFrom(set, "a", "c"); }, [](Cluster& set) { set.Isolate("c"); }};
  for (const auto& fault : faults) {
    Cluster set;
    set.Found("abc");
    set.Tick(kLimits.heartbeat_ticks);
    fault(set);
    set.Write('a', "x");
    set.Tick(kLimits.lag_ticks / 2);
    EXPECT_EQ(set.node('c').health(), Health::kHealthy);
    set.Tick(kLimits.lag_ticks);
    EXPECT_NE(set.node('c').health(), Health::kHealthy);
    EXPECT_EQ(set.node('b').health(), Health::kHealthy);
    EXPECT_EQ(set.node('a').term(), Term{1});

    set.Heal();
    set['c'].disk_stalled = set['c'].apply_stalled = false;
    set.Tick(10);
    EXPECT_EQ(set.node('c').health(), Health::kHealthy);
  }
}

TEST(Health, NewTermsDoNotHideAStuckFollower) {
  for (bool TestMember::* fault : {&TestMember::disk_stalled, &TestMember::apply_stalled}) {
    Cluster set;
    set.Found("abc");
    set.Tick(kLimits.heartbeat_ticks);
    set['c'].*fault = true;
    for (const char* next : {"b", "a"}) {
      ASSERT_TRUE(Commits(set, "ab"));
      set.Tick(kLimits.lag_ticks * 2 / 3);
      set.node(set.LeaderAmong("ab")).TransferLeadership(next);
      set.Tick(kLimits.heartbeat_ticks);
    }
    EXPECT_EQ(set.node('c').health(), Health::kLagging);
    set['c'].*fault = false;
    set.Tick(10);
    EXPECT_EQ(set.node('c').health(), Health::kHealthy);
  }
}

TEST(Health, FollowersStayHealthyThroughAnElection) {
  Cluster set;
  set.Found("abc");
  set.Tick(kLimits.heartbeat_ticks);
  set.Stop("a");
  for (uint64_t tick = 0; tick < kFiveSeconds; ++tick) {
    set.Tick();
    ASSERT_EQ(set.node('b').health(), Health::kHealthy);
    ASSERT_EQ(set.node('c').health(), Health::kHealthy);
  }
  EXPECT_TRUE(Commits(set, "bc"));
}

TEST(Health, ARestartedFollowerAnswersOnlyOnceItHasWhatItMissed) {
  Cluster set;
  set.Found("abc");
  set.Stop("c");
  set.Write('a', "x");
  set.Isolate("c");
  set.RestartUnderMark('c');
  set.Tick(kFiveSeconds);
  EXPECT_FALSE(set.node('c').readable());
  LoseEntriesFrom(set, "a", "c");
  set.Tick(kFiveSeconds);
  EXPECT_FALSE(set.node('c').readable());
  set.Heal();
  set.Tick(10);
  EXPECT_TRUE(set.node('c').readable());
  EXPECT_EQ(set.Data('c'), "x");
}

TEST(Health, TheLeaderHearsAtOnceWhenAnAwaitedEntryIsApplied) {
  Cluster set;
  set.Found("abc");
  set.Tick(kLimits.heartbeat_ticks);
  set['c'].apply_stalled = true;
  const Position position = set.Write('a', "x");
  set.node('a').CountApplied(position);
  set.Settle();
  EXPECT_EQ(set.node('a').CountApplied(position), 2);
  set['c'].apply_stalled = false;
  set.Settle();
  EXPECT_EQ(set.node('a').CountApplied(position), 3);
}

TEST(Health, AMemberAppliesAheadOfItsOwnSyncByABoundedAmount) {
  Cluster set({.unsynced_apply_bytes = 2000});
  set.Found("abc");
  set.Tick(kLimits.heartbeat_ticks);
  set['c'].disk_stalled = true;
  const Position first = set.Write('a', std::string(1000, 'x'));
  for (int more = 0; more < 4; ++more) set.Write('a', std::string(1000, 'x'));
  EXPECT_EQ(set.Data('c').size(), 2000);
  EXPECT_LT(set.node('c').durable_commit(), first);
  set.Tick(kLimits.heartbeat_ticks);
  EXPECT_EQ(set.node('a').CountApplied(first), 2);
  set['c'].disk_stalled = false;
  set.Settle();
  EXPECT_EQ(set.Data('c').size(), 5000);
}

TEST(SetVersion, RisesOnlyOnceEveryMemberReadsItAndThenStays) {
  Cluster set;
  set['c'].set_version = kLeastSetVersion;
  set.Found("abc");
  set.Tick(10);
  EXPECT_EQ(set.node('b').log().config().set_version, kLeastSetVersion);

  set['c'].set_version = kNewestSetVersion;
  set.RestartUnderMark('c');
  set.Tick(10);
  set.Stop("a");
  set.RestartUnderMark('b');
  EXPECT_EQ(set.node('b').log().config().set_version, kNewestSetVersion);
  EXPECT_EQ(set.node('b').log().config().version, 1);
}

TEST(SetVersion, OfOldDirectoriesRisesToTheFloorWhileAMemberIsDown) {
  Cluster set;
  for (const char name : {'a', 'b', 'c'}) set[name].set_version = kOldestSetVersion;
  set.Found("abc");
  set.Tick(10);
  ASSERT_EQ(set.node('b').log().config().set_version, kOldestSetVersion);
  set.Stop("abc");
  for (const char name : {'a', 'b', 'c'}) set[name].set_version = kNewestSetVersion;
  for (const char name : {'a', 'b'}) set.RestartUnderMark(name);
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.node('b').log().config().set_version, kLeastSetVersion);
  set.RestartUnderMark('c');
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_TRUE(set.node('c').readable());
  EXPECT_EQ(set.node('c').log().config().set_version, kNewestSetVersion);
}

TEST(Health, AFollowerWithAFullLogTakesEntriesOnlyWhileTheSetNeedsIt) {
  Cluster set;
  set.Found("abc");
  set['c'].apply_stalled = true;
  const Position held = set.Write('a', "x");
  set.Tick(10);
  set.node('c').OnStoreState({.backlogged = true});
  set.Write('a', "y");
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.node('c').log().last().position, held);

  const Term term = set.node('a').term();
  set.Stop("b");
  const Position last = set.Write('a', "z");
  set.Tick(20);
  EXPECT_EQ(set.node('a').commit(), last);
  EXPECT_EQ(set.node('a').term(), term);
}

TEST(Health, AStuckLeaderYieldsThroughAVoterWithPriorityZero) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Cluster set({}, seed);
    set.Found("abc");
    set.Tick(10);
    set.node('a').ChangeMembership({MembershipChange::Kind::kPlace, {}, {{"c", {.priority = 0}}}});
    set.Tick(10);
    LoseEntriesFrom(set, "a", "b");
    set.Write('a', "x");
    LoseEntriesFrom(set, "a");
    set.Write('a', "lost");
    set.Tick(kLimits.stall_ticks - 2);
    set['b'].disk_stalled = true;  // The old leader is thus the first to catch up.
    set.Tick(8);
    set['b'].disk_stalled = false;
    set.Tick(10);
    ASSERT_TRUE(Commits(set, "b")) << seed;
    EXPECT_EQ(set.Data('b'), "xw");
  }
}

TEST(Health, AHandoverOutlastsASlowCommit) {
  Cluster set;
  set.Found("abc");
  set.Tick(10);
  for (const char name : {'a', 'b', 'c'}) set[name].disk_stalled = true;
  set.Write('a', "x");
  set.node('a').OnStoreState({.aside = true});
  for (int tick = 0; tick < 36; ++tick) {
    set.Tick();
    ASSERT_FALSE(set.node('a').accepts_proposals()) << tick;
  }
  for (const char name : {'a', 'b', 'c'}) set[name].disk_stalled = false;
  set.Tick(5);
  EXPECT_TRUE(Commits(set, "bc"));
}

}  // namespace
}  // namespace underway::raft
