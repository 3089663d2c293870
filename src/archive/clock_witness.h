// Compares the set's clock with the archiver's steady clock, to see what the log cannot show: that
// clocks were put back during an outage, or that a step of the clock was a freeze. No I/O.
//
// The archiver's wall clock plays no part, so it may be wrong.
#pragma once

#include "archive/source.h"

namespace underway::archive {

class ClockWitness {
 public:
  // Give it every batch, also an empty one. Save what it returns before the batch's entries.
  std::vector<Doubt> Watch(const Batch& batch);

 private:
  struct Step {
    int64_t from_ms = 0;
    int64_t to_ms = 0;
    bool may_be_outage = false;
  };

  // Nothing for an entry without an exact time.
  std::optional<Step> StepTo(const raft::Entry& entry);

  Position last_;
  Term term_ = 0;
  bool interrupted_ = true;  // Since the last exact time.
  int64_t stamp_ms_ = 0;
  int64_t clock_ms_ = 0;
  // The set's clock has been at least this far ahead of the steady one.
  std::optional<int64_t> offset_ms_;
  // It has since gone back by this much, at a place that the log may not have come to yet.
  int64_t fell_ms_ = 0;
  int64_t fell_from_offset_ms_ = 0;
  int64_t fell_to_ms_ = 0;
};

}  // namespace underway::archive
