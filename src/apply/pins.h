// Snapshots kept for a while at Pin entries, so that all members can be read at one position.
// Thread-safe. A pin holds back compaction and freeing, hence the limits; a reader that has taken
// one keeps it for as long as it needs.
#pragma once

#include <array>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "effect/entry.h"
#include "store/snapshot.h"

namespace underway::apply {

class Pins {
 public:
  // Past the most, the oldest goes.
  static constexpr size_t kMaxPins = 4096;
  static constexpr auto kLifetime = std::chrono::seconds(60);
  static constexpr size_t kMaxSessionPins = 16'384;
  static constexpr auto kSessionLifetime = std::chrono::seconds(310);

  void Add(const effect::Pin& pin, std::shared_ptr<const store::Snapshot> snapshot);
  void Clear();
  // Drops those that match, unless they were added or found within `idle`. Returns their number.
  size_t DropIdle(Clock::duration idle, const std::function<bool(const store::Snapshot&)>& match);
  std::shared_ptr<const store::Snapshot> Find(Position position) const;
  // The newest for sessions, if it is at or after `position` and has five minutes left.
  std::shared_ptr<const store::Snapshot> FindSince(Position position) const;

 private:
  struct Pin {
    Position position() const { return snapshot->position(); }
    const std::shared_ptr<const store::Snapshot>& Use() const {
      used = Clock::now();
      return snapshot;
    }

    std::shared_ptr<const store::Snapshot> snapshot;
    Deadline expiry;
    mutable Clock::time_point used = Clock::now();
  };

  void Expire(const std::stop_token& stop);
  Deadline NextExpiry() const;

  mutable std::mutex mutex_;
  std::condition_variable_any added_;
  std::array<std::deque<Pin>, 2> pins_;  // By effect::Pin::for_sessions, in order of position.
  std::jthread expirer_;
};

}  // namespace underway::apply
