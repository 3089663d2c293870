// Private to the store: compacts the ranges whose tombstones cost readers the most.
//
// Compactions follow writes, and gaps cover only long runs. So a read over entries that keep moving
// would step over ever more tombstones, for as long as nothing else is written. Cursors count
// those. A range is compacted once they have stepped over as many there as its compaction reads
// entries, so this never takes more than a few times what readers have already lost. One thread.
#pragma once

#include <map>
#include <memory>
#include <stop_token>

#include "engine/range_compaction.h"
#include "runtime/timer.h"
#include "store/upkeep/gaps.h"

namespace underway::store {

class Database;
class Store;

class Tidier {
 public:
  explicit Tidier(Store& store) : store_(store) {}

  // Returns whether it has compacted a range. That may take a barrier first.
  bool Step(const std::stop_token& stop = {});

 private:
  struct Account {
    std::vector<Gaps::Clutter> latest;  // These stand for all that are not yet charged.
    uint64_t uncharged = 0;
    std::map<engine::TableRange, uint64_t> charged;  // While each is still one of the ranges.
  };

  static void Charge(Account& account, const rocksdb::ColumnFamilyMetaData& tables);
  bool Tidy(Database& database, Family family, const engine::TableRange& range,
            const std::stop_token& stop);

  Store& store_;
  std::map<Family, Account> accounts_;  // Of tombstones that were stepped over.
};

// Steps a Tidier, for as long as the result lives.
std::unique_ptr<runtime::Periodic> KeepTidy(Store& store);

}  // namespace underway::store
