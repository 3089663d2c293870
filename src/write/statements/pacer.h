// Keeps a large request from filling the log ahead of small ones.
//
// Whatever is logged must be sent, synced and applied before anything after it. So while small
// requests are about, a large one logs short entries and keeps only a few in flight.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <optional>

#include "base/types.h"

namespace underway::write {

// What an entry costs the members, in bytes: each document also takes keys and index entries.
inline size_t Weight(size_t bytes, size_t documents) { return bytes + 512 * documents; }

// The most documents that a statement with this limit changes at once, as a job or not.
inline size_t DocumentsAtOnce(int64_t docs_per_second) {
  constexpr int64_t kBatchesPerSecond = 20;
  return docs_per_second == 0 ? SIZE_MAX : std::max<size_t>(docs_per_second / kBatchesPerSecond, 1);
}

// Whether this member has lately answered a small request. Thread-safe.
class SmallRequests {
 public:
  void Note(Clock::time_point now);
  bool Recent() const;

 private:
  std::atomic<Clock::time_point> last_seen_{};
};

// Of one request.
class Pacer {
 public:
  // The weight of an entry, beside small requests and alone.
  static constexpr size_t kShortEntry = 64 << 10;
  static constexpr size_t kLongEntry = 512 << 10;

  explicit Pacer(const SmallRequests& small_requests) : small_requests_(small_requests) {}

  size_t EntryWeight() const { return Yields() ? kShortEntry : kLongEntry; }
  // From now on it goes as if alone, since others wait for it to end.
  void Hurry() { hurried_ = true; }
  void Logged(Position position, size_t weight);
  // The position to await before logging more, if any. It moves faster for each of `shares`.
  std::optional<Position> Blocker(Position applied, size_t shares = 1);

 private:
  struct InFlight {
    Position position;
    size_t weight;
    Clock::time_point logged;
  };

  bool Yields() const { return !hurried_ && small_requests_.Recent(); }
  size_t Window() const;

  const SmallRequests& small_requests_;
  bool hurried_ = false;
  std::deque<InFlight> unapplied_;
  size_t in_flight_ = 0;
  std::optional<Clock::duration> quickest_;  // From logging an entry to seeing it applied.
};

}  // namespace underway::write
