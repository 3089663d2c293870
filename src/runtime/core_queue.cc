#include "runtime/core_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/arrears.h"

namespace underway::runtime {
namespace {

// A process that uses up its quota is stopped, requests and all, until the next period.
constexpr double kQuotaShare = 0.9;
// Of what requests use. Only jobs are always in the idle class, and on cores that never look idle
// the threads of requests wait behind one another.
constexpr double kHeadroom = 0.15;
constexpr double kLead = 2;
// Times its part, so that work in the idle class does not sleep through a gap.
constexpr double kIdlingLead = 2;
constexpr Seconds kUseMemory{0.05};

constexpr double kLeastTolerated = 0.25;
constexpr double kMostPressure = 8;

}  // namespace

void CoreQueue::SetCeiling(const Machine& machine) {
  cores_ = machine.quota < machine.cores ? kQuotaShare * machine.quota : machine.cores;
}

Deadline CoreQueue::Charge(Priority priority, Clock::time_point now, Seconds used) {
  Account& account = accounts_[priority];
  account.used += used;
  return account.bucket.Take(now, used.count(), rate(priority));
}

void CoreQueue::ObserveUse(Seconds used, Seconds elapsed) {
  const double weight = std::min(1.0, elapsed / kUseMemory);
  for (Account& account : accounts_.each) {
    used -= account.used;
    account.use = std::lerp(account.use, std::exchange(account.used, {}) / elapsed, weight);
  }
  requests_use_ = std::lerp(requests_use_, std::max(0.0, used / elapsed), weight);
}

// It doubles in a second without pressure, and halves in one for each unit past 1.
void CoreQueue::ObserveQueue(double pressure, Seconds elapsed) {
  const double doublings = (1 - std::min(pressure, kMostPressure)) * elapsed.count();
  tolerated_ = std::clamp(tolerated_ * std::exp2(doublings), kLeastTolerated, 1.0);
}

// Each other priority takes the lesser of what it wants and its weight's part. Supposing that any
// subset of them is content never gives too much, and the right subset gives the most.
double CoreQueue::FairPart(Priority priority, double spare) const {
  const double weight = shares_[priority].weight;
  double best = 0;
  for (unsigned content = 0; content < 1U << kPriorities.size(); ++content) {
    double left = spare;
    double weights = weight;
    for (const Priority other : kPriorities) {
      if (other == priority) continue;
      if ((content >> static_cast<unsigned>(other) & 1) != 0) {
        left -= (shares_[other].weight > weight ? kLead : 1) * accounts_[other].use;
      } else {
        weights += shares_[other].weight;
      }
    }
    best = std::max(best, left * weight / weights);
  }
  return best;
}

double CoreQueue::rate(Priority priority) const {
  if (accounts_[priority].repaying) return Arrears::kRepayingPace * floor(priority);
  const bool idles = priority == Priority::kJob || (idling_ && priority == Priority::kFlush);
  double part = FairPart(priority, cores_ - (idles ? 1 : 1 + kHeadroom) * requests_use_);
  if (idles && idling_) part *= kIdlingLead;
  if (!is_pressing(priority)) part *= tolerated_;
  return std::max(part, floor(priority));
}

}  // namespace underway::runtime
