// Real space on a disk that holds only the log, for the entries that were applied before the log
// synced them. No flush may pass those, and only a flush lets the log be trimmed.
//
// Invariant: on such a disk, entries are applied ahead of the log only while the space is held. Its
// file has no name, since a restart forgets those entries anyway. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>

namespace underway::replica {

class LogReserve {
 public:
  // An empty `directory` is for a log that shares the store's reserve.
  explicit LogReserve(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~LogReserve() { Release(); }

  bool AllowsApplyAhead() const { return directory_.empty() || file_ >= 0; }
  // Takes the space if the disk has plenty. One thread.
  void Replenish();
  // Returns whether it has freed any.
  bool Release();
  uint64_t bytes() const;

 private:
  const std::filesystem::path directory_;
  std::atomic<int> file_ = -1;
};

// Each start opens a segment, before anything can trim the log. So a disk that holds only the log
// keeps a little space under a name, which the start releases and then takes again.
void ReleaseRoomToStart(const std::filesystem::path& log);
void KeepRoomToStart(const std::filesystem::path& log);

}  // namespace underway::replica
