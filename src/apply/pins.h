// Snapshots kept for a while at Pin entries, so that members can be compared at one position.
// Thread-safe. A pin holds back compaction and freeing, hence the limits; a reader that has taken
// one keeps it for as long as it needs.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "store/snapshot.h"

namespace underway::apply {

class Pins {
 public:
  static constexpr size_t kMaxPins = 16;  // Past it, the oldest goes.
  static constexpr auto kLifetime = std::chrono::seconds(60);

  Pins();

  void Add(std::shared_ptr<const store::Snapshot> snapshot);
  std::shared_ptr<const store::Snapshot> Find(Position position) const;

 private:
  struct Pin {
    std::shared_ptr<const store::Snapshot> snapshot;
    Deadline expiry;
  };

  void Expire(const std::stop_token& stop);

  mutable std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Pin> pins_;
  std::jthread expirer_;
};

}  // namespace underway::apply
