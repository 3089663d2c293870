#include "job/shifts.h"

#include <algorithm>
#include <bit>
#include <thread>
#include <utility>

#include "base/check.h"

namespace underway::job {
namespace {

using Seconds = std::chrono::duration<double>;
constexpr Seconds kShortestSleep{0.0005};
constexpr Seconds kLongestSleep{0.005};  // A sleeper notices a change this soon.
constexpr Seconds kLongestRest{3};       // Checkpoints wait for it.
constexpr Seconds kLongestDiskSleep{0.05};
// Passing the disk's limit stalls requests and gains little, so an overdue round keeps it longer.
constexpr std::chrono::seconds kDiskGrace{2};

constexpr Seconds kStall{0.003};         // A disk with time to spare moves a burst sooner.
constexpr double kLeastDiskShare = 0.1;  // Stalls are paid for as at this share, or a higher.
constexpr double kBurstBytesPerCore = 2 << 20;

}  // namespace

Shifts::Shifts(const Pacer& pacer, const Throttle& throttle, size_t workers, Deadline overdue,
               bool urgent)
    : pacer_(pacer),
      throttle_(throttle),
      overdue_(overdue),
      urgent_(urgent),
      present_((uint64_t{1} << workers) - 1) {
  CHECK(workers <= kMostWorkers);
  ++pacer_.usage().rounds;
}

Shifts::~Shifts() { --pacer_.usage().rounds; }

Shifts::Worker::Worker(Shifts& shifts, size_t number) : shifts_(shifts), bit_(1U << number) {}

Shifts::Worker::~Worker() { shifts_.present_ &= ~bit_; }

Shifts::Worker& Shifts::Worker::Current() {
  auto* current = dynamic_cast<Worker*>(Pace::Current());
  CHECK(current != nullptr);
  return *current;
}

size_t Shifts::Worker::BurstBytes() const {
  return std::clamp(static_cast<size_t>(Share() * kBurstBytesPerCore), kLeastBurstBytes,
                    kMostBurstBytes);
}

void Shifts::Worker::Transferred(Clock::duration wait) {
  if (wait < kStall) return;
  shifts_.pacer_.usage().stalled_nanos += wait / std::chrono::nanoseconds(1);
  owed_seconds_ -= Seconds(wait).count() * std::max(0.0, 1 - Share() / kLeastDiskShare);
}

void Shifts::Worker::SleepUntil(Deadline until) {
  const Clock::time_point began = Clock::now();
  Clock::time_point now = began;
  for (; now < until && now - kDiskGrace < shifts_.overdue_ && !shifts_.throttle_.interrupted();
       now = Clock::now()) {
    std::this_thread::sleep_for(std::min<Seconds>(kLongestDiskSleep, until - now));
  }
  since_ += now - began;
}

double Shifts::Worker::Share() const {
  const Pacer& pacer = shifts_.pacer_;
  const int ahead = std::popcount(shifts_.present_ & (bit_ - 1));
  return std::clamp(pacer.allowance() / pacer.usage().rounds - ahead, 0.0, 1.0);
}

void Shifts::Worker::Rest() {
  Clock::time_point now = Clock::now();
  shifts_.pacer_.usage().worked_nanos += (now - since_) / std::chrono::nanoseconds(1);
  double share = Share();
  owed_seconds_ += Seconds(now - since_).count() * (1 - share);
  owed_seconds_ =
      std::min(owed_seconds_, std::max(share, Pacer::kLowestFloor) * kLongestRest.count());
  while (share < 1 && now < shifts_.overdue_ && owed_seconds_ >= share * kShortestSleep.count() &&
         !shifts_.throttle_.interrupted()) {
    shifts_.pacer_.usage().held_back = true;
    std::this_thread::sleep_for(
        share == 0 ? kLongestSleep : std::min(kLongestSleep, Seconds(owed_seconds_ / share)));
    const Clock::time_point slept_from = std::exchange(now, Clock::now());
    owed_seconds_ = std::max(0.0, owed_seconds_ - Seconds(now - slept_from).count() * share);
    share = Share();
  }
  if (share == 1) owed_seconds_ = 0;
  since_ = now;
}

}  // namespace underway::job
