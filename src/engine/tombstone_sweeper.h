// Gives back the space of deleted entries, for a disk that is too full to wait for compactions.
//
// Each step compacts one table that holds tombstones into the next level that it overlaps, and at
// the last level they vanish. It names the tables itself, since compacting a range would flush.
#pragma once

#include <rocksdb/db.h>

#include <functional>
#include <map>
#include <span>
#include <string>

#include "base/types.h"

namespace underway::engine {

// One call at a time.
class TombstoneSweeper {
 public:
  // Runs the compaction with the most tombstones for its size, and gives it up unless `go_on` holds
  // throughout. Returns false if there was none to try.
  bool Step(rocksdb::DB& db, std::span<rocksdb::ColumnFamilyHandle* const> families,
            const std::function<bool()>& go_on);

 private:
  std::map<std::string, Deadline> resting_;  // Tables whose compaction did not succeed.
};

}  // namespace underway::engine
