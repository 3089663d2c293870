// Simulated time and chance. Everything that happens in a run follows from its seed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <random>
#include <utility>
#include <vector>

namespace underway::sim {

using Micros = uint64_t;
inline constexpr Micros kMilli = 1000;
inline constexpr Micros kSecond = 1000 * kMilli;

// The standard distributions differ between libraries, so they are not used.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t Next() { return engine_(); }
  uint64_t Below(uint64_t limit) { return Next() % limit; }
  uint64_t In(uint64_t least, uint64_t most) { return least + Below(most - least + 1); }
  bool Percent(uint64_t chance) { return chance != 0 && Below(100) < chance; }
  template <class T>
  T OneOf(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

class Scheduler {
 public:
  using Action = std::function<void()>;

  Micros now() const { return now_; }
  // Differs between two runs that differ.
  uint64_t digest() const { return digest_; }

  void After(Micros delay, Action action) {
    if (free_slots_.empty()) {
      free_slots_.push_back(actions_.size());
      actions_.emplace_back();
    }
    const size_t slot = free_slots_.back();
    free_slots_.pop_back();
    actions_[slot] = std::move(action);
    heap_.push_back({now_ + delay, ++scheduled_, slot});
    std::ranges::push_heap(heap_, std::greater{});
  }

  void RunFor(Micros duration) {
    const Micros end = now_ + duration;
    while (!heap_.empty() && heap_.front().at <= end) {
      std::ranges::pop_heap(heap_, std::greater{});
      const Event event = heap_.back();
      heap_.pop_back();
      now_ = event.at;
      digest_ = (digest_ ^ event.at ^ (event.order << 32)) * 0x100000001b3;
      const Action action = std::move(actions_[event.slot]);
      free_slots_.push_back(event.slot);
      action();
    }
    now_ = end;
  }

 private:
  struct Event {
    Micros at;
    uint64_t order;
    size_t slot;

    auto operator<=>(const Event&) const = default;
  };

  Micros now_ = 0;
  uint64_t scheduled_ = 0;
  uint64_t digest_ = 0;
  std::vector<Event> heap_;
  std::vector<Action> actions_;
  std::vector<size_t> free_slots_;
};

}  // namespace underway::sim
