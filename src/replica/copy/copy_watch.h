// Tells an operator's request, which waits for members to copy a store, when to stop waiting.
//
// Invariant: it gives up only on news of a failure, so one long try is never cut short.
#pragma once

#include <map>

#include "base/types.h"
#include "replica/status.h"

namespace underway::replica {

class CopyWatch {
 public:
  // Whether any of `members` is copying. Throws if one's tries have kept failing since the first
  // call.
  bool Copying(const Status& status, const std::vector<MemberId>& members, Clock::time_point now);

 private:
  struct Seen {
    uint64_t reported = 0;
    int failures = 0;
    Clock::time_point first_failure;
  };

  std::map<MemberId, Seen> seen_;
};

}  // namespace underway::replica
