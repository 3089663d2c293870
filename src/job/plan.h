// What this member should be doing, derived afresh from a snapshot: an index without a complete
// copy is built, even after its commit marker, and a collection in the wrong format is migrated.
//
// Invariant: a collection has at most one job begun, and one that is not begun holds up no other.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "job/options.h"
#include "store/snapshot.h"

namespace underway::job {

struct Work {
  enum class Kind : uint8_t {
    kBuild,
    kMigrate,
    kVerdict,
    kDiscard,  // Drops the record, and whatever unfinished copy and files the collection has.
  };

  Kind kind = Kind::kBuild;
  std::string record;  // The key of its checkpoint. No two run at once with the same.
  catalog::CollectionId collection = 0;
  catalog::JobId job = 0;

  bool operator==(const Work&) const = default;
};

// A job that is not complete on this member.
struct Unfinished {
  catalog::CollectionId collection = 0;
  bool begun = false;
  bool stalled = false;   // For want of disk space, or behind another job.
  uint64_t buffered = 0;  // The side records written for it since the store was opened.
  std::string note;       // Why it is not running, if it is not.
};

struct Plan {
  std::vector<Work> work;
  std::map<catalog::JobId, Unfinished> unfinished;
};

struct Circumstances {
  uint64_t free_bytes = 0;
  uint64_t reserve_bytes = 0;
  // Whether it is this member's turn.
  std::function<bool(const catalog::Catalog&, const catalog::Collection&)> may_migrate;
  bool copying = false;                  // Another member's store is about to replace this one.
  std::vector<catalog::JobId> verdicts;  // Wanted, and not yet reached.
};

Plan MakePlan(const store::Snapshot& snapshot, const Circumstances& circumstances);

// Whether the snapshot holds all of the job's indexes, or the collection in its desired format.
bool IsComplete(const store::Snapshot& snapshot, const catalog::Job& job);

// The targets that are not complete, in either copy.
std::vector<store::Target> UnfinishedTargets(const store::Layout& layout);

}  // namespace underway::job
