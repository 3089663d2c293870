#include "apply/pins.h"

#include <algorithm>
#include <functional>

#include "base/pool.h"

namespace underway::apply {

void Pins::Add(const effect::Pin& pin, std::shared_ptr<const store::Snapshot> snapshot) {
  const std::lock_guard lock(mutex_);
  // After a forced change, the same positions can come again.
  for (std::deque<Pin>& pins : pins_) {
    while (!pins.empty() && pins.back().position() >= snapshot->position()) pins.pop_back();
  }
  std::deque<Pin>& pins = pins_[pin.for_sessions ? 1 : 0];
  pins.push_back(
      {std::move(snapshot), Clock::now() + (pin.for_sessions ? kSessionLifetime : kLifetime)});
  if (pins.size() > (pin.for_sessions ? kMaxSessionPins : kMaxPins)) pins.pop_front();
  if (!expirer_.joinable()) expirer_ = std::jthread(std::bind_front(&Pins::Expire, this));
  added_.notify_all();
}

void Pins::Clear() {
  const std::lock_guard lock(mutex_);
  for (std::deque<Pin>& pins : pins_) pins.clear();
}

size_t Pins::DropIdle(Clock::duration idle,
                      const std::function<bool(const store::Snapshot&)>& match) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point since = Clock::now() - idle;
  size_t dropped = 0;
  for (std::deque<Pin>& pins : pins_) {
    dropped += std::erase_if(
        pins, [&](const Pin& pin) { return pin.used <= since && match(*pin.snapshot); });
  }
  return dropped;
}

std::shared_ptr<const store::Snapshot> Pins::Find(Position position) const {
  const std::lock_guard lock(mutex_);
  for (const std::deque<Pin>& pins : pins_) {
    const auto pin = std::ranges::lower_bound(pins, position, {}, &Pin::position);
    if (pin != pins.end() && pin->position() == position) return pin->Use();
  }
  return nullptr;
}

std::shared_ptr<const store::Snapshot> Pins::FindSince(Position position) const {
  const std::lock_guard lock(mutex_);
  const std::deque<Pin>& pins = pins_[1];
  const bool serves = !pins.empty() && pins.back().position() >= position &&
                      pins.back().expiry > Clock::now() + std::chrono::minutes(5);
  return serves ? pins.back().Use() : nullptr;
}

Deadline Pins::NextExpiry() const {
  Deadline next = kNoDeadline;
  for (const std::deque<Pin>& pins : pins_) {
    if (!pins.empty()) next = std::min(next, pins.front().expiry);
  }
  return next;
}

void Pins::Expire(const std::stop_token& stop) {
  NameThread("pins");
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [&] { return NextExpiry() != kNoDeadline; }) &&
         !stop.stop_requested()) {
    const Deadline next = NextExpiry();
    added_.wait_until(lock, stop, next, [&] { return NextExpiry() < next; });
    for (std::deque<Pin>& pins : pins_) {
      while (!pins.empty() && pins.front().expiry <= Clock::now()) pins.pop_front();
    }
  }
}

}  // namespace underway::apply
