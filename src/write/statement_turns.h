// Orders the requests that hold the same statement and may run it as a job. Thread-safe.
//
// A client that has lost its connection sends its statement again while the first attempt runs.
// If the repeat ended first, that attempt would go on to change what the client writes next.
//
// Invariant: a request waits only for earlier ones, so no two wait for each other.
#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

namespace underway::write {

class StatementTurns {
 public:
  // One that was not taken comes after all others, and delays none.
  struct Turn {
    uint64_t number = UINT64_MAX;
    std::vector<uint64_t> digests;
  };

  Turn Take(std::vector<uint64_t> digests) {
    const std::lock_guard lock(mutex_);
    ++last_;
    for (const uint64_t digest : digests) held_.emplace(digest, last_);
    return {last_, std::move(digests)};
  }

  void End(const Turn& turn) {
    if (turn.digests.empty()) return;
    const std::lock_guard lock(mutex_);
    for (const uint64_t digest : turn.digests) held_.erase({digest, turn.number});
  }

  bool empty() const {
    const std::lock_guard lock(mutex_);
    return held_.empty();
  }

  bool IsBehind(const Turn& turn, uint64_t digest) const {
    const std::lock_guard lock(mutex_);
    return held_.lower_bound({digest, 0}) != held_.lower_bound({digest, turn.number});
  }

 private:
  mutable std::mutex mutex_;
  uint64_t last_ = 0;
  std::set<std::pair<uint64_t, uint64_t>> held_;  // A digest, and a turn's number.
};

}  // namespace underway::write
