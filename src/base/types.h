// Names that every layer shares.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <compare>
#include <cstdint>
#include <string>

namespace underway {

using MemberId = std::string;  // The member's "host:port".

// The place of an entry in the log. The first is 1, and 0 stands for none. Positions differ by a
// count of entries, and a count moves one; nothing else mixes with them.
class Position {
 public:
  constexpr Position() = default;
  // Only a constant converts, so that a count or a version is never taken for a position.
  consteval Position(int number) : number_(number) {}  // NOLINT(*-explicit-*)
  constexpr explicit Position(uint64_t number) : number_(number) {}

  constexpr uint64_t number() const { return number_; }
  constexpr Position& operator++() { return *this = *this + 1; }
  constexpr Position operator+(uint64_t entries) const { return Position(number_ + entries); }
  constexpr Position operator-(uint64_t entries) const { return Position(number_ - entries); }
  constexpr uint64_t operator-(Position earlier) const { return number_ - earlier.number_; }
  friend constexpr auto operator<=>(Position, Position) = default;

 private:
  uint64_t number_ = 0;
};

// After every entry.
inline constexpr Position kMaxPosition{UINT64_MAX};

// A term of consensus. The first is 1, and 0 stands for none.
class Term {
 public:
  constexpr Term() = default;
  // Only a constant converts, so that a count or a version is never taken for a term.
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

template <>
struct fmt::formatter<underway::Position> : formatter<uint64_t> {
  auto format(underway::Position position, auto& out) const {
    return formatter<uint64_t>::format(position.number(), out);
  }
};
