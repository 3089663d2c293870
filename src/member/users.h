// The users as this member best knows them: those of its store, with every later change that its
// log holds. Thread-safe.
//
// After a crash the store is as of its last flush, and without a leader the rest of the log is not
// applied. A logged change was authorized, and may have been acknowledged, so it counts for as long
// as the log holds it.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "auth/login_throttle.h"
#include "catalog/change.h"
#include "member/member.h"
#include "member/staged_users.h"
#include "raft/entry.h"

namespace underway::store {
class Snapshot;
}

namespace underway::member {

class Users {
 public:
  // While the users are stale, this one reads everything, with the members' key as its password.
  static constexpr std::string_view kKeyHolder = "local.__system";
  static constexpr std::chrono::seconds kLongestUnconfirmed{15};

  explicit Users(Member& member) : member_(member) {}

  // A leader's round that began at `when` has ended, so every change from before then is known.
  void NoteConfirmed(Clock::time_point when);
  // Whether a change may have been missed for too long. That holds from the member's start.
  bool IsStale(Clock::time_point now) const { return now >= stale_at_.load(); }

  // Reads the entries that are neither applied nor read before. It blocks on the disk, and throws.
  void ReadLog();

  // The record of the user with this catalog key, as of the last ReadLog or later; null if there
  // is none.
  std::shared_ptr<const bson::Document> Find(std::string_view id) const;
  // As that snapshot has it, unless this member goes by something newer than its store.
  std::shared_ptr<const bson::Document> FindAt(
      const std::shared_ptr<const store::Snapshot>& snapshot, std::string_view id) const;

  StagedUsers& staged() { return staged_; }
  auth::LoginThrottle& throttle() { return throttle_; }

 private:
  struct Logged {
    raft::LogPoint point;
    catalog::SetUser change;
  };

  std::shared_ptr<const bson::Document> FindReplicated(std::string_view id) const;

  Member& member_;
  std::mutex reading_mutex_;
  raft::LogPoint read_to_;

  mutable std::mutex mutex_;
  std::vector<Logged> logged_;  // In log order. Changing it takes both locks.
  std::atomic<Position> last_logged_;
  StagedUsers staged_;
  auth::LoginThrottle throttle_;
  std::atomic<Deadline> stale_at_{};
  mutable std::once_flag key_holder_made_;
  mutable std::shared_ptr<const bson::Document> key_holder_;
};

}  // namespace underway::member
