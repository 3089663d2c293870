#include <gtest/gtest.h>

#include <set>

#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

// Each of a, b and c leads a term, and writes once. Returns the writes' positions.
std::vector<Position> WriteInThreeTerms(Cluster& set) {
  set.Found("abc");
  set.Tick(10);
  std::vector<Position> written{set.Write('a', "x")};
  for (const auto& [from, to] : {std::pair('a', 'b'), std::pair('b', 'c')}) {
    set.node(from).TransferLeadership(MemberId(1, to));
    set.Tick(10);
    set.node(to).CallRoll();
    written.push_back(set.Write(to, "x"));
  }
  return written;
}

TEST(HistoryId, EachTermOfEachSetHasOneOfItsOwn) {
  std::set<uint64_t> ids{0};
  for (const uint64_t seed : {1, 2}) {
    Cluster set({}, seed);
    for (const Position position : WriteInThreeTerms(set)) {
      const History history = set.node('a').log().HistoryAt(position);
      EXPECT_TRUE(ids.insert(history.id).second);
      EXPECT_EQ(set.node('b').log().HistoryAt(position), history);
    }
    const LogIndex& log = set.node('c').log();
    EXPECT_EQ(log.HistoryAt(set.node('c').term_start()), log.HistoryAt(log.last().position));
  }
}

TEST(HistoryId, ItSurvivesTrimmingAndSummaries) {
  Cluster set;
  WriteInThreeTerms(set);
  const LogIndex& whole = set.node('c').log();
  const Position last = whole.last().position;
  for (Position base = 0; base < last; ++base) {
    LogIndex trimmed = whole;
    trimmed.Compact(base);
    LogIndex rebuilt(DecodeLogBase(EncodeLogBase(whole.BaseAt(base))));
    for (const Entry& landmark : whole.Landmarks(base + 1)) {
      rebuilt.ExtendTo(landmark.position - 1);
      rebuilt.Append(landmark);
    }
    rebuilt.ExtendTo(last);
    for (Position position = base; position <= last; ++position) {
      EXPECT_EQ(trimmed.HistoryAt(position), whole.HistoryAt(position));
      EXPECT_EQ(rebuilt.HistoryAt(position), whole.HistoryAt(position));
    }
  }
}

TEST(HistoryId, InAnOldLogItBeginsWhereTheSetVersionRises) {
  Cluster set;
  for (const char name : {'a', 'b', 'c'}) set[name].set_version = kSetVersion6;
  set.Found("abc");
  set.Tick(10);
  const Position before = set.Write('a', "x");
  set.Stop("abc");
  for (const char name : {'a', 'b', 'c'}) {
    set[name].set_version = kNewestSetVersion;
    set.RestartUnderMark(name);
  }
  set.Elect('a');
  set.Tick(10);
  const Position after = set.Write('a', "y");
  const LogIndex& log = set.node('b').log();
  EXPECT_EQ(log.HistoryAt(before).id, 0);
  EXPECT_NE(log.HistoryAt(after).id, 0);
  EXPECT_EQ(log.HistoryAt(set.node('a').term_start()).id, 0);
}

// Whether the undone history is shorter or longer, and whether or not its member has applied it.
TEST(HistoryId, AMemberOfAnUndoneHistoryWithTheSameTermsMatchesNothingAndCopies) {
  for (const int undone_writes : {2, 40}) {
    for (const bool applied : {false, true}) {
      SCOPED_TRACE(testing::Message() << undone_writes << " writes, applied " << applied);
      Cluster set;
      set.Found("abc");
      set.Tick(10);
      set.Write('a', "first");
      set.Stop("abc");
      const auto force_alone = [&](char name, int writes) {
        set.RestartUnderMark(name);
        set.node(name).Force({MemberId(1, name)});
        set.Tick(10);
        for (int i = 0; i < writes; ++i) set.Write(name, std::string(1, name));
      };
      force_alone('a', undone_writes);
      if (applied) set.Compact('a');
      const Term undone_term = set.node('a').term();
      set.Stop("a");
      force_alone('b', 5);
      ASSERT_EQ(set.node('b').term(), undone_term);

      set.RestartUnderMark('a');
      set.node('b').ChangeMembership({MembershipChange::Kind::kAddVoter, "a"});
      for (int tick = 0; tick < 20; ++tick) {  // If a ticked, it would lead its old set of one.
        set.node('b').Tick(set.wall_seconds);
        set.Settle();
      }
      ASSERT_TRUE(set['a'].snapshot);
      EXPECT_EQ(set.node('b').status().members.back().match, Position());
      EXPECT_EQ(set.node('b').CountApplied(Position(1)), 1);
      EXPECT_FALSE(set.node('a').readable());
      set.Install('a', 'b');
      set.Tick(20);
      EXPECT_TRUE(set.node('a').readable());
      EXPECT_EQ(set.Data('a'), "firstbbbbb");
    }
  }
}

// Its entries could be replaced, but they may be the only copy of acknowledged writes.
TEST(HistoryId, AnotherForceOfTheSameEpochHasDivergedWhereverItBegan) {
  Cluster set;
  set.Found("abc");
  set.Tick(10);
  set.Stop("bc");
  set.Write('a', "only here");
  for (const char name : {'a', 'b'}) {
    set.Stop("a");
    set.RestartUnderMark(name);
    set.node(name).Force({MemberId(1, name)});
    set.Tick(10);
  }
  set.RestartUnderMark('b');  // So that its next entries are of another term.
  set.Tick(10);
  set.RestartUnderMark('a');
  set.node('b').ChangeMembership({MembershipChange::Kind::kAddVoter, "a"});
  for (int tick = 0; tick < 20; ++tick) {
    set.node('b').Tick(set.wall_seconds);
    set.Settle();
  }
  EXPECT_TRUE(set.node('a').diverged());
}

TEST(HistoryId, AnOldDiskOfAnotherForceWinsNoElectionWithItsLaterTerm) {
  Cluster set;
  set.Found("abcd");
  set.Tick(10);
  const TestDisk before = set['a'].disk;
  const auto force_both = [&] {
    set.Stop("abcd");
    for (const char name : {'a', 'b'}) {
      set[name].seeds = Names("ab");
      set.RestartWith(name, before);
    }
    set.node('a').Force(Names("ab"));
    set.Tick(20);
  };
  force_both();
  for (const auto& [from, to] : {std::pair('a', "b"), std::pair('b', "a")}) {
    set.node(from).TransferLeadership(to);
    set.Tick(10);
  }
  const TestDisk undone = set['a'].disk;
  force_both();
  set.Write('a', "kept");
  set.RestartWith('a', undone);
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_NE(set.node('a').role(), Role::kLeader);
  set.RestartWith('a', {});
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.Data('a'), "kept");
}

TEST(HistoryId, ADiskOfAnUndoneHistoryCountsNoVerifiedVote) {
  Cluster set;
  set.Found("abc");
  set.Tick(10);
  const TestDisk before = set['a'].disk;
  for (const auto& [from, to] : {std::pair('a', "b"), std::pair('b', "c"), std::pair('c', "a")}) {
    set.node(from).TransferLeadership(to);
    set.Tick(10);
  }
  const TestDisk undone = set['c'].disk;
  for (const char name : {'a', 'b', 'c'}) set.RestartWith(name, before);
  set.Elect('a');
  set.Tick(10);
  set.Write('a', "kept");
  set.RestartWith('c', undone);
  set['a'].abstains = set['b'].abstains = true;
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_NE(set.node('c').role(), Role::kLeader);
}

// Returns a disk of a history that reached a later term than the one which the set goes on with.
TestDisk GoBackToOldDisks(Cluster& set, bool trimmed) {
  set.Found("abc");
  set.Tick(10);
  const TestDisk before = set['a'].disk;
  for (const auto& [from, to] : {std::pair('a', "b"), std::pair('b', "c"), std::pair('c', "a")}) {
    for (int i = 0; i < 10; ++i) set.Write(from, "undone");
    set.node(from).TransferLeadership(to);
    set.Tick(10);
  }
  if (trimmed) set.Compact('c');
  TestDisk undone = set['c'].disk;
  for (const char name : {'a', 'b', 'c'}) set.RestartWith(name, before);
  set.Elect('a');
  set.Tick(10);
  set.Write('a', "kept");
  return undone;
}

TEST(HistoryId, TwoHistoriesWaitForAnOperatorAfterEveryMemberReboots) {
  Cluster set;
  set.RestartWith('c', GoBackToOldDisks(set, /*trimmed=*/false));
  set.Start("ab");
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.LeaderAmong("abc"), 0);
  EXPECT_EQ(set.node('c').status().wait.reason, Wait::Reason::kOtherHistory);
  EXPECT_EQ(set.node('c').status().wait.members, Names("ab"));
  set.RestartWith('c', {});
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.Data('c'), "kept");
}

TEST(HistoryId, ATrimmedLogOfAnUndoneHistoryWaitsToo) {
  Cluster set;
  set.RestartWith('c', GoBackToOldDisks(set, /*trimmed=*/true));
  set.Start("ab");
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.LeaderAmong("abc"), 0);
  EXPECT_EQ(set.node('c').status().wait.members, Names("ab"));
}

TEST(HistoryId, ATrimmedLogWinsBesideOldDisksOfItsOwnHistory) {
  Cluster set;
  set.Found("abc");
  set.Tick(10);
  const TestDisk before = set['a'].disk;
  set.node('a').TransferLeadership("c");
  set.Tick(10);
  set.Write('c', "kept");
  set.Compact('c');
  set.Start("c");
  for (const char name : {'a', 'b'}) set.RestartWith(name, before);
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_EQ(set.LeaderAmong("abc"), 'c');
}

TEST(HistoryId, ATrimmedLogOfAnUndoneHistoryLeavesTheLeadToAVerifiedMajority) {
  Cluster set;
  set.RestartWith('c', GoBackToOldDisks(set, /*trimmed=*/true));
  for (const char name : {'a', 'b'}) {
    set.RestartUnderMark(name);
    set[name].abstains = true;
  }
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_NE(set.node('c').role(), Role::kLeader);
  set.Elect('b');
  EXPECT_EQ(set.Data('b'), "kept");
}

TEST(HistoryId, ForcesFromBeforeSetVersion7AreToldApart) {
  Cluster set;
  for (const char name : {'a', 'b', 'c'}) set[name].set_version = kSetVersion6;
  set.Found("abc");
  set.Tick(10);
  for (const char name : {'a', 'b'}) {
    set.Stop("abc");
    set.RestartUnderMark(name);
    set.node(name).Force({MemberId(1, name)});
    set.Tick(10);
    set.Write(name, MemberId(1, name));
    set[name].set_version = kSetVersion7;
  }
  set.RestartUnderMark('b');
  set.Tick(10);
  set.RestartUnderMark('a');
  set.node('b').ChangeMembership({MembershipChange::Kind::kAddVoter, "a"});
  for (int tick = 0; tick < 20; ++tick) {
    set.node('b').Tick(set.wall_seconds);
    set.Settle();
  }
  EXPECT_TRUE(set.node('a').diverged());
}

}  // namespace
}  // namespace underway::raft
