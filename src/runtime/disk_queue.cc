#include "runtime/disk_queue.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace underway::runtime {
namespace {

// The parts of a cap that stay free. Operations also come in bursts that nobody counts.
constexpr DiskUse kStatedMargin{.bytes = 0.05, .operations = 0.25};
constexpr DiskUse kFoundMargin{.bytes = 0.12, .operations = 0.17};
// Of a cap, however much requests take.
constexpr DiskUse kLeastSpare{.bytes = 0.1, .operations = 0.25};
constexpr Seconds kForegroundMemory{0.5};

// A transfer stalls if it waits for longer than this for each operation, and its own time.
constexpr Seconds kPromptWait{0.003};
constexpr double kFastDiskBytes = 128 << 20;  // In a second. No disk is expected to be faster.

constexpr double kVerySlow = 20 << 20;
constexpr double kManyOperations = 2000;  // In a second. So many transfers keep up with any job.
constexpr size_t kSmallTransferBytes = 32 << 10;

}  // namespace

void DiskQueue::SetShares(Clock::time_point now, const ByPriority<Share>& shares) {
  shares_ = shares;
  queue_.SetShares(now, shares);
}

Seconds DiskQueue::Cost(DiskUse use, double floor, double pace) const {
  const auto under = [&](double DiskUse::* unit, double cap, double margin) {
    const double least = std::max(kLeastSpare.*unit, floor) * cap;
    return use.*unit / std::max(cap - margin - foreground_.*unit, least);
  };
  const auto stated = [&](double DiskUse::* unit, double cap) {
    return cap == kUnlimited ? 0 : under(unit, cap, kStatedMargin.*unit * cap);
  };
  double cost = std::max(stated(&DiskUse::bytes, ceiling_.bytes),
                         stated(&DiskUse::operations, ceiling_.operations));
  if (const auto* cap = finder_.cap(); cap != nullptr && ceiling_.bytes == kUnlimited) {
    const auto unit = cap->unit;
    const double margin = kFoundMargin.*unit * std::min(cap->all.*unit, 2 * cap->background.*unit);
    cost = std::max(cost, under(unit, cap->all.*unit, margin) / pace);
  }
  return Seconds(cost);
}

DiskQueue::Place DiskQueue::Charge(Clock::time_point now, Priority priority, DiskUse use,
                                   Clock::duration waited, double own_limit) {
  charged_bytes_ += use.bytes;
  if (use.operations == 0) return {{priority}};
  const Seconds cost = Cost(use, shares_[priority].floor, finder_.pace());
  const Seconds prompt = std::max(use.operations, 1.0) * kPromptWait +
                         std::max(cost, Seconds(use.bytes / kFastDiskBytes));
  // A stated cap on bytes needs no search, which could only mistake its stalls for another cap.
  if (ceiling_.bytes == kUnlimited) {
    finder_.OnTransfer(now, use, waited > prompt ? waited : Clock::duration::zero());
  }
  if (!shared_) return {{priority}};
  const Seconds own_cost(use.bytes / own_limit);
  return {queue_.Charge(now, priority, std::max(cost, own_cost)), own_cost > cost};
}

void DiskQueue::Observe(Seconds elapsed, DiskUse foreground, double capped_bytes, bool shared) {
  const double charged = std::exchange(charged_bytes_, 0);
  if (ceiling_.bytes != kUnlimited) {
    // The total jumps when the cap is set.
    foreground.bytes =
        std::clamp(capped_bytes, 0.0, 2 * ceiling_.bytes * elapsed.count()) - charged;
  }
  // Bytes are counted a little before they are charged, so one reading can be negative.
  const double weight = std::min(1.0, elapsed / kForegroundMemory);
  for (const auto unit : {&DiskUse::bytes, &DiskUse::operations}) {
    foreground_.*unit =
        std::max(0.0, std::lerp(foreground_.*unit, foreground.*unit / elapsed.count(), weight));
  }
  // Requests cannot show more than they are left. So while the disk stays full, they are taken to
  // want half of the rest.
  const bool full = capped_bytes > (1 - kStatedMargin.bytes / 2) * ceiling_.bytes * elapsed.count();
  full_for_ = full && shared ? full_for_ + elapsed : Seconds::zero();
  if (full_for_ > kForegroundMemory) {
    foreground_.bytes = std::midpoint(foreground_.bytes, ceiling_.bytes);
    full_for_ = {};
  }
  const bool had_cap = finder_.cap() != nullptr;
  finder_.Observe(elapsed, foreground_);
  if (!shared || (had_cap && finder_.cap() == nullptr)) queue_.Forgive();
  shared_ = shared;
}

double DiskQueue::rate() const {
  const auto bytes = static_cast<double>(transfer_bytes());
  const Seconds time = Cost({bytes, 1});
  return shared_ && time > Seconds::zero() ? bytes / time.count() : kUnlimited;
}

size_t DiskQueue::transfer_bytes() const {
  double bytes = ceiling_.bytes;
  if (const auto* cap = finder_.cap(); cap != nullptr && bytes == kUnlimited) {
    // Small transfers slow the work down, and so would confirm a false cap.
    if (cap->unit != &DiskUse::bytes || finder_.doubtful()) return kTransferBytes;
    bytes = cap->all.bytes;
  }
  if (bytes == kUnlimited && ceiling_.operations < kManyOperations) return 2 * kTransferBytes;
  const bool small = bytes < kVerySlow && bytes <= ceiling_.operations * kSmallTransferBytes;
  return small ? kSmallTransferBytes : kTransferBytes;
}

bool DiskQueue::operations_are_scarce() const {
  return Cost({0, 1}) > Cost({kSmallTransferBytes, 0});
}

}  // namespace underway::runtime
