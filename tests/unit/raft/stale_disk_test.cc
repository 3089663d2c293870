// P6: old, empty and damaged disks.
#include <gtest/gtest.h>

#include <algorithm>

#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

constexpr uint64_t kLong = Cluster::kPatienceTicks;

enum class Loss { kWiped, kTruncated, kRestored };

class LostDisk : public testing::TestWithParam<Loss> {};

// Catalogue row R1.
TEST_P(LostDisk, CannotOutvoteTheMemberThatHoldsACommit) {
  Cluster set;
  set.Found("abc");
  TestDisk disk = set['b'].disk;
  set.Isolate("c");
  set.Write('a', "x");
  if (GetParam() == Loss::kWiped) disk = {};
  if (GetParam() == Loss::kTruncated) {
    disk = set['b'].disk;
    disk.entries.pop_back();
  }
  set.RestartWith('b', disk);
  set.Isolate("a");
  set.Tick(kLong);
  EXPECT_EQ(set.LeaderAmong("bc"), 0);
  EXPECT_FALSE(set.node('b').readable());
  EXPECT_EQ(set.node('c').status().wait.reason, Wait::Reason::kMembers);
  EXPECT_EQ(set.node('c').status().wait.members, Names("a"));

  set.Heal();
  set.Tick(kLong);
  EXPECT_TRUE(set.node('b').readable());
  EXPECT_EQ(set.Data('b'), "x");
  EXPECT_EQ(set.Data('c'), "x");
}

INSTANTIATE_TEST_SUITE_P(StaleDisk, LostDisk,
                         testing::Values(Loss::kWiped, Loss::kTruncated, Loss::kRestored));

// Founds "abc", where only `holders` have a unique index. Returns b's disk from before that.
TestDisk AddUniqueIndex(Cluster& set, std::string_view holders) {
  set.Found("abc");
  set.Tick(10);
  TestDisk old = set['b'].disk;
  const Position since = set.Write('a', "x");
  for (const char name : {'a', 'b', 'c'}) {
    const bool holds = std::ranges::count(holders, name) > 0;
    set.node(name).OnStoreState({.has_unique_indexes = true,
                                 .unique_since = since,
                                 .equipped_at = holds ? kMaxPosition : Position()});
  }
  set.Tick(10);
  return old;
}

TEST(StaleDisk, AUniqueIndexThatTheMajorityNeedsIsCopiedBeforeTheMemberIsVerified) {
  Cluster set;
  set.RestartWith('b', AddUniqueIndex(set, "ab"));
  set.Tick(kLong);
  ASSERT_TRUE(set['b'].snapshot);
  EXPECT_FALSE(set.node('b').verified());
  set.Install('b', 'a');
  set.Tick(kLong);
  EXPECT_TRUE(set.node('b').readable());
}

TEST(StaleDisk, AUniqueIndexThatAMajorityHasWithoutTheMemberIsNotCopied) {
  Cluster set;
  set.RestartWith('b', AddUniqueIndex(set, "ac"));
  set.Tick(kLong);
  EXPECT_FALSE(set['b'].snapshot);
  EXPECT_TRUE(set.node('b').readable());
}

TEST(StaleDisk, AUniqueIndexThatNoMemberHasIsNotCopied) {
  Cluster set;
  set.RestartWith('b', AddUniqueIndex(set, "b"));
  set.Tick(kLong);
  EXPECT_FALSE(set['b'].snapshot);
  EXPECT_TRUE(set.node('b').readable());
}

TEST(StaleDisk, AHolderOfAUniqueIndexThatOnlyRebootsCopiesNothing) {
  Cluster set;
  AddUniqueIndex(set, "ab");
  set.Stop("b");
  set.Write('a', "y");
  set.Start("b");
  set.Tick(kLong);
  EXPECT_FALSE(set['b'].snapshot);
  EXPECT_EQ(set.Data('b'), "xy");
}

TEST(StaleDisk, AUniqueIndexThatTookEffectDuringARebootIsNotCopied) {
  Cluster set;
  AddUniqueIndex(set, "ab");
  set.Stop("b");
  const Position since = set.Write('a', "y");
  set.node('a').OnStoreState({.has_unique_indexes = true, .unique_since = since});
  set.Start("b");
  set.Tick(kLong);
  EXPECT_FALSE(set['b'].snapshot);
  EXPECT_EQ(set.Data('b'), "xy");
}

void Lack(Cluster& set, std::string_view names) {
  for (const char name : names) {
    set.node(name).OnStoreState({.equipped_at = 0, .lacks_unique_index = true});
  }
}

// The `late` members serve without a unique index, whose position no leader knows. Then b starts
// without it.
void StartWithoutIndex(Cluster& set, std::string_view names, std::string_view late) {
  set.Found(names);
  set.Tick(kLong);
  Lack(set, late);
  set.Start("b");
  Lack(set, "b");
}

TEST(StaleDisk, AMemberThatStartsWithoutAUniqueIndexOfAMinorityCopiesBeforeItAnswers) {
  Cluster set;
  StartWithoutIndex(set, "abc", "c");
  for (uint64_t tick = 0; tick < kLong; ++tick) {
    set.Tick();
    ASSERT_FALSE(set.node('b').readable());
  }
  ASSERT_TRUE(set['b'].snapshot);
  set.Install('b', 'a');
  set.node('b').OnStoreState({});
  set.Write('a', "x");
  set.Tick(kLong);
  EXPECT_EQ(set.node('b').health(), Health::kHealthy);
  EXPECT_EQ(set.Data('b'), "x");
  EXPECT_FALSE(set['c'].snapshot);
}

TEST(StaleDisk, AMemberThatStartsWithoutAUniqueIndexOfAMajorityOrOfNobodyServes) {
  for (const std::string_view late : {"", "ac"}) {
    Cluster set;
    StartWithoutIndex(set, "abc", late);
    set.Tick(kLong);
    EXPECT_FALSE(set['b'].snapshot);
    EXPECT_EQ(set.node('b').health(), Health::kHealthy);
  }
}

TEST(StaleDisk, AHolderOfAUniqueIndexThatIsDownCausesNoCopy) {
  Cluster set;
  StartWithoutIndex(set, "abcde", "c");
  set.Stop("e");
  set.Tick(kLong);
  EXPECT_FALSE(set['b'].snapshot);
  EXPECT_EQ(set.node('b').health(), Health::kHealthy);
}

TEST(StaleDisk, OfTwoThatReplayWithoutAUniqueIndexOneCopies) {
  Cluster set;
  StartWithoutIndex(set, "abc", "");
  set.Start("c");
  Lack(set, "c");
  set.fate = [](const Packet& p) { return p.Is<Append>() ? Fate::kDrop : Fate::kDeliver; };
  set.Tick(10);
  set.Heal();
  set.Tick(kLong);
  ASSERT_NE(set['b'].snapshot.has_value(), set['c'].snapshot.has_value());
  EXPECT_EQ(set.node(set['b'].snapshot ? 'c' : 'b').health(), Health::kHealthy);
}

TEST(StaleDisk, AMemberThatCannotCopyAUniqueIndexServesWithoutIt) {
  Cluster set;
  StartWithoutIndex(set, "abc", "c");
  set.Tick(kLong);
  ASSERT_TRUE(std::exchange(set['b'].snapshot, {}));
  set.node('b').OnSnapshotAbandoned();
  set.Tick(kLong);
  EXPECT_FALSE(set['b'].snapshot);
  EXPECT_EQ(set.node('b').health(), Health::kHealthy);
}

TEST(StaleDisk, AUniqueIndexThatEveryMajorityCanReachIsNotCopied) {
  Cluster set;
  StartWithoutIndex(set, "abcd", "c");
  set.Tick(kLong);
  EXPECT_FALSE(set['b'].snapshot);
  EXPECT_EQ(set.node('b').health(), Health::kHealthy);
}

TEST(StaleDisk, ACopyForAUniqueIndexIsCalledOffWhenTheSetNeedsTheMember) {
  for (const std::string_view victim : {"a", "c"}) {
    Cluster set;
    StartWithoutIndex(set, "abc", "c");
    set.Tick(2 * kLong);
    ASSERT_TRUE(std::exchange(set['b'].snapshot, {}));
    EXPECT_FALSE(set.node('b').copy_called_off());
    set.Stop(victim);
    if (victim == "c") set.Write('a', "x");
    set.Tick(kLong);
    ASSERT_TRUE(set.node('b').copy_called_off());
    set.node('b').OnSnapshotAbandoned();
    set.Tick(kLong);
    EXPECT_FALSE(set['b'].snapshot);
    EXPECT_EQ(set.node('b').health(), Health::kHealthy);
  }
}

TEST(StaleDisk, ANewLeaderLogsItsSeedsBeforeItsFirstTick) {
  Cluster set;
  set.Found("abc");
  set.Tick(10);
  set['b'].seeds = Names("ab");
  set.RestartUnderMark('b');
  set.node('a').TransferLeadership("b");
  set.Settle();
  ASSERT_EQ(set.LeaderAmong("abc"), 'b');
  EXPECT_EQ(set.node('c').status().config.Find("b")->seeds, Names("ab"));
}

// Catalogue row R2. Applying the Verify entry is what makes the member's job votes lapse.
TEST(StaleDisk, AWipedMemberRejoinsAnIdleSetAndItsEarlierWordLapses) {
  Cluster set;
  set.Found("abc");
  set.Write('a', "x");
  set.fate = [](const Packet& p) { return p.Is<Note>() ? Fate::kHold : Fate::kDeliver; };
  set.node('c').SendNote("complete");
  set.Settle();
  set.RestartWith('c', {});
  set.Tick(10);
  EXPECT_TRUE(set.node('c').readable());
  EXPECT_EQ(set.Data('c'), "x");
  const Entry& last = set['b'].applied.back();
  ASSERT_EQ(last.kind, EntryKind::kVerify);
  EXPECT_EQ(DecodeVerify(last.payload.bytes()).nonce, set['c'].nonce);

  set.node('c').SendNote("not complete");
  set.Settle();
  set.ReleaseHeld();
  ASSERT_EQ(set['a'].notes.size(), 1);
  EXPECT_EQ(set['a'].notes[0].text, "not complete");
}

TEST(StaleDisk, AnUnverifiedCopyDoesNotMakeAMajority) {
  Cluster set;
  set.Found("abc");
  set.Stop("c");
  set.Start("b");
  const Position position = set.Write('a', "x");
  set.Tick(10);
  ASSERT_GE(set.node('b').status().durable, position);
  EXPECT_LT(set.node('a').commit(), position);
  EXPECT_FALSE(set.node('b').verified());
}

TEST(StaleDisk, ACrashUnderTheMarkNeedsNoVerification) {
  Cluster set;
  set.Found("abc");
  set.Write('a', "x");
  set.Stop("a");
  set.RestartUnderMark('b');
  set.RestartUnderMark('c');
  set.Elect('b');
  EXPECT_EQ(set.Data('c'), "x");
}

TEST(StaleDisk, AfterAPowerCutTheSetWaitsForEveryMemberAndAnEmptyDiskWillDo) {
  for (const std::string names : {"ab", "abc", "abcde", "abcdef"}) {
    Cluster set;
    set.Found(names);
    set.Write('a', "x");
    set.Stop("a");
    set.Start(names.substr(1));
    set.Tick(kLong);
    EXPECT_EQ(set.LeaderAmong(names), 0);
    EXPECT_EQ(set.node('b').status().wait.members, Names("a"));
    set.RestartWith('a', {});
    set.Tick(kLong);
    EXPECT_TRUE(set.node('a').readable());
    EXPECT_EQ(set.Data('a'), "x");
  }
}

TEST(StaleDisk, AMajorityOfEmptyDisksWaitsForAnOperator) {
  for (const bool leader_stays_up : {true, false}) {
    Cluster set;
    set.Found("abc");
    set.Write('a', "x");
    if (!leader_stays_up) set.Start("a");
    set.Stop("c");
    set.RestartWith('b', {});
    set.Tick(6);
    set.RestartWith('c', {});
    set.Tick(kLong);
    for (const char name : {'a', 'b'}) {
      EXPECT_EQ(set.node(name).status().wait.reason, Wait::Reason::kOperator);
      EXPECT_EQ(set.node(name).status().wait.members, Names("bc"));
    }
    set.node('b').Force(Names("abc"));
    set.Tick(40);
    EXPECT_TRUE(set.node('c').readable());
    EXPECT_EQ(set.Data('c'), "x");
  }
}

void AddVoters(Cluster& set, char leader, std::string_view joiners) {
  for (const MemberId& joiner : Names(joiners)) {
    set.node(leader).ChangeMembership({MembershipChange::Kind::kAddVoter, joiner});
    set.Tick(10);
  }
}

TEST(StaleDisk, ABackupFromBeforeTheSetGrewDoesNotLeadItsOldSet) {
  for (const bool power_cut : {false, true}) {
    Cluster set;
    set.Found("a");
    const TestDisk backup = set['a'].disk;
    set.Add("abc", "abc");
    set.Elect('a');
    AddVoters(set, 'a', "bc");
    set.Write('a', "x");
    if (power_cut) set.Start("bc");
    set.RestartWith('a', backup);
    for (uint64_t tick = 0; tick < kLong; ++tick) {
      set.Tick();
      ASSERT_TRUE(!set.node('a').readable() || set.Data('a') == "x");
    }
    EXPECT_TRUE(set.node('a').readable());
  }
}

TEST(StaleDisk, ABackupFromBeforeTheSetGrewWaitsThoughItIsCutOff) {
  Cluster set;
  set.Found("a");
  const TestDisk backup = set['a'].disk;
  set.Add("abc", "abc");
  set.Elect('a');
  AddVoters(set, 'a', "bc");
  set.Write('a', "x");
  set.Isolate("a");
  set.RestartWith('a', backup);
  set.Tick(kLong);
  EXPECT_FALSE(set.node('a').readable());
  EXPECT_EQ(set.node('a').status().wait.reason, Wait::Reason::kWitnesses);
  EXPECT_EQ(set.node('a').status().wait.members, Names("bc"));
  set.Heal();
  set.Tick(kLong);
  EXPECT_EQ(set.Data('a'), "x");
}

// To "a", "b" and "c" this is a power cut beside two absent members without a vote.
TEST(StaleDisk, ThreeOldDisksWaitForMembersThatHadNoVoteThen) {
  Cluster set;
  set.Found("abcde");
  for (const char* learner : {"d", "e"}) {
    set.Tick(10);
    set.node('a').ChangeMembership({MembershipChange::Kind::kAddLearner, learner});
  }
  set.Tick(10);
  std::map<char, TestDisk> old;
  for (const char name : {'a', 'b', 'c'}) old[name] = set[name].disk;
  set.Add("fg", "abcdefg");
  AddVoters(set, 'a', "defg");
  ASSERT_EQ(set.node('a').log().config().Voters().size(), 7);
  set.Write('a', "x");
  set.Isolate("abc");
  for (const auto& [name, disk] : old) set.RestartWith(name, disk);
  set.Tick(kLong);
  EXPECT_NE(set.LeaderAmong("defg"), 0);
  EXPECT_EQ(set.LeaderAmong("abc"), 0);
  EXPECT_EQ(set.node('a').status().wait.members, Names("de"));
}

// Were the set to reach five, "c" and backups of "a" and "b" would be every member that they know.
TEST(StaleDisk, TheBoundRisesOnlyOnceEveryVoterKnowsOfTheJoiner) {
  Cluster set;
  set.Found("abc");
  set.Add("de", "abcde");
  set.Stop("c");
  AddVoters(set, 'a', "de");
  EXPECT_EQ(set.node('a').log().config().Voters(), Names("abcd"));
  EXPECT_EQ(set.node('a').status().members[4].awaited_voter, "c");
  set.Start("c");
  set.Tick(20);
  EXPECT_EQ(set.node('a').log().config().Voters(), Names("abcde"));
}

// "b" knows "c" only as a joiner, and "a" forgets that it promoted it.
TEST(StaleDisk, AQuorumOfEveryMemberTakesInAJoinerThatMayHaveItsVote) {
  Cluster set;
  set.Found("ab");
  const TestDisk backup = set['a'].disk;
  AddVoters(set, 'a', "c");
  set.Add("c", "abc");
  set.fate = [&](const Packet& p) {
    const bool promoted = set.node('a').log().config().IsVoter("c");
    return p.to == 'b' && promoted ? Fate::kDrop : Fate::kDeliver;
  };
  set.Tick(20);
  set.Write('a', "x");
  ASSERT_EQ(set.Data('c'), "x");
  set.Isolate("c");
  set.RestartWith('a', backup);
  set.Tick(kLong);
  EXPECT_EQ(set.LeaderAmong("ab"), 0);
  set.Heal();
  set.Tick(kLong);
  EXPECT_EQ(set.Data('b'), "x");
}

TEST(StaleDisk, AReplacedMemberIsNotAwaitedAfterAPowerCut) {
  Cluster set;
  set.Found("abc");
  set.Add("d", "abd");
  AddVoters(set, 'a', "d");
  set.node('a').ChangeMembership({MembershipChange::Kind::kRemove, "c"});
  set.Tick(10);
  set.Stop("c");
  set.Start("abd");
  set.Tick(kLong);
  EXPECT_NE(set.LeaderAmong("abd"), 0);
}

TEST(StaleDisk, AForcedSetRebootsOnceThoseLeftOutAnswerOrAreNotNamed) {
  for (const bool renamed : {false, true}) {
    Cluster set;
    set.Found("abc");
    set.Stop("bc");
    set.Start("a");
    set.node('a').Force(Names("a"));
    set.Tick(10);
    ASSERT_TRUE(set.node('a').readable());
    set.Start("a");
    set.Tick(kLong);
    EXPECT_EQ(set.node('a').status().wait.reason, Wait::Reason::kWitnesses);
    renamed ? set.Add("a", "a") : set.Start("bc");
    set.Tick(kLong);
    EXPECT_TRUE(set.node('a').readable());
  }
}

// Every member confirms the term after "x" is appended, and a majority then hold it, yet one of
// those has meanwhile helped to elect another leader and forgotten that.
TEST(StaleDisk, ConfirmationsFromBeforeABootDoNotVouchForIt) {
  Cluster set;
  set.Found("abc");
  const TestDisk backup = set['b'].disk;
  set.fate = [](const Packet& p) { return IsBulk(p.message) ? Fate::kDrop : Fate::kDeliver; };
  const Position position = set.Write('a', "x");
  set.Tick(4);
  set['a'].paused = true;
  set.Isolate("a");
  set.Elect('c');
  ASSERT_GE(set.node('c').commit(), position);

  set.RestartWith('b', backup);
  set.Isolate("ab");
  set['a'].paused = false;
  set.Tick(10);
  ASSERT_EQ(set.node('b').log().TermAt(position), set.node('a').term());
  EXPECT_LT(set.node('a').commit(), position);
}

TEST(StaleDisk, ALeaderRestoredToBeforeItsElectionCannotWinThatTermAgain) {
  Cluster set;
  set.Found("abc");
  const TestDisk backup = set['b'].disk;
  // The network keeps a copy of every vote, and loses the new leader's entries.
  set.fate = [&](const Packet& p) {
    if (p.Is<VoteReply>()) set.held.push_back(p);
    return IsBulk(p.message) ? Fate::kDrop : Fate::kDeliver;
  };
  set.RestartUnderMark('a');
  set.Elect('b');
  const std::vector<Packet> votes = set.held;
  set.RestartWith('b', backup);
  set.Isolate("b");
  for (uint64_t tick = 0; tick < 40; ++tick) {
    set.Tick();
    set.held = votes;
    std::erase_if(set.held, [&](const Packet& p) {
      return std::get<VoteReply>(p.message.body).pre_vote != (tick < 20);
    });
    set.ReleaseHeld();
    ASSERT_NE(set.node('b').role(), Role::kLeader);
  }
}

}  // namespace
}  // namespace underway::raft
