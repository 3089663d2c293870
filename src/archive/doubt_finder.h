// Finds the times that an archive holds and a restore refuses, since it cannot tell when they were.
//
// It has no rules of its own. It asks the restore's about the times around each irregular step of
// the set's clock, and bisects wherever two neighbouring answers differ.
#pragma once

#include <mutex>
#include <unordered_map>

#include "archive/clock_reading.h"
#include "archive/folder.h"

namespace underway::archive {

class DoubtFinder {
 public:
  explicit DoubtFinder(const Folder& folder) : folder_(folder) {}

  // Takes note of a slice that has been read anyway. Several threads may call it at once.
  void Add(const Slice& slice, std::span<const raft::Entry> entries);

  // Those within `ranges`, in order. It reads only around the slices that MayBeIrregular. So it
  // misses late stamps in the midst of a short slice of 0.6.0, unless it was given that slice.
  std::vector<Range> Find(const Contents& contents, const std::vector<Range>& ranges);

 private:
  // A base, and the log after it.
  struct Branch {
    const Base* base = nullptr;
    std::vector<const Slice*> log;
  };

  void ReadIrregular(const Branch& branch);
  void Read(const Slice& slice);
  std::span<const ClockReading> ReadingsIn(const Slice& slice);
  void AddEdges(const Branch& branch, std::set<int64_t>& times);
  bool Refuses(const std::vector<Branch>& branches, int64_t time_ms);

  const Folder& folder_;
  std::vector<Doubt> notes_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, std::vector<ClockReading>> readings_;  // By the slice's checksum.
  ClockReading assumed_;  // Of the last slice that was asked for, and never read.
};

// What is left of `ranges` without `holes`. Both are in order, and each hole is within a range.
std::vector<Range> Without(const std::vector<Range>& ranges, const std::vector<Range>& holes);

}  // namespace underway::archive
