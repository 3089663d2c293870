// Cuts the entries that one thread reads into slices, and saves them.
#pragma once

#include "archive/folder.h"
#include "archive/source.h"

namespace underway::archive {

class Slicer {
 public:
  explicit Slicer(const Folder& folder) : folder_(folder) {}

  // The batch follows `head`, which moves past it. Save before going on from another head.
  void Append(Head& head, Batch& batch);
  void Save();

  bool full() const;
  bool due() const;
  // What the set's clock showed by the end of the last slice saved. 0 before that.
  int64_t saved_clock_ms() const { return saved_clock_ms_; }

 private:
  void Append(Head& head, uint64_t history, raft::Entry entry);

  const Folder& folder_;
  int64_t stood_ms_ = 0;      // The stamps' time in the last setback.
  int64_t began_ms_ = 0;      // The time of the slice before the pending one.
  bool has_late_ = false;     // Whether a pending stamp is late.
  int64_t last_save_ms_ = 0;  // How long it took.
  int64_t clock_ms_ = 0;
  int64_t saved_clock_ms_ = 0;
  Slice slice_;
  std::vector<raft::Entry> pending_;
  size_t pending_bytes_ = 0;
  Clock::time_point saved_at_;
};

}  // namespace underway::archive
