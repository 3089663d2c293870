#include "replica/status_tracker.h"

#include <gtest/gtest.h>

#include "base/coding.h"
#include "replica/lossy_force.h"

namespace underway::replica {
namespace {

// As release 0.4 sends it.
std::string OldGossip(State state, uint64_t durable) {
  std::string gossip;
  PutFixed(gossip, uint64_t{0});
  PutFixed(gossip, state);
  PutVarint(gossip, durable);
  for (int field = 0; field < 4; ++field) PutVarint(gossip, 0);
  return gossip;
}

TEST(StatusTracker, CountsTheFailedCopiesOfAReleaseThatReportsNone) {
  const Options options{.self = "a:1", .set_name = "set"};
  TaskThreads threads;
  const Handshake handshake(options, threads);
  const Transport transport(handshake, threads, {});
  StatusTracker tracker(options, transport);
  raft::Status node;
  node.config.members.push_back({.id = "b:1"});
  tracker.Update(node, State::kPrimary, 0, "");
  const auto failures_after = [&](State state, uint64_t durable) {
    tracker.OnGossip("b:1", OldGossip(state, durable));
    tracker.Update(node, State::kPrimary, 0, "");
    return tracker.status().members[0].failed_copies;
  };
  for (uint64_t failures = 0; failures < 3; ++failures) {
    EXPECT_EQ(failures_after(State::kRecovering, 0), failures);
    EXPECT_EQ(failures_after(State::kCopying, 0), failures);
    EXPECT_EQ(failures_after(State::kCopying, 0), failures);
    EXPECT_EQ(failures_after(State::kRecovering, 0), failures + 1);
  }
  EXPECT_EQ(failures_after(State::kCopying, 0), 3U);
  EXPECT_EQ(failures_after(State::kRecovering, 70), 3U);
}

// This member's store is at position 30 in term 2, and it hears a survivor whose log ends at 10.
TEST(ForceVeto, JudgesOnlyTheCandidateWhileASurvivorIsUnheard) {
  const Options options{.self = "a:1", .set_name = "set"};
  TaskThreads threads;
  const Handshake handshake(options, threads);
  const Transport transport(handshake, threads, {});
  StatusTracker tracker(options, transport);
  tracker.ReportStoreSet(7);
  tracker.ReportStoreTerm(Term(2), /*may_trail=*/true);
  raft::Status node;
  node.durable = Position(30);
  node.config.members = {{.id = "a:1"}, {.id = "b:1"}};
  tracker.Update(node, State::kRecovering, 0, "");
  ForceVeto veto(tracker);
  uint64_t ticks = 0;
  const auto admits = [&](const std::vector<MemberId>& named, Term term) {
    do {
      tracker.OnGossip("b:1", OldGossip(State::kRecovering, 10));
      tracker.Update(node, State::kRecovering, 0, "");
    } while (!tracker.status().members[1].reachable);
    const raft::Message message{
        .sender = {.set_id = 7},
        .body = raft::VoteRequest{
            .pre_vote = true, .last = {term, Position(90)}, .forced = true, .voters = named}};
    veto.Admits(message, ticks);
    return veto.Admits(message, ticks += 1000);
  };
  EXPECT_FALSE(admits({"a:1", "b:1"}, Term(2)));
  EXPECT_TRUE(admits({"a:1", "b:1", "c:1"}, Term(2)));
  EXPECT_FALSE(admits({"a:1", "c:1"}, Term(1)));
}

}  // namespace
}  // namespace underway::replica
