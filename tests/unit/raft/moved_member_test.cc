// An address runs on a second machine, and returns to the first, whose crash mark is intact.
#include <gtest/gtest.h>

#include <utility>

#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

constexpr uint64_t kLong = Cluster::kPatienceTicks;

class MovedMember : public testing::Test {
 protected:
  MovedMember() {
    set.Found("abc");
    set.Tick(10);
    first_disk = set['b'].disk;
    first_nonce = set['b'].nonce;
  }

  void MoveAndAcknowledge() {
    set.RestartWith('b', {});
    set.Tick(10);
    set.Isolate("c");
    set.Write('a', "x");
    ASSERT_EQ(set.Data('a'), "x");
  }

  void MoveBack() {
    set['b'].disk = first_disk;
    set['b'].nonce = first_nonce;
    set.RestartUnderMark('b');
  }

  void ExpectWriteSurvivesMovingBack() {
    MoveBack();
    set.Isolate("a");
    set.Tick(kLong);
    EXPECT_EQ(set.LeaderAmong("bc"), 0);
    set.Heal();
    set.Tick(kLong);
    EXPECT_NE(set['b'].nonce, first_nonce);
    EXPECT_TRUE(set.node('b').readable());
    EXPECT_EQ(set.Data('b'), "x");
  }

  Cluster set;
  TestDisk first_disk;
  uint64_t first_nonce = 0;
};

TEST_F(MovedMember, CannotOutvoteAWriteThatItAcknowledgedElsewhere) {
  MoveAndAcknowledge();
  ExpectWriteSurvivesMovingBack();
}

TEST_F(MovedMember, IsRememberedThroughTrimsAndRestarts) {
  MoveAndAcknowledge();
  set.Compact('c');
  set['c'].disk.base = DecodeLogBase(EncodeLogBase(set['c'].disk.base));
  set.RestartUnderMark('c');
  ExpectWriteSurvivesMovingBack();
}

TEST_F(MovedMember, IsNotRevivedByALateMessage) {
  set.fate = [](const Packet& p) { return p.from == 'b' ? Fate::kHold : Fate::kDeliver; };
  set.Tick(4);
  set.Heal();
  set.RestartWith('b', {});
  set.Tick(10);
  const Position last = set.node('a').log().last().position;
  set.ReleaseHeld();
  EXPECT_EQ(set.node('a').log().last().position, last);
  EXPECT_TRUE(set.node('c').log().NamesOtherBoot("b", first_nonce));
}

TEST_F(MovedMember, CountsInAQuorumOfAllOnlyOnceTheOthersKnowOfIt) {
  set.fate = [](const Packet& p) {
    return p.to == 'c' && (p.Is<Append>() || p.Is<Outdated>()) ? Fate::kDrop : Fate::kDeliver;
  };
  set.RestartWith('b', first_disk);
  set.Tick(4);
  set.Write('a', "x");
  set.Tick(10);
  EXPECT_EQ(set.Data('a'), "");
  set.Heal();
  set.Tick(10);
  EXPECT_EQ(set.Data('a'), "x");
}

TEST_F(MovedMember, DoesNotWaitForAVerifiedMemberThatIsCopying) {
  set.Isolate("c");
  set.Write('a', "x");
  set.Compact('a');
  set.Heal();
  set.Tick(10);
  ASSERT_TRUE(set['c'].snapshot);
  set.Start("b");
  set.Tick(4);
  set.Write('a', "y");
  set.Tick(Limits().stall_ticks + 10);
  EXPECT_EQ(set.Data('a'), "xy");
  EXPECT_FALSE(set.node('c').verified());
}

// A founder is verified before the set's version is raised.
TEST(Boots, OfAFounderAreNotRevivedByALateMessage) {
  Cluster set;
  bool held = false;
  set.fate = [&](const Packet& p) {
    const bool first = p.from == 'b' && p.Is<HeartbeatReply>() && !std::exchange(held, true);
    return first ? Fate::kHold : Fate::kDeliver;
  };
  set.Found("abc");
  set.Tick(10);
  ASSERT_TRUE(held);
  const uint64_t first_nonce = set['b'].nonce;
  set.RestartWith('b', {});
  set.Tick(10);
  const Position last = set.node('a').log().last().position;
  set.ReleaseHeld();
  EXPECT_EQ(set.node('a').log().last().position, last);
  EXPECT_TRUE(set.node('a').log().NamesOtherBoot("b", first_nonce));
}

TEST(Boots, FromBeforeAnUpgradeAreOutdatedByIt) {
  Cluster set;
  for (const char name : {'a', 'b', 'c'}) set[name].set_version = kOldestSetVersion;
  set.Found("abc");
  set.Tick(10);
  const uint64_t first_nonce = set['b'].nonce;
  set.RestartWith('b', {});
  set.Tick(10);
  for (const char name : {'a', 'b', 'c'}) {
    set[name].set_version = kSetVersion6;
    set.RestartUnderMark(name);
  }
  set.Tick(kLong);
  EXPECT_TRUE(set.node('c').log().NamesOtherBoot("b", first_nonce));
  EXPECT_FALSE(set.node('c').log().NamesOtherBoot("b", set['b'].nonce));
}

TEST(Boots, FollowTheLogThroughReplacementsAndSummaries) {
  const auto verify = [](Position position, uint64_t nonce) {
    return Entry{position, 1, EntryKind::kVerify, Payload(EncodeVerify({"b", nonce}))};
  };
  const LogBase base{.config = {.set_id = 1, .set_version = kSetVersion6}};
  LogIndex log(base);
  log.Append(verify(1, 11));
  log.Append(verify(2, 22));
  EXPECT_TRUE(log.NamesOtherBoot("b", 11));
  EXPECT_FALSE(LogIndex(log.BaseAt(1)).NamesOtherBoot("b", 11));

  LogIndex summarized(base);
  for (const Entry& landmark : log.Landmarks(1)) summarized.Append(landmark);
  EXPECT_TRUE(summarized.NamesOtherBoot("b", 11));

  log.Append({2, 2});
  EXPECT_FALSE(log.NamesOtherBoot("b", 11));

  LogIndex older({.config = {.set_id = 1, .set_version = kSetVersion5}});
  older.Append(verify(1, 11));
  EXPECT_TRUE(older.BaseAt(1).boots.empty());
}

}  // namespace
}  // namespace underway::raft
