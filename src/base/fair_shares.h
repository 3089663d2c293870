// Divides the places of a full queue among clients, so that one which asks without pause cannot
// take every place that comes free. Not thread-safe.
//
// Invariant: a client is admitted without room only while it has had under three quarters of an
// equal share of the recent admissions. So those cannot sustain themselves, and the queue stays
// near its limit. A queue that stalls admits nobody, so it keeps a reserve for those who ask
// little.
#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"

namespace underway {

// A hash of what tells one client from another. Its connections share it.
using ClientId = uint64_t;

class FairShares {
 public:
  // Ask at each arrival while the queue is nearly full.
  bool Admits(ClientId client, bool has_room, Clock::time_point now, bool has_reserve = false);

 private:
  // Both halve at each period.
  struct Account {
    uint64_t asked = 0;
    uint64_t admitted = 0;
  };

  void Age(Clock::time_point now);

  std::array<Account, 251> accounts_;  // Clients that hash alike share one.
  uint64_t active_ = 0;                // Accounts that have asked lately.
  uint64_t asked_ = 0;
  uint64_t admitted_ = 0;
  Clock::time_point aged_;
};

}  // namespace underway
