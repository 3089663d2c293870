// Gives back the space of deleted entries, for a disk that is too full to wait for compactions.
//
// Each step compacts one table that holds tombstones into the next level that it overlaps, and at
// the last level they vanish. It names the tables itself, since compacting a range would flush.
// A level 0 whose own compaction is overdue is swept in the same way.
//
// A table's old inputs are freed only when its compaction ends. If the output does not fit, the
// family is swept in pieces: one table at a time is cut where those below it begin, and each piece
// is compacted with a single table.
#pragma once

#include <rocksdb/db.h>

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>

#include "base/types.h"

namespace underway::engine {

// One call at a time.
class TombstoneSweeper {
 public:
  // Runs the compaction with the most tombstones for its size, or a step towards it, and gives it
  // up if the `room` on the disk comes to 0. Returns false if there was none to try.
  // With `overwrites`, it also takes down tables without tombstones, and makes only small ones.
  bool Step(rocksdb::DB& db, std::span<rocksdb::ColumnFamilyHandle* const> families,
            const std::function<uint64_t()>& room, bool overwrites);

 private:
  std::map<std::string, Deadline> resting_;  // Tables whose compaction did not succeed.
  std::set<rocksdb::ColumnFamilyHandle*> in_pieces_;
  std::set<std::string> pieces_;  // Tables that were cut, and go down next.
};

}  // namespace underway::engine
