#include "runtime/core_queue.h"

#include <algorithm>
#include <cmath>

namespace underway::runtime {
namespace {

// A process that uses up its quota is stopped, requests and all, until the next period.
constexpr double kQuotaShare = 0.9;
// Of what requests use. On cores that never look idle, their threads wait behind one another.
constexpr double kHeadroom = 0.15;
// Overdue work goes at this many times its floor. More would come from the other programs that fill
// the cores, which may be members too.
constexpr double kCatchUpPace = 1.5;
constexpr Seconds kMemory{0.05};

}  // namespace

void CoreQueue::SetCeiling(const Machine& machine) {
  has_quota_ = machine.quota < machine.cores;
  cores_ = has_quota_ ? kQuotaShare * machine.quota : machine.cores;
}

// A build of a few seconds must get the cores although level 0 is half full, as it often is after
// a load or another job. So here compactions pass jobs only at a backlog of 0.8.
void CoreQueue::SetBacklogs(Backlogs backlogs) {
  backlogs.compactions = std::pow(backlogs.compactions, 4);
  shares_ = SharesFor(backlogs);
}

void CoreQueue::Observe(Seconds elapsed, double all, const ByPriority<CoreDemand>& demands) {
  const double weight = std::min(1.0, elapsed / kMemory);
  for (const Priority priority : kPriorities) {
    const CoreDemand& demand = demands[priority];
    Account& account = accounts_[priority];
    all -= demand.used;
    account.wanted = std::lerp(account.wanted, demand.wanted, weight);
    // No thread is owed so much that it could not catch up.
    const double due = std::min(floor(priority), demand.wanted / kCatchUpPace);
    const double pace = due > 0 ? demand.used / due : kCatchUpPace;
    account.owed = std::clamp(account.owed + (1 - pace) * elapsed, -kGrace, kGrace);
  }
  requests_ = std::lerp(requests_, std::max(0.0, all), weight);
}

CoreGrant CoreQueue::GrantOf(Priority priority) const {
  const double least = floor(priority);
  if (accounts_[priority].owed > Seconds::zero()) {
    return {.rate = kCatchUpPace * least, .may_idle = false, .overdue = true};
  }
  double left = cores_;
  for (const Priority other : kPriorities) {
    const double lead = shares_[other].weight - shares_[priority].weight;
    if (lead > 0 || (lead == 0 && other < priority)) left -= accounts_[other].wanted;
  }
  if (shares_[priority].weight > shares_[Priority::kJob].weight) {
    return {.rate = std::max(left - requests_, least), .may_idle = false};
  }
  const double rate = std::max(left - (1 + kHeadroom) * requests_, least);
  return {.rate = rate, .idle_rate = has_quota_ ? rate : std::max(left, least)};
}

}  // namespace underway::runtime
