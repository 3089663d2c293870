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

 private:
  void OnRequest();
  void Log();

  Services& services_;
  std::mutex mutex_;
  bool due_ = false;
  Clock::time_point logged_;
};

}  // namespace underway::write
