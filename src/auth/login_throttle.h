// Limits how fast one machine can guess one user's password. Thread-safe. No I/O.
//
// Only failures count, so a storm of good logins is never slowed. An unknown name counts like any
// other, so the limit does not show which users exist.
#pragma once

#include <list>
#include <mutex>
#include <string_view>
#include <unordered_map>

#include "base/types.h"

namespace underway::auth {

class LoginThrottle {
 public:
  static constexpr int kFreeFailures = 10;
  static constexpr std::chrono::seconds kGap{1};      // Between the guesses that follow those.
  static constexpr std::chrono::seconds kMemory{60};  // After the last failure.

  // Of a client's HOST:PORT and the user that it names.
  using Origin = uint64_t;
  static Origin OriginOf(std::string_view address, std::string_view user_id);

  bool IsSlowed(Origin origin, Clock::time_point now);
  // Whether its password may be checked now. The result must then be noted.
  bool TakeTurn(Origin origin, Clock::time_point now);
  void NoteFailure(Origin origin, Clock::time_point now);
  void NoteSuccess(Origin origin);

 private:
  static constexpr size_t kMaxOrigins = 1 << 16;

  struct Failures {
    Origin origin = 0;
    int count = 0;
    Clock::time_point last;
  };

  Failures* Slowed(Origin origin, Clock::time_point now);
  void Expire(Clock::time_point now);

  std::mutex mutex_;
  std::list<Failures> by_age_;
  std::unordered_map<Origin, std::list<Failures>::iterator> by_origin_;
};

}  // namespace underway::auth
