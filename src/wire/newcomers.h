// The connections that drivers are still opening: accepted, and not yet used. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "base/types.h"

namespace underway::wire {

class Newcomers {
 public:
  // One that is silent this long is a monitor's or a spare, with no request behind it.
  static constexpr std::chrono::milliseconds kPatience{250};

  // Connection `number` has arrived, or has taken a step of its handshake or login.
  void NoteStep(int64_t number, std::string_view address, Clock::time_point now);
  void Remove(int64_t number);

  // The greatest number that it has seen.
  int64_t last() const;
  // Whether one up to `last`, from the host of `address`, is still being opened.
  bool AnyFrom(std::string_view address, int64_t last, Clock::time_point now);

 private:
  struct Newcomer {
    std::string host;
    Clock::time_point stepped;
  };

  mutable std::mutex mutex_;
  std::map<int64_t, Newcomer> newcomers_;
  int64_t last_ = 0;
};

}  // namespace underway::wire
