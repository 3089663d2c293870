// Who leads: the ranking, and the line of succession that follows from it.
#include "raft/fitness.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

using enum IndexRating;

constexpr uint64_t kSecond = 20;

class FitnessTest : public testing::Test, protected Cluster {
 protected:
  FitnessTest() {
    Found("abcde");
    Tick((kSteadySeconds + 1) * kSecond);
  }

  char Leader() { return LeaderAmong("abcde"); }

  void Prioritize(const std::map<MemberId, double>& priorities) {
    MembershipChange change{MembershipChange::Kind::kPlace};
    for (const auto& [member, priority] : priorities) change.placements[member].priority = priority;
    node(Leader()).ChangeMembership(change);
    Tick(4);
  }

  void Rate(IndexRatings ratings) {
    node(Leader()).OnIndexes(node(Leader()).term(), std::move(ratings));
  }

  // The others learn of it in this order, and no time passes.
  void Kill(char leader, std::string_view others) {
    Stop(MemberId(1, leader));
    for (const char name : others) {
      node(name).OnPeerClosed(MemberId(1, leader));
      node(name).OnPeerRefused(MemberId(1, leader));
      Settle();
    }
  }

  // It leads, gets stuck, and yields. Then "a" leads again.
  void LetFail(char name) {
    node('a').TransferLeadership(MemberId(1, name));
    Tick(4);
    node(name).OnReadWait(Limits().stall_ticks);
    Tick(4);
    node(name).OnReadWait(0);
    node(Leader()).TransferLeadership("a");
    Tick(4);
  }
};

TEST_F(FitnessTest, AKilledLeaderIsReplacedInOneTermAndNoTime) {
  std::string order = "abcde";
  do {
    const char leader = Leader();
    const Term term = node(leader).term();
    std::string others = order;
    std::erase(others, leader);
    for (size_t missing = 1; missing < others.size(); ++missing) {  // Each log is different.
      Isolate(others.substr(0, missing));
      Write(leader, "x");
    }
    Heal();
    Kill(leader, others);
    ASSERT_NE(Leader(), 0) << order;
    ASSERT_EQ(node(Leader()).term(), term.Next()) << order;
    RestartUnderMark(leader);
    Tick(kSecond);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(FitnessTest, MembersThatHaveAllYieldedDoNotWaitForOneAnother) {
  for (const char name : {'b', 'c', 'd', 'e'}) LetFail(name);
  Kill('a', "bcde");
  EXPECT_NE(Leader(), 0);
}

TEST_F(FitnessTest, ASuccessorThatDiedTooCostsOneTurn) {
  Stop("b");
  Kill('a', "cde");
  Tick(3);
  EXPECT_EQ(Leader(), 'c');
}

TEST_F(FitnessTest, ARefusalBesideHeartbeatsOrAtAMinorityChangesNothing) {
  for (const char name : {'b', 'c'}) node(name).OnPeerClosed("a");
  for (const char name : {'b', 'c', 'd', 'e'}) node(name).OnPeerRefused("a");
  Tick(kPatienceTicks);
  EXPECT_EQ(node('b').leader(), "a");
  EXPECT_EQ(node('b').term(), Term{1});
}

TEST_F(FitnessTest, TheLineLeavesOutWhoCannotServe) {
  (*this)['b'].apply_stalled = true;
  node('c').OnStoreState({.aside = true});
  Rate({{"a", kComplete},
        {"b", kComplete},
        {"c", kComplete},
        {"d", kLacksUnique},
        {"e", kComplete}});
  Write('a', "x");
  Tick(kSecond);
  Kill('a', "bcde");
  EXPECT_EQ(Leader(), 'e');
}

TEST_F(FitnessTest, ALeaderThatStepsAsideHandsOver) {
  node('a').OnStoreState({.aside = true});
  Tick();
  EXPECT_EQ(Leader(), 'b');
}

TEST_F(FitnessTest, ALeaderWithoutAUniqueIndexHandsOverAtOnceToAMemberThatItTrusts) {
  LetFail('b');
  Rate({{"a", kLacksUnique}, {"b", kComplete}, {"d", kComplete}});
  Tick();
  EXPECT_EQ(Leader(), 'd');
}

TEST_F(FitnessTest, AMemberThatMayGiveTheLeadBackIsALastResort) {
  LetFail('b');
  Rate({{"a", kLacksUnique}, {"b", kComplete}});
  Tick(3 * kSecond);
  EXPECT_EQ(Leader(), 'a');
  Tick(2 * kSecond);
  EXPECT_EQ(Leader(), 'b');
}

TEST_F(FitnessTest, ALateLeaderThatCanWriteIsSlowToHandBackToOneThatYielded) {
  LetFail('b');
  Rate({{"a", kLacksCommitted}, {"b", kComplete}});
  Tick(39 * kSecond);
  EXPECT_EQ(Leader(), 'a');
  Tick(2 * kSecond);
  EXPECT_EQ(Leader(), 'b');
}

TEST_F(FitnessTest, ALateMemberThatIsElectedAgainTriesAnotherSuccessor) {
  const IndexRatings ratings{{"a", kLacksUnique}, {"b", kComplete}, {"c", kComplete}};
  fate = [](const Packet& p) {
    return p.to == 'b' && p.Is<VoteReply>() ? Fate::kDrop : Fate::kDeliver;
  };
  Rate(ratings);
  Tick();
  ASSERT_EQ(node('b').role(), Role::kCandidate);
  Elect('a');
  Tick(4);
  Rate(ratings);
  Tick();
  EXPECT_EQ(Leader(), 'c');
}

TEST_F(FitnessTest, TheLeadReturnsToThePreferredMemberOnlyOnceThatIsSteady) {
  Prioritize({{"d", 3}, {"e", 2}});
  Tick(3 * kSecond);
  ASSERT_EQ(Leader(), 'd');
  Kill('d', "abce");
  ASSERT_EQ(Leader(), 'e');
  for (int restarts = 0; restarts < 10; ++restarts) {
    RestartUnderMark('d');
    Tick(10 * kSecond);
    ASSERT_EQ(Leader(), 'e');
  }
  Tick(5 * kSecond);
  ASSERT_EQ(Leader(), 'd');
  Tick(60 * kSecond);
  EXPECT_EQ(node('d').term(), Term{4});
}

TEST_F(FitnessTest, AStepDownWaivesThePriorityForItsTime) {
  Prioritize({{"a", 2}});
  node('a').WaivePriority(60 * kSecond);
  node('a').TransferLeadership({});
  Tick(60 * kSecond);
  EXPECT_NE(Leader(), 'a');
  Tick(3 * kSecond);
  EXPECT_EQ(Leader(), 'a');
}

TEST_F(FitnessTest, PriorityZeroOnlyPassesItsLogOn) {
  Prioritize({{"b", 0}, {"c", 0}, {"d", 0}});
  Isolate("e");
  Write('a', "x");
  EXPECT_THROW(node('a').TransferLeadership("b"), Error);
  Stop("e");
  Heal();
  Kill('a', "bcd");
  Tick(kPatienceTicks);
  ASSERT_EQ(Leader(), 0);
  RestartUnderMark('e');
  for (uint64_t tick = 0; tick < 3 * kSecond; ++tick) {
    Tick();
    for (const char name : {'b', 'c', 'd'}) ASSERT_FALSE(node(name).serves_as_leader());
  }
  EXPECT_TRUE(node('e').serves_as_leader());
  EXPECT_EQ(Data('e'), "x");
}

TEST_F(FitnessTest, SomeVoterMustBeAbleToLead) {
  EXPECT_THROW(Prioritize({{"a", 0}, {"b", 0}, {"c", 0}, {"d", 0}, {"e", 0}}), Error);
  Prioritize({{"b", 0}, {"c", 0}, {"d", 0}});
  Stop("e");
  Tick(2 * kSecond);
  EXPECT_THROW(node('a').ChangeMembership({MembershipChange::Kind::kRemove, "a"}), Error);
}

}  // namespace
}  // namespace underway::raft
