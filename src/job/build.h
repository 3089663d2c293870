// Takes the targets of one build or migration through scan, merge and drain. One thread.
//
// Why the result is exact: from the job's first step, apply keeps the latest put or delete of every
// changed entry in a side buffer. An entry with a side record takes the newest. One without has not
// changed since then, so whichever snapshot scanned it saw it right. The same holds for a range
// that is scanned again, at any time before the drain.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "job/checkpoint.h"
#include "job/plan.h"
#include "job/saver.h"
#include "job/scan.h"

namespace underway::job {

// After a throw, use another: it resumes from the last checkpoint.
class Builder {
 public:
  // Begins the work, or resumes it. The arguments must outlive it.
  Builder(const Context& context, const Work& work);

  // One round and its checkpoint. False once the result is complete and durable.
  bool Advance();
  // Waits for the last checkpoint, and removes the files that it does not need.
  void Close();

  const Checkpoint& state() const { return state_; }

 private:
  using Edit = std::function<void(store::Step&)>;

  bool migrating() const { return work_.kind == Work::Kind::kMigrate; }
  bool Resume();
  void Begin();
  void Bind();
  void NextRound();
  void Scan();
  void Freeze();
  void Consolidate();
  void Merge();
  void Drain();
  void Finish();
  void Redo(const DamagedSegment& damage);
  void ForEachTarget(store::Step& step, void (store::Step::*change)(store::Prefix)) const;
  void Record(const Edit& edit);
  void Save(const Edit& edit = {});

  const Context& context_;
  store::Store& store_;
  const Work& work_;
  const SegmentFiles files_;
  Saver saver_;
  Checkpoint state_;
  bool complete_ = false;

  // Derived from `state_` and the store.
  std::vector<store::Target> targets_;  // By slot. Without a prefix if it was dropped.
  ScanSource source_;
  std::optional<std::vector<std::string>> scan_cuts_;
  std::optional<std::vector<std::string>> run_cuts_;
  uint64_t round_bytes_ = 0;
};

// Carries out Work::Kind::kDiscard.
void Discard(store::Store& store, const Work& work);

// Removes every run that no checkpoint names. No job may be running.
void RemoveStrayRuns(store::Store& store);

}  // namespace underway::job
