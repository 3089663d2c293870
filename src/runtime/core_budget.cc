#include "runtime/core_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/arrears.h"

namespace underway::runtime {
namespace {

// A process that uses up its quota is stopped, requests and all, until the next period.
constexpr double kQuotaShare = 0.9;
// Of what requests use. Upkeep runs in their class, and on cores that never look idle their threads
// wait behind one another.
constexpr double kHeadroom = 0.15;
// A flush at full speed also fills the disk's queue, and a barrier starts one on every member.
constexpr double kFlushHeadroom = 1;
// A job in the idle class uses only what upkeep leaves, so upkeep makes room for it to use more.
constexpr double kJobLead = 2;
// Times what is spare, so that work in the idle class does not sleep through a gap.
constexpr double kIdlingLead = 2;
// Of all cores.
constexpr double kUrgentFloor = 1.0 / 3;
constexpr double kFlushFloor = 1.0 / 8;
constexpr double kHurriedFlushFloor = 1.0 / 6;
constexpr double kHurriedUpkeepFloor = 1.0 / 8;
constexpr double kJobFloor = 1.0 / 16;
constexpr double kUpkeepFloor = 1.0 / 16;
// For this long a job comes before upkeep that is not urgent. Most builds have ended by then, and a
// memtable takes longer to fill. Jobs must rest for longer than that to earn that again.
constexpr Seconds kSprint{2};
constexpr double kRestPerSprint = 1.5;
constexpr double kFloorInSprint = 1.0 / 64;
constexpr Seconds kUseMemory{0.05};

constexpr double kLeastShare = 0.25;
constexpr double kMostPressure = 8;

// Then it probably waits for a flush, or has just put one off. That flush gets its share.
bool JobPauses(Seconds lately_run, double use) {
  return lately_run > Seconds::zero() && use <= kFloorInSprint;
}

}  // namespace

void CoreBudget::SetCeiling(const Machine& machine) {
  cores_ = machine.quota < machine.cores ? kQuotaShare * machine.quota : machine.cores;
}

Deadline CoreBudget::Charge(Rank rank, Clock::time_point now, Seconds used) {
  Account& account = accounts_[static_cast<size_t>(rank)];
  account.used += used;
  return account.bucket.Take(now, used.count(), rate(rank));
}

void CoreBudget::ObserveUse(Seconds used, Seconds elapsed) {
  const double weight = std::min(1.0, elapsed / kUseMemory);
  const bool job_ran = of(Rank::kJob).used > kFloorInSprint * elapsed;
  for (Account& account : accounts_) {
    used -= account.used;
    account.use = std::lerp(account.use, std::exchange(account.used, {}) / elapsed, weight);
  }
  requests_use_ = std::lerp(requests_use_, std::max(0.0, used / elapsed), weight);
  job_time_ = std::clamp(job_time_ + (job_ran ? elapsed : -elapsed / kRestPerSprint),
                         Seconds::zero(), 2 * kSprint);
}

// The share doubles in a second without pressure, and halves in one for each unit past 1.
void CoreBudget::ObserveQueue(double pressure, Seconds elapsed) {
  const double doublings = (1 - std::min(pressure, kMostPressure)) * elapsed.count();
  share_ = std::clamp(share_ * std::exp2(doublings), kLeastShare, 1.0);
}

bool CoreBudget::JobMaySprint() const { return head_start_ || job_time_ < kSprint; }

bool CoreBudget::JobSprints() const { return JobMaySprint() && use(Rank::kJob) > kFloorInSprint; }

double CoreBudget::floor(Rank rank) const {
  if (rank == Rank::kUrgentUpkeep) return kUrgentFloor * cores_;
  if (rank == Rank::kJob) return kJobFloor * cores_;
  if (accounts_[static_cast<size_t>(rank)].hurried)
    return (rank == Rank::kFlush ? kHurriedFlushFloor : kHurriedUpkeepFloor) * cores_;
  if (rank == Rank::kFlush && JobPauses(job_time_, use(Rank::kJob))) {
    return (kUpkeepFloor + kJobFloor) * cores_;
  }
  return (JobSprints() ? kFloorInSprint : kUpkeepFloor) * cores_;
}

double CoreBudget::rate(Rank rank) const {
  const double least = floor(rank);
  const double spare = cores_ - requests_use_;
  const double headroom = kHeadroom * requests_use_;
  if (rank == Rank::kUrgentUpkeep) return std::max(spare - headroom, least);
  if (accounts_[static_cast<size_t>(rank)].repaying) return Arrears::kRepayingPace * least;
  const double jobs_want = kJobLead * use(Rank::kJob);
  if (rank == Rank::kFlush) {
    const double room =
        JobPauses(job_time_, use(Rank::kJob)) ? headroom : kFlushHeadroom * requests_use_;
    const double usual =
        std::max(idling_ ? kIdlingLead * spare : spare - room, kFlushFloor * cores_);
    return JobSprints() ? std::max(std::min(usual, spare - jobs_want), least) : usual;
  }
  const double left = spare - use(Rank::kUrgentUpkeep) - use(Rank::kFlush);
  if (rank == Rank::kJob) {
    // A flush makes room only once the job runs, so at first the job must not wait for that.
    const double room = idling_ && JobMaySprint() ? left + use(Rank::kFlush) : left;
    return std::max((idling_ ? kIdlingLead : 1) * share_ * room, least);
  }
  return std::max(share_ * (left - headroom) - jobs_want, least);
}

}  // namespace underway::runtime
