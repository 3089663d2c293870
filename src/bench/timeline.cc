#include "bench/timeline.h"

#include <algorithm>

namespace underway::bench {

void Window::Merge(const Window& other) {
  for (const Direction direction : kDirections) {
    latency[direction].Merge(other.latency[direction]);
    session_wait[direction].Merge(other.session_wait[direction]);
    answered[direction] += other.answered[direction];
  }
  generator_delay.Merge(other.generator_delay);
  stolen += other.stolen;
  longest_write_pause = std::max(longest_write_pause, other.longest_write_pause);
  longest_apply_lag = std::max(longest_apply_lag, other.longest_apply_lag);
}

size_t Timeline::TickOf(Deadline time) const { return (std::max(time, start_) - start_) / kTick; }

Window& Timeline::At(size_t tick) {
  if (tick >= ticks_.size()) ticks_.resize(tick + 1);
  return ticks_[tick];
}

void Timeline::Add(std::span<const Sample> samples) {
  const std::lock_guard lock(mutex_);
  const auto micros = [](Clock::duration time) {
    return std::max<int64_t>(time / std::chrono::microseconds(1), 0);
  };
  for (const Sample& sample : samples) {
    Window& tick = At(TickOf(sample.scheduled));
    tick.latency[sample.direction].Add(micros(sample.ended - sample.scheduled));
    tick.session_wait[sample.direction].Add(micros(sample.session_wait));
    tick.generator_delay.Add(micros(sample.generator_delay));
    if (sample.answered) ++At(TickOf(sample.ended)).answered[sample.direction];
  }
}

void Timeline::AddWritePause(Deadline from, Deadline to) {
  const std::lock_guard lock(mutex_);
  for (size_t tick = TickOf(from); tick <= TickOf(to); ++tick) {
    Seconds& longest = At(tick).longest_write_pause;
    longest = std::max<Seconds>(longest, to - from);
  }
}

void Timeline::AddApplyLag(Deadline when, Seconds lag) {
  const std::lock_guard lock(mutex_);
  Seconds& longest = At(TickOf(when)).longest_apply_lag;
  longest = std::max(longest, lag);
}

void Timeline::AddStolen(Deadline when, Seconds stolen) {
  const std::lock_guard lock(mutex_);
  At(TickOf(when)).stolen += stolen;
}

Window Timeline::Between(Deadline from, Deadline to) const {
  Window window;
  if (to <= from) return window;
  const size_t first = TickOf(from);
  const size_t end = TickOf(to - Clock::duration(1)) + 1;
  window.length = (end - first) * kTick;
  const std::lock_guard lock(mutex_);
  for (size_t tick = first; tick < std::min(end, ticks_.size()); ++tick) window.Merge(ticks_[tick]);
  return window;
}

std::vector<uint64_t> Timeline::P99s(Direction direction, Deadline from, Deadline to,
                                     Clock::duration length) const {
  const auto p99 = [&](Deadline begin) {
    return Between(std::max(begin, from), std::min(begin + length, to))
        .latency[direction]
        .Percentile(0.99);
  };
  std::vector<uint64_t> all = {p99(to - length)};
  for (Deadline begin = from; begin + length < to; begin += 5 * kTick) {
    all.push_back(p99(begin));
  }
  std::ranges::sort(all);
  return all;
}

}  // namespace underway::bench
