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

#include "catalog/change.h"
#include "member/member.h"
#include "member/staged_users.h"
#include "raft/entry.h"

namespace underway::member {

class Users {
 public:
  explicit Users(Member& member) : member_(member) {}

  // Reads the entries that are neither applied nor read before. It blocks on the disk, and throws.
  void ReadLog();

  // The record of the user with this catalog key, as of the last ReadLog or later; null if there
  // is none.
  std::shared_ptr<const bson::Document> Find(std::string_view id) const;

  StagedUsers& staged() { return staged_; }

 private:
  struct Logged {
    raft::LogPoint point;
    catalog::SetUser change;
  };

  Member& member_;
  std::mutex reading_mutex_;
  raft::LogPoint read_to_;

  mutable std::mutex mutex_;
  std::vector<Logged> logged_;  // In log order. Changing it takes both locks.
  std::atomic<Position> last_logged_;
  StagedUsers staged_;
};

}  // namespace underway::member
