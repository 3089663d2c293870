// Orders the requests that hold the same statement and may run it as a job. Thread-safe.
//
// A client that has lost its connection sends its statement again while the first attempt runs.
// If the repeat ended first, that attempt would go on to change what the client writes next.
//
// Invariant: a request waits only for earlier ones, so no two wait for each other.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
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
    bool merges = false;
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
    for (const uint64_t digest : digests) held_[{digest, last_}] = 0;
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

  // A digest goes by the collection's name, but a job stays with its collection through a rename.
  // So while a statement runs as one, it delays nothing on another. 0 undoes that.
  void Bind(const Turn& turn, uint64_t digest, uint64_t collection) {
    const std::lock_guard lock(mutex_);
    held_.at({digest, turn.number}) = collection;
  }

  bool IsBehind(Turn& turn, uint64_t digest, uint64_t collection) const {
    const std::lock_guard lock(mutex_);
    if (turn.number == 0) turn.number = last_ + 1;
    return std::any_of(
        held_.lower_bound({digest, 0}), held_.lower_bound({digest, turn.number}),
        [&](const auto& held) { return held.second == 0 || held.second == collection; });
  }

 private:
  mutable std::mutex mutex_;
  uint64_t last_ = 0;
  uint64_t last_listed_ = 0;
  std::map<uint64_t, Holder> holders_;
  // From a digest and a turn's number to the collection that it is bound to.
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> held_;
};

}  // namespace underway::write
