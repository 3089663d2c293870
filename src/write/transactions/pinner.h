// Has every member keep a snapshot at one position, for snapshot sessions. Thread-safe.
//
// Invariant: unless a note is lost or the leader changes, a pin is logged after each request. Many
// requests share one, so that members keep a bounded number.
#pragma once

#include <mutex>

#include "base/types.h"

namespace underway::write {

struct Services;

class Pinner {
 public:
  explicit Pinner(Services& services);

  // On any member. Best effort: ask again if no pin arrives.
  void Request();
  // On any member: a position from which on entries committed only just now. A pin before it may
  // have expired elsewhere, however late it was applied here. kMaxPosition without a recent
  // Request.
  Position FirstRecent();

  // When the leader may log one more pin for `pinSnapshot`, so that members can keep them all.
  Clock::time_point ReserveTime();

 private:
  void OnRequest();
  void Log();

  Services& services_;
  std::mutex mutex_;
  bool due_ = false;
  Clock::time_point logged_;
  Clock::time_point reserved_;
  Position first_recent_ = 0;
  Deadline recent_until_;
};

}  // namespace underway::write
