#include "apply/pins.h"

#include "base/pool.h"

namespace underway::apply {

Pins::Pins() : expirer_([this](const std::stop_token& stop) { Expire(stop); }) {}

void Pins::Add(std::shared_ptr<const store::Snapshot> snapshot) {
  const std::lock_guard lock(mutex_);
  pins_.push_back({std::move(snapshot), Clock::now() + kLifetime});
  if (pins_.size() > kMaxPins) pins_.pop_front();
  added_.notify_all();
}

std::shared_ptr<const store::Snapshot> Pins::Find(Position position) const {
  const std::lock_guard lock(mutex_);
  for (const Pin& pin : pins_) {
    if (pin.snapshot->position() == position) return pin.snapshot;
  }
  return nullptr;
}

void Pins::Expire(const std::stop_token& stop) {
  NameThread("pins");
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [&] { return !pins_.empty(); }) && !stop.stop_requested()) {
    added_.wait_until(lock, stop, Deadline(pins_.front().expiry), [] { return false; });
    std::erase_if(pins_, [](const Pin& pin) { return pin.expiry <= Clock::now(); });
  }
}

}  // namespace underway::apply
