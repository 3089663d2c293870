#include "runtime/core_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace underway::runtime {
namespace {

// A process that uses up its quota is stopped, requests and all, until the next period.
constexpr double kQuotaShare = 0.9;
// Of what requests use. Upkeep runs in their class, and on cores that never look idle their threads
// wait behind one another.
constexpr double kHeadroom = 0.15;
constexpr Seconds kUseMemory{0.05};

constexpr double kLeastShare = 0.25;
constexpr double kMostPressure = 8;

}  // namespace

CoreBudget::CoreBudget(const Machine& machine)
    : cores_(machine.quota < machine.cores ? kQuotaShare * machine.quota : machine.cores) {}

Deadline CoreBudget::Charge(Priority priority, Clock::time_point now, Seconds used, bool exempt) {
  account(priority).used += used;
  return exempt ? now : account(priority).bucket.Take(now, used.count(), rate(priority));
}

void CoreBudget::ObserveUse(Seconds used, Seconds elapsed) {
  const Seconds upkeep = std::exchange(account(Priority::kUpkeep).used, {});
  const Seconds jobs = std::exchange(account(Priority::kJob).used, {});
  const double weight = std::min(1.0, elapsed / kUseMemory);
  requests_use_ = std::lerp(requests_use_, (used - upkeep - jobs) / elapsed, weight);
  upkeep_use_ = std::lerp(upkeep_use_, upkeep / elapsed, weight);
}

// The share doubles in a second without pressure, and halves in one for each unit past 1.
void CoreBudget::ObserveQueue(double pressure, Seconds elapsed) {
  const double doublings = (1 - std::min(pressure, kMostPressure)) * elapsed.count();
  share_ = std::clamp(share_ * std::exp2(doublings), kLeastShare, 1.0);
}

double CoreBudget::rate(Priority priority) const {
  const double spare = cores_ - std::max(0.0, requests_use_);
  if (priority == Priority::kJob)
    return std::max(share_ * (spare - upkeep_use_), kJobFloor * cores_);
  return std::max(share_ * (spare - kHeadroom * requests_use_), kUpkeepFloor * cores_);
}

}  // namespace underway::runtime
