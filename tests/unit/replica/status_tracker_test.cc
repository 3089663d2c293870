#include "replica/status_tracker.h"

#include <gtest/gtest.h>

#include "base/coding.h"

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

}  // namespace
}  // namespace underway::replica
