// What the traffic experienced, in ticks of 100 ms. Thread-safe.
//
// A latency belongs to the tick for which its operation was scheduled, so a stall is charged to
// the time that caused it. Throughput counts an operation when it ends.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "base/types.h"
#include "bench/histogram.h"

namespace underway::bench {

using Seconds = std::chrono::duration<double>;

enum Direction : uint8_t { kRead, kWrite };
inline constexpr std::array kDirections = {kRead, kWrite};

struct Sample {
  Direction direction;
  bool answered;  // If not, it was given up at `ended`, and its latency is a lower bound.
  Deadline scheduled;
  Deadline ended;
  // The parts of its latency before it was begun: no session was free, or the generator was late.
  Clock::duration session_wait{};
  Clock::duration generator_delay{};
};

struct Window {
  void Merge(const Window& other);

  Seconds length{};
  std::array<Histogram, 2> latency;  // By Direction.
  std::array<Histogram, 2> session_wait;
  Histogram generator_delay;
  std::array<uint64_t, 2> answered{};
  Seconds stolen{};               // From all cores of the generator's machine, by its hypervisor.
  Seconds longest_write_pause{};  // Of those that overlap the window.
  Seconds longest_apply_lag{};
};

class Timeline {
 public:
  static constexpr std::chrono::milliseconds kTick{100};

  explicit Timeline(Deadline start) : start_(start) {}

  void Add(std::span<const Sample> samples);
  // No write was acknowledged between the two times.
  void AddWritePause(Deadline from, Deadline to);
  void AddApplyLag(Deadline when, Seconds lag);
  void AddStolen(Deadline when, Seconds stolen);

  // The whole ticks that overlap [from, to).
  Window Between(Deadline from, Deadline to) const;
  // The p99s, in microseconds and in rising order, of the windows of this length that begin every
  // half second. If [from, to) is shorter, only its own.
  std::vector<uint64_t> P99s(Direction direction, Deadline from, Deadline to,
                             Clock::duration length) const;

  Deadline start() const { return start_; }

 private:
  size_t TickOf(Deadline time) const;
  Window& At(size_t tick);

  const Deadline start_;
  mutable std::mutex mutex_;
  std::deque<Window> ticks_;
};

}  // namespace underway::bench
