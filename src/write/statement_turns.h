// Orders the requests that hold the same statement and may run it as a job. Thread-safe.
//
// A client that has lost its connection sends its statement again while the first attempt runs.
// If the repeat ended first, that attempt would go on to change what the client writes next.
//
// Invariant: a request waits only for earlier ones, so no two wait for each other.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

namespace underway::write {

class StatementTurns {
 public:
  // One that was not taken delays no other, and gets its number when it first asks IsBehind.
  struct Turn {
    uint64_t number = 0;
    std::vector<uint64_t> digests;
  };

  struct Holder {
    std::string ns;
    bool deletes = false;
    int64_t started_ms = 0;
  };

  // A request is listed from its arrival, since its digests may have to wait for the pool.
  uint64_t List(Holder holder) {
    const std::lock_guard lock(mutex_);
    holders_.emplace(++last_listed_, std::move(holder));
    return last_listed_;
  }

  void Unlist(uint64_t listed) {
    const std::lock_guard lock(mutex_);
    holders_.erase(listed);
  }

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

  // In their order of arrival.
  std::map<uint64_t, Holder> holders() const {
    const std::lock_guard lock(mutex_);
    return holders_;
  }

  bool empty() const {
    const std::lock_guard lock(mutex_);
    return held_.empty();
  }

  bool IsBehind(Turn& turn, uint64_t digest) const {
    const std::lock_guard lock(mutex_);
    if (turn.number == 0) turn.number = last_ + 1;
    return held_.lower_bound({digest, 0}) != held_.lower_bound({digest, turn.number});
  }

 private:
  mutable std::mutex mutex_;
  uint64_t last_ = 0;
  uint64_t last_listed_ = 0;
  std::map<uint64_t, Holder> holders_;
  std::set<std::pair<uint64_t, uint64_t>> held_;  // A digest, and a turn's number.
};

}  // namespace underway::write
