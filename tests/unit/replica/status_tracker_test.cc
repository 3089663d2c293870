#include "replica/status_tracker.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "raft/node_state.h"
#include "replica/force_veto.h"

namespace underway::replica {
namespace {

// A survivor of set 7. Without a term in `last`, it has only a store.
struct Survivor {
  Survivor(const MemberId& id, raft::LogPoint last) : options{.self = id, .set_name = "set"} {
    node.last = last;
    node.durable = last.position;
    node.config.set_id = last.term == 0 ? 0 : 7;
    node.config.members = {{.id = "log:1"}, {.id = "store:1"}};
    tracker.NoteStoreHistory({7});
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

  Options options;
  TaskThreads threads;
  const Handshake handshake{options, threads};
  const Transport transport{handshake, threads, {}};
  StatusTracker tracker{options, transport};
  raft::Status node;
};

TEST(ForceVeto, EachSurvivorJudgesByThoseThatItHearsAndTheCandidate) {
  Survivor log("log:1", {Term(1), Position(90)}), store("store:1", {Term(0), Position(30)});
  store.tracker.NoteStoreHistory({7, Term(2)});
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
    store.tracker.NoteStoreHistory({7, Term(2)});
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
  store.tracker.NoteStoreHistory({7, Term(2)});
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
  store.tracker.NoteStoreHistory({7, Term(2)});
  store.Update();
  EXPECT_TRUE(store.Admits({Term(2), Position(90)}));
  EXPECT_FALSE(store.Admits({Term(1), Position(90)}));
}

raft::Message VoteWithoutLog() {
  return {.sender = {.empty_log = true},
          .body = raft::VoteReply{
              .pre_vote = true, .term = raft::FirstTermOfNextEpoch(0), .granted = true}};
}

TEST(ForceVeto, ACandidateNeedsTheVeryEntryAtWhichAStoreIs) {
  raft::LogIndex index;
  index.Append({1, Term(2), raft::EntryKind::kNoop, raft::Payload(raft::EncodeNoop(22))});
  index.ExtendTo(Position(90));
  for (const History& history : {History{7, Term(2), 22}, {7, Term(1), 11}, {7, Term(2), 33}}) {
    Survivor log("log:1", index.last()), store("store:1", {Term(0), Position(30)});
    store.tracker.NoteStoreHistory(history);
    log.Hear(store);
    EXPECT_EQ(ForceVeto(log.tracker).Counts("store:1", VoteWithoutLog(), index), history.id == 22);
  }
}

TEST(UpgradeFloor, GossipTellsTheReleaseAndAnOlderOneHasNoVoteInAForce) {
  Survivor log("log:1", {Term(2), Position(90)}), store("store:1", {Term(0), Position(30)});
  const auto release_heard = [&](int set_version) {
    store.options.set_version = set_version;
    store.Update();
    std::string gossip;
    store.tracker.PutGossip(gossip);
    log.tracker.OnGossip("store:1", gossip);
    log.Update();
    return log.tracker.status().members[1].release;
  };
  const auto counts = [&] {
    return ForceVeto(log.tracker).Counts("store:1", VoteWithoutLog(), {});
  };
  EXPECT_FALSE(counts());
  EXPECT_EQ(release_heard(kLeastSetVersion), UNDERWAY_VERSION);
  EXPECT_TRUE(counts());
  EXPECT_EQ(release_heard(kLeastSetVersion - 1), "");
  EXPECT_FALSE(counts());
  EXPECT_TRUE(log.tracker.IsTooOld("store:1"));
  EXPECT_EQ(log.tracker.status().note, TooOld("store:1").what());
}

}  // namespace
}  // namespace underway::replica
