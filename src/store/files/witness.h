// Lets a record outside RocksDB's manifest prove that the tables it speaks of are in the store.
//
// RocksDB takes a manifest that has lost its end for a torn write, and opens an earlier state in
// silence. That state lacks the latest ingests, and has all before them. So one entry that only the
// latest ingest added stands for all of them, for as long as nothing else writes to its target.
#pragma once

#include <string>

#include "store/snapshot.h"

namespace underway::store {

struct Witness {
  bool IsIn(const Snapshot& snapshot) const {
    return snapshot.Scan(target, {key, key + '\0'}).Valid();
  }
  bool operator==(const Witness&) const = default;

  Prefix target;
  std::string key;  // Of an entry.
};

}  // namespace underway::store
