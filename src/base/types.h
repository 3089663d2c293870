// Names that every layer shares.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace underway {

using Position = uint64_t;  // Of a log entry. The first is 1.
using Term = uint64_t;
using MemberId = std::string;  // The member's "host:port".

using Clock = std::chrono::steady_clock;
using Deadline = Clock::time_point;
inline constexpr Deadline kNoDeadline = Deadline::max();

// For display and expiry only: no answer depends on a wall clock.
inline int64_t WallMillis() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(now).count();
}

// Visits a variant with one lambda for each alternative.
template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

}  // namespace underway
