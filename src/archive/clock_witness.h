// Compares the set's clock with the archiver's steady clock, to see what the log cannot show: that
// clocks were put back during an outage, or that a step of the clock was a freeze. No I/O.
//
// The archiver's wall clock may be wrong, so it raises no doubt. It can only keep or widen one.
#pragma once

#include <utility>

#include "archive/source.h"

namespace underway::archive {

class ClockWitness {
 public:
  // Give it every batch, also an empty one. Save what it returns before the batch's entries.
  std::vector<Doubt> Watch(const Batch& batch);
  // The doubts whose fall was only a late read.
  std::vector<Doubt> TakeRefuted() { return std::exchange(refuted_, {}); }

 private:
  struct Step {
    int64_t from_ms = 0;
    int64_t to_ms = 0;
    bool may_be_outage = false;
  };

  struct Outage {
    Step step;
    int64_t read_ms = 0;  // By the steady clock.
  };

  // The set's clock has gone back, at a place that the log may not have come to yet.
  struct Fall {
    int64_t ms = 0;
    int64_t from_offset_ms = 0;
    int64_t to_ms = 0;
    bool was_correction = false;  // It ended at the time of the archiver's wall clock.
    bool is_logged = false;       // The log has had an outage, a setback or a leap since.
  };

  struct Provisional {
    std::vector<Doubt> doubts;
    Step outage;
    int64_t undone_offset_ms = 0;
    // By the steady clock.
    int64_t refutable_until_ms = 0;
    int64_t until_ms = 0;
  };

  void Measure(const Batch& batch, int64_t set_ms);
  // Once a fall is undone, it refutes its doubts or adds the times until then.
  void Settle(int64_t steady_ms, std::vector<Doubt>& doubts);
  // Whether the log has come past the fall, so that no later outage is to blame for it.
  bool HasPassedFall(const Batch& batch, int64_t set_ms) const;
  // Nothing for an entry without an exact time.
  std::optional<Step> StepTo(const raft::Entry& entry);

  Position last_;
  Term term_ = 0;
  bool interrupted_ = true;  // Since the last exact time.
  // The stamps have stood still since an outage, and tell no setback, as those of release 0.6.0.
  bool stands_ = false;
  int64_t stamp_ms_ = 0;
  int64_t clock_ms_ = 0;
  // The set's clock has been at least this far ahead of the steady one.
  std::optional<int64_t> offset_ms_;
  Fall fall_;
  // Read lately, with no fall known. A member that has just woken may still tell the time that its
  // clock would have without one.
  std::vector<Outage> unjudged_;
  Step leap_;  // The last step that is longer than an idle set's.
  std::vector<Provisional> provisional_;
  std::vector<Doubt> refuted_;
};

}  // namespace underway::archive
