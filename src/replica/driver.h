// Runs the pure consensus node: one thread gives it messages and ticks, and hands its effects to
// the transport, the log's thread and the apply thread. That thread never waits for a disk or a
// peer.
//
// Invariant: a wait tied to a term hears that leadership has ended before any entry of a later
// leader is handed to apply.
#pragma once

#include <atomic>
#include <thread>

#include "base/pool.h"
#include "replica/copy/catch_up.h"
#include "replica/force_veto.h"
#include "replica/goals.h"
#include "replica/handover_notice.h"
#include "replica/history_reader.h"
#include "replica/leader_reads.h"
#include "replica/lineage.h"
#include "replica/lost_writes.h"
#include "replica/membership_goal.h"
#include "replica/namesakes.h"
#include "replica/peer/relay.h"
#include "replica/questions.h"
#include "replica/recovery.h"
#include "replica/replica.h"
#include "replica/restored_store.h"
#include "replica/retention.h"
#include "replica/round_pace.h"
#include "replica/status_tracker.h"
#include "replica/time_requests.h"

namespace underway::replica {

class Driver {
 public:
  Driver(Options options, StateMachine& machine);
  ~Driver() { Stop(); }

  void Start();
  void Stop();

 private:
  friend class Replica;

  // What the node shows while its lock is held for the effects.
  struct NodeView {
    Term led_term = 0;
    Term writable_term = 0;
    bool readable = false;
    uint64_t nonce = 0;
    bool verified = false;
    Position commit = 0;
    Position durable_commit = 0;
    Position led_to = 0;    // The end of its log, if it leads.
    int64_t in_flight = 0;  // Entries that this leader has logged and not applied.
    bool leaving = false;
    bool in_notice = false;
    bool reads_queued = false;
  };

  void Run();
  // Returns when to look again.
  Deadline KeepShortTimers();
  void Rest();
  void LookAtIndexes();
  uint64_t OpeningSeconds() const;
  void Tick();
  void Receive(const MemberId& from, Topic topic, const raft::Payload& body);
  void Gossip(const MemberId& to);
  void CarryOutEffects();
  void HandToApply();
  NodeView Observe(raft::Node& node);
  void Adopt(const NodeView& now);
  void RenewNonce(uint64_t nonce);
  bool CanRead(const raft::Status& status) const;
  State StateOf(const raft::Status& status) const;
  void Publish();
  void Load(const raft::LoadRequest& request);
  void OnApplied(std::span<const raft::Entry> entries);
  void OnInstalled(raft::LogIndex log, Position applied);
  bool MajorityLags(const raft::Status& status) const;

  const Options options_;
  log::Mark mark_;
  Recovery recovery_;
  const Lineage lineage_{Directory(options_.directory), recovery_.node};
  Waits waits_;
  Waits handed_;  // Its position is one that was handed to apply, and soon the last.
  TaskThreads threads_;
  Handshake handshake_;
  Transport transport_;
  Relay relay_;
  SharedNode node_;
  LogReserve log_reserve_;
  log::Writer writer_;
  ApplyThread apply_;
  Pool loader_;
  Resources resources_;
  Checkpoints checkpoints_;
  LostWrites lost_writes_{resources_, checkpoints_, recovery_.store_history};
  CatchUp catch_up_;
  LeaderReads reads_;
  Goals goals_;
  Goals write_concerns_;  // Pursued in every round.
  StatusTracker tracker_;
  TimeRequests times_;
  Retention retention_;
  HistoryReader history_reader_{resources_, handshake_, tracker_};
  Questions questions_{Lane::kQuestions, handshake_, transport_, tracker_, threads_};
  Questions run_requests_{Lane::kRuns, handshake_, transport_, tracker_, threads_};
  std::mutex on_note_mutex_;
  std::vector<std::function<void(const MemberId&, std::string_view)>> on_note_;
  HandoverNotice notice_;

  // The consensus thread's own.
  raft::Effects effects_;
  std::vector<Committed> committed_;
  Position last_handed_ = 0;
  NodeView view_;
  RoundPace pace_;
  raft::StoreState store_{.equipped_at = 0};
  Position led_commit_ = 0;  // The commit position when this member was last seen leading.
  bool withdrawn_ = false;   // A follower that clients should leave.
  uint64_t ticks_ = 0;
  Deadline hurry_reads_at_ = kNoDeadline;
  uint64_t leaders_set_id_ = 0;
  uint64_t saved_set_id_ = lineage_.saved_set_id();
  Namesakes namesakes_{options_};
  ForceVeto force_veto_{tracker_};
  RestoredStore restored_store_{resources_.directory, recovery_.node};

  // Under the node's lock.
  Position applied_ = 0;
  // Before it first reads, a member applies the log that came with its store.
  Position replay_to_ = 0;
  Term proposing_term_ = 0;
  WantedMembers wanted_members_;  // By the newest request.

  // Every request reads these, so they share no cache line with what every write changes.
  alignas(64) std::atomic<uint64_t> nonce_;
  std::atomic<Term> writable_term_;
  std::atomic<int> set_version_ = 0;
  std::atomic<bool> can_read_ = false;
  std::atomic<uint64_t> time_base_ = 0;
  std::atomic<bool> majority_lags_ = false;
  std::atomic<bool> stopping_ = false;
  alignas(64) std::atomic<int64_t> unapplied_bytes_ = 0;  // Proposed in proposing_term_.
  std::atomic<int64_t> joined_writes_ = 0;
  std::thread thread_;
};

}  // namespace underway::replica
