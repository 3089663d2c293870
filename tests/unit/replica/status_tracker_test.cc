#include "replica/status_tracker.h"

#include <gtest/gtest.h>

#include <algorithm>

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

// A survivor of set 7. Without a term in `last`, it has only a store.
struct Survivor {
  Survivor(const MemberId& id, raft::LogPoint last) : options{.self = id, .set_name = "set"} {
    node.last = last;
    node.durable = last.position;
    node.config.set_id = last.term == 0 ? 0 : 7;
    node.config.members = {{.id = "log:1"}, {.id = "store:1"}};
    tracker.ReportStoreSet(7);
  }

  void Update() { tracker.Update(node, State::kRecovering, 0, ""); }

  void Hear(Survivor& other) {
    other.Update();
    std::string gossip;
    other.tracker.PutGossip(gossip);
    do {
      tracker.OnGossip(other.options.self, gossip);
      Update();
    } while (!std::ranges::all_of(tracker.status().members, &MemberStatus::reachable));
  }

  // Whether it would vote for a third survivor, which it does not hear.
  bool Admits(raft::LogPoint last, uint64_t set_id = 7) const {
    const raft::Message message{.sender = {.set_id = set_id},
                                .body = raft::VoteRequest{.pre_vote = true,
                                                          .last = last,
                                                          .forced = true,
                                                          .voters = {"log:1", "new:1", "store:1"}}};
    ForceVeto veto(tracker);
    veto.Admits("new:1", message, 0);
    return veto.Admits("new:1", message, 1000);
  }

  const Options options;
  TaskThreads threads;
  const Handshake handshake{options, threads};
  const Transport transport{handshake, threads, {}};
  StatusTracker tracker{options, transport};
  raft::Status node;
};

TEST(ForceVeto, EachSurvivorJudgesByThoseThatItHearsAndTheCandidate) {
  Survivor log("log:1", {Term(1), Position(90)}), store("store:1", {Term(0), Position(30)});
  store.tracker.ReportStoreTerm(Term(2));
  log.Hear(store);
  store.Hear(log);
  for (const Survivor* each : {&log, &store}) {
    SCOPED_TRACE(each->options.self);
    EXPECT_TRUE(each->Admits({Term(2), Position(30)}));
    EXPECT_TRUE(each->Admits({Term(3), Position(90)}));
    EXPECT_FALSE(each->Admits({Term(2), Position(29)}));
    EXPECT_FALSE(each->Admits({Term(1), Position(99)}));
    EXPECT_FALSE(each->Admits({Term(3), Position(90)}, 8));
    EXPECT_FALSE(each->Admits({}, 0));
  }
}

TEST(ForceVeto, AStoreThatHearsEverySurvivorJudgesAtOnce) {
  for (const uint64_t end : {10, 30}) {
    Survivor log("log:1", {Term(2), Position(end)}), store("store:1", {Term(0), Position(30)});
    store.tracker.ReportStoreTerm(Term(2));
    store.Hear(log);
    const raft::Message message{.sender = {.set_id = 7},
                                .body = raft::VoteRequest{.pre_vote = true,
                                                          .last = log.node.last,
                                                          .forced = true,
                                                          .voters = {"log:1", "store:1"}}};
    EXPECT_EQ(ForceVeto(store.tracker).Admits("log:1", message, 0), end == 30);
  }
}

TEST(ForceVeto, AnUnheardSurvivorDoesNotExcuseAnotherSetsLog) {
  Survivor log("log:1", {Term(2), Position(90)}), store("store:1", {Term(0), Position(30)});
  store.tracker.ReportStoreTerm(Term(2));
  for (const uint64_t set_id : {7, 8}) {
    log.node.config.set_id = set_id;
    log.Hear(store);
    store.Hear(log);
    for (const Survivor* each : {&log, &store}) EXPECT_EQ(each->Admits({}, 0), set_id == 7);
  }
}

TEST(ForceVeto, AStoreThatHearsNobodyNeedsItsTermToTrustACandidate) {
  Survivor store("store:1", {Term(0), Position(30)});
  store.Update();
  EXPECT_FALSE(store.Admits({Term(2), Position(90)}));
  store.tracker.ReportStoreTerm(Term(2));
  store.Update();
  EXPECT_TRUE(store.Admits({Term(2), Position(90)}));
  EXPECT_FALSE(store.Admits({Term(1), Position(90)}));
}

}  // namespace
}  // namespace underway::replica
