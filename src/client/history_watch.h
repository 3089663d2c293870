// Decides when a follower of a set's history gives that history up, and starts afresh.
#pragma once

#include "base/error.h"
#include "base/types.h"
#include "bson/value.h"

namespace underway::client {

// Whether only an unreachable member may have the history that was asked for.
inline bool IsHistoryInDoubt(const Error& error) {
  return !error.details().empty() && !bson::View(error.details())["historyInDoubt"].missing();
}

class HistoryWatch {
 public:
  // Whether this failure to read means that the history is lost. If only an unreachable member may
  // have it, that member gets the time for a restart, and no more: it may never return.
  bool IsLost(const Error& error) {
    if (error.code() == Code::kChangeStreamHistoryLost) return true;
    if (!IsHistoryInDoubt(error)) return false;
    give_up_ = std::min(give_up_, Clock::now() + kPatience);
    return Clock::now() >= give_up_;
  }
  // After a read, or a fresh start.
  void Reset() { give_up_ = kNoDeadline; }

 private:
  static constexpr std::chrono::seconds kPatience{20};

  Deadline give_up_ = kNoDeadline;
};

}  // namespace underway::client
