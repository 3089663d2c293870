#include <gtest/gtest.h>

#include <algorithm>

#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

bool Confirmed(const TestMember& member, uint64_t ticket) {
  const auto result =
      std::ranges::find_if(member.reads, [&](const ReadResult& r) { return r.ticket >= ticket; });
  return result != member.reads.end() && result->position.has_value();
}

TEST(Read, ManyReadsShareOneRoundAndSeeTheCommitPosition) {
  Cluster set;
  set.Found("abc");
  const Position position = set.Write('a', "x");
  int heartbeats = 0;
  set.fate = [&](const Packet& p) {
    heartbeats += p.Is<Heartbeat>();
    return Fate::kDeliver;
  };
  for (int i = 0; i < 1000; ++i) set.node('a').RequestRead();
  set.Settle();
  EXPECT_EQ(heartbeats, 2);
  ASSERT_EQ(set['a'].reads.size(), 1);
  EXPECT_EQ(set['a'].reads[0].position, position);
}

TEST(Read, AFollowerGetsThePositionFromTheLeaderEvenIfItsRequestIsLost) {
  Cluster set;
  set.Found("abc");
  set.Isolate("c");
  const Position position = set.Write('a', "x");
  set.node('c').RequestRead();
  set.Settle();
  set.Heal();
  set.Tick(5);
  EXPECT_EQ(set['c'].reads.at(0).position, position);
}

TEST(Read, AHurriedReadDoesNotWaitForTheRoundBeforeIt) {
  for (const char reader : {'a', 'b'}) {
    Cluster set;
    set.Found("abc");
    set.Isolate("a");
    set.node(reader).RequestRead();
    set.Settle();
    set.Heal();
    const uint64_t ticket = set.node(reader).RequestRead();
    set.Settle();
    ASSERT_TRUE(set.node(reader).reads_queued());
    set.node(reader).HurryReads();
    set.Settle();
    EXPECT_TRUE(Confirmed(set[reader], ticket));
  }
}

TEST(Read, WaitsForTheTermsFirstEntry) {
  Cluster set;
  set.Found("abc");
  set.Stop("a");
  set.fate = [](const Packet& p) { return IsBulk(p.message) ? Fate::kHold : Fate::kDeliver; };
  set.Elect('b');
  set.node('b').RequestRead();
  set.Tick(5);
  EXPECT_TRUE(set['b'].reads.empty());
  set.ReleaseHeld();
  EXPECT_EQ(set['b'].reads.at(0).position, set.node('b').term_start());
}

// Catalogue row R3.
TEST(Read, RepliesHeldAcrossAPauseConfirmNoLaterRead) {
  Cluster set;
  set.Found("abc");
  set.fate = [](const Packet& p) {
    return p.to == 'a' && p.Is<HeartbeatReply>() ? Fate::kHold : Fate::kDeliver;
  };
  const uint64_t earlier = set.node('a').RequestRead();
  set.Tick(6);
  set['a'].paused = true;
  set.Isolate("a");
  set.Elect('b');
  set.Write('b', "x");

  set['a'].paused = false;
  const uint64_t later = set.node('a').RequestRead();
  set.Settle();
  set.ReleaseHeld();
  EXPECT_TRUE(Confirmed(set['a'], earlier));  // It began before the write.
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_FALSE(Confirmed(set['a'], later));
}

// Catalogue row R3, for a follower that keeps its nonce across a crash.
TEST(Read, AnAnswerToAnEarlierRunConfirmsNothing) {
  Cluster set;
  set.Found("abc");
  set.fate = [](const Packet& p) { return p.Is<ReadReply>() ? Fate::kHold : Fate::kDeliver; };
  set.node('c').RequestRead();
  set.Settle();
  const Position position = set.Write('a', "x");
  set.RestartUnderMark('c');
  set.Tick(2);
  set.node('c').RequestRead();
  set.Settle();
  ASSERT_EQ(set.held.size(), 3);  // One answers the question that every start asks.
  set.ReleaseHeld();
  EXPECT_EQ(set['c'].reads.at(0).position, position);
}

// Catalogue row R4.
TEST(Read, ADeposedLeaderThatHasSeenNoTimePassAnswersNothing) {
  Cluster set;
  set.Found("abcde");
  set.Isolate("ab");
  set['a'].paused = set['b'].paused = true;
  set.Elect('c');
  set.Write('c', "x");
  set['a'].paused = set['b'].paused = false;
  ASSERT_EQ(set.node('a').role(), Role::kLeader);
  const uint64_t on_leader = set.node('a').RequestRead();
  const uint64_t on_follower = set.node('b').RequestRead();
  set.Tick(Cluster::kPatienceTicks);
  ASSERT_FALSE(set['a'].reads.empty() || set['b'].reads.empty());
  EXPECT_FALSE(Confirmed(set['a'], on_leader));
  EXPECT_FALSE(Confirmed(set['b'], on_follower));
}

TEST(Read, AMemberThatForgotANewerTermDoesNotConfirmADeposedLeader) {
  Cluster set;
  set.Found("abc");
  const TestDisk backup = set['b'].disk;
  set.Isolate("a");
  set['a'].paused = true;
  set.Elect('c');
  set.Write('c', "x");
  set.RestartWith('b', backup);
  set.Isolate("ab");
  set['a'].paused = false;
  const uint64_t ticket = set.node('a').RequestRead();
  set.Tick(Cluster::kPatienceTicks);
  EXPECT_FALSE(Confirmed(set['a'], ticket));
}

}  // namespace
}  // namespace underway::raft
