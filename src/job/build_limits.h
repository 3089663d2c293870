// What a new index may cost. No leader has checked the stored documents against it.
//
// Invariant: a limit never changes an entry. The scan stops instead, and its member objects to the
// job. Once a job has committed there are no limits, since every member must then have the index.
#pragma once

#include <mutex>
#include <vector>

#include "store/store.h"

namespace underway::job {

// The error that a scan ends with. Any other is a fault of the member.
inline constexpr Code kTooCostly = Code::kCannotCreateIndex;

// Of one scan. Thread-safe.
class BuildLimits {
 public:
  explicit BuildLimits(const store::Store& store) : store_(store) {}
  ~BuildLimits();
  BuildLimits(const BuildLimits&) = delete;
  BuildLimits& operator=(const BuildLimits&) = delete;

  // Before a document's entries are made, and after.
  static void CheckWork(const store::TargetFunction& function, bson::View document,
                        const store::DocumentKey& key);
  void CheckKeys(size_t slot, const store::Entries& entries, const store::DocumentKey& key) {
    if (entries.bytes() > store::kLongKeyBytes) CountLongKeys(slot, entries, key);
  }

 private:
  void CountLongKeys(size_t slot, const store::Entries& entries, const store::DocumentKey& key);

  const store::Store& store_;
  std::mutex mutex_;
  std::vector<size_t> longest_;  // By slot.
  uint64_t expected_bytes_ = 0;  // In the bounds of the tables that this build will make.
  uint64_t stored_bytes_ = 0;    // In those of the store's tables.
};

}  // namespace underway::job
