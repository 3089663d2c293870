// Names that every layer shares.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <string>

namespace underway {

using Position = uint64_t;     // Of a log entry. The first is 1.
using MemberId = std::string;  // The member's "host:port".

// A term of consensus. The first is 1, and 0 stands for none.
class Term {
 public:
  constexpr Term() = default;
  // Only a constant converts, so that a position is never taken for a term.
  consteval Term(int number) : number_(number) {}  // NOLINT(*-explicit-*)
  constexpr explicit Term(uint64_t number) : number_(number) {}

  constexpr uint64_t number() const { return number_; }
  constexpr Term Next() const { return Term(number_ + 1); }
  friend constexpr auto operator<=>(Term, Term) = default;

 private:
  uint64_t number_ = 0;
};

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
