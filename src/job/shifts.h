// Holds the workers of one round to their part of the pacer's allowance.
//
// Invariant: the lowest-numbered worker that has not left always has a share above zero, so the
// round ends. An allowance of 2.5 runs two workers, half of a third, and leaves the rest asleep.
#pragma once

#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/courtesy.h"
#include "base/types.h"
#include "job/pacer.h"
#include "job/throttle.h"

namespace underway::job {

class Shifts {
 public:
  static constexpr size_t kMostWorkers = 32;

  // From `overdue` on nobody rests: a checkpoint waits for what they hold, and a crash would lose
  // it.
  Shifts(const Pacer& pacer, const Throttle& throttle, size_t workers,
         Deadline overdue = kNoDeadline, bool urgent = false);
  ~Shifts();
  Shifts(const Shifts&) = delete;
  Shifts& operator=(const Shifts&) = delete;

  // Makes the calling thread the worker of that number, while it lasts.
  class Worker final : public Pace {
   public:
    Worker(Shifts& shifts, size_t number);
    ~Worker();

    // The calling thread's.
    static Worker& Current();

    bool urgent() const override { return shifts_.urgent_; }
    // Sleeps until the allowance has paid for the time since the last call, disk waits included.
    void Rest() override;
    size_t BurstBytes() const override;
    void Transferred(Clock::duration wait) override;
    void SleepUntil(Deadline until) override;
    int number() const { return std::countr_zero(bit_); }
    // The time since the last call was not work.
    void Resume() { since_ = Clock::now(); }

   private:
    double Share() const;

    Shifts& shifts_;
    const uint32_t bit_;
    Clock::time_point since_ = Clock::now();
    double owed_seconds_ = 0;
  };

 private:
  const Pacer& pacer_;
  const Throttle& throttle_;
  const Deadline overdue_;
  const bool urgent_;
  std::atomic<uint32_t> present_;  // A bit for each worker that has not left.
};

}  // namespace underway::job
