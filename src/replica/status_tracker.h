// Keeps the Status that clients see. Followers hear nothing from one another through consensus, so
// members also gossip: each sends every other a description of itself.
//
// status, Listen and the reports are for any thread. The rest belong to the consensus thread.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "raft/status.h"
#include "replica/countdown.h"
#include "replica/majority_clock.h"
#include "replica/majority_room.h"
#include "replica/options.h"
#include "replica/peer/transport.h"
#include "replica/status.h"

namespace underway::replica {

class StatusTracker {
 public:
  StatusTracker(const Options& options, const Transport& transport);

  Status status() const;
  void Listen(std::function<void()> listener);
  // See Replica::ReportUnhealthy.
  void ReportUnhealthy(bool unhealthy) { unhealthy_ = unhealthy; }
  void ReportSwamped(bool swamped) { swamped_ = swamped; }
  void ReportShortOfSpace(bool is_short) { short_of_space_ = is_short; }
  // It also updates majority_room, to which it passes the other arguments.
  void ReportRoom(const Room& room, uint64_t counted, Position last);
  void ReportLastUnboundedCopy(uint64_t collection) { last_unbounded_copy_ = collection; }
  void ReportNeedsStandstill(bool needs) { needs_standstill_ = needs; }
  // As at start. It is told while the log has no entry. Before the consensus thread runs.
  void NoteStoreHistory(const History& history) { store_history_ = history; }
  // See SetIsFull. Any thread.
  bool set_is_full() const { return set_is_full_; }
  MajorityRoom& majority_room() { return majority_room_; }
  const MajorityClock& clock() const { return clock_; }

  void NoteFailedCopies(uint64_t count, std::string last) {
    failed_copies_ = count;
    copy_failure_ = std::move(last);
  }
  void NoteEarlierSet(std::vector<MemberId> holders) { earlier_set_on_ = std::move(holders); }
  void NoteCopy(uint64_t bytes, uint64_t bytes_left) {
    copy_bytes_ = bytes;
    copy_bytes_left_ = bytes_left;
  }
  // `trouble` is what the node cannot know, such as a full disk. Empty if there is none.
  void Update(const raft::Status& node, State state, Position spooled, std::string_view trouble);

  bool IsOtherSet(uint64_t set_id) const {
    return set_id != 0 && own_.set_id != 0 && set_id != own_.set_id;
  }
  void PutGossip(std::string& out) const;
  void OnGossip(const MemberId& from, std::string_view gossip);
  // These go by recent gossip, also from outside the configuration. The first is null without any.
  const MemberStatus* LastGossip(const MemberId& member) const;
  bool IsTooOld(const MemberId& member) const;  // See kOldestPeerRelease.

 private:
  struct Heard {
    MemberStatus member;
    uint64_t set_id = 0;
    Clock::time_point when;
    std::optional<Clock::time_point> deaf_since;  // It has said that it does not hear this member.
    bool too_old = false;
  };

  const Heard* HeardLately(const MemberId& member) const;
  MemberStatus Describe(const raft::ConfigMember& member) const;
  bool IsDeafToUs(const MemberId& member) const;
  std::string Explain(const raft::Status& node, State state) const;
  std::optional<CatchUpProgress> CountDown(const Status& status);
  void Log(const Status& next, bool changed);

  const Options& options_;
  const Transport& transport_;
  MajorityClock clock_;
  std::vector<MemberId> forced_voters_;  // During a force, theirs are the clocks that count.
  Heard own_;
  Deadline note_due_ = kNoDeadline;
  std::map<MemberId, Heard> heard_;
  uint64_t failed_copies_ = 0;
  std::string copy_failure_;
  std::vector<MemberId> earlier_set_on_;
  uint64_t copy_bytes_ = 0;
  uint64_t copy_bytes_left_ = 0;
  Countdown countdown_;
  History store_history_;
  std::atomic<bool> unhealthy_ = false;
  std::atomic<bool> swamped_ = false;
  std::atomic<bool> short_of_space_ = false;
  std::atomic<bool> needs_standstill_ = false;
  std::atomic<bool> set_is_full_ = false;
  MajorityRoom majority_room_;
  std::atomic<uint64_t> last_unbounded_copy_ = UINT64_MAX;

  mutable std::mutex mutex_;
  Status status_;  // The consensus thread reads it without the lock.
  std::vector<std::function<void()>> listeners_;
  Room room_;
};

}  // namespace underway::replica
