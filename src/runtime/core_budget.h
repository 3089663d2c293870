// Divides processor time. Each priority gets what requests and the ones before it leave.
//
// Invariant: no rate falls below its floor, so all work ends. Requests can queue for reasons
// of their own, so that takes away only a part of what they leave. No clock; not thread-safe.
#pragma once

#include <array>
#include <atomic>

#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

// Of background work. Requests, with the log and apply, come before all of it.
enum class Priority {
  kUrgentUpkeep,  // It has fallen behind, and writes will soon wait for it.
  kFlush,         // Jobs may wait for it.
  kJob,
  kUpkeep,
};

inline constexpr std::array kPriorities = {Priority::kUrgentUpkeep, Priority::kFlush,
                                           Priority::kJob, Priority::kUpkeep};

// A trial, for the first seconds of a job. Its bits are read from the file named by UW_TRIAL.
// 1: level 0 hurries upkeep at 30 tables. 2: the sprint lasts. 4: a full memtable hurries only
// flushes. 8: the job shares the idle class with upkeep, and does not wait for what that leaves.
inline std::atomic<int> trial_bits = 0;
inline std::atomic<Deadline> trial_until;
inline std::array<std::atomic<double>, 4> trial_used;
inline std::atomic<double> trial_share;
inline bool Trial(int bit) { return (trial_bits & bit) != 0 && Clock::now() < trial_until.load(); }
void Trace(const char* what);

class CoreBudget {
 public:
  void SetCeiling(const Machine& machine);

  // Accounts for processor time that a thread has used. Returns when it may go on.
  Deadline Charge(Priority priority, Clock::time_point now, Seconds used);
  // The whole process has used this much since the last call.
  void ObserveUse(Seconds used, Seconds elapsed);
  // See QueueTime::pressure.
  void ObserveQueue(double pressure, Seconds elapsed);

  // Then others fill the cores, and it has left the idle class. Whatever it took past its arrears
  // would come from those others, which may be members too.
  void SetRepaying(Priority priority, bool repaying) { of(priority).repaying = repaying; }

  // Upkeep has fallen behind, so its floors are higher.
  void SetHurried(bool hurried) { hurried_ = hurried; }
  // Background work is in the idle class, on cores that are all the member's. There the kernel
  // finds the gaps between requests better than any rate does.
  void SetIdling(bool idling) { idling_ = idling; }

  // In cores.
  double rate(Priority priority) const;
  // What it is sure to get, whatever else wants the cores.
  double floor(Priority priority) const;

 private:
  struct Account {
    TokenBucket bucket{std::chrono::milliseconds(1)};
    Seconds used{};  // Since ObserveUse.
    double use = 0;  // In cores, of late.
    bool repaying = false;
  };
  Account& of(Priority priority) { return accounts_[static_cast<size_t>(priority)]; }
  bool JobSprints() const;
  double use(Priority priority) const { return accounts_[static_cast<size_t>(priority)].use; }

  double cores_ = 1;
  std::array<Account, 4> accounts_;
  double requests_use_ = 0;
  bool hurried_ = false;
  bool idling_ = false;
  Seconds job_time_{};  // For which jobs have lately run.
  double share_ = 1;    // Of what requests leave.
};

}  // namespace underway::runtime
