#include "engine/pinned_family.h"

#include <thread>

#include "base/check.h"
#include "engine/memtable.h"
#include "engine/status.h"

namespace underway::engine {
namespace {

// Changes with each memtable, flush, compaction and ingest, once readers are shown it.
uint64_t Version(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family) {
  uint64_t number = 0;
  CHECK(db.GetIntProperty(family, rocksdb::DB::Properties::kCurrentSuperVersionNumber, &number));
  return number;
}

// Of the tables that readers are shown. For whole tables RocksDB's estimate is exact.
uint64_t ShownBytes(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family) {
  const std::string past_all(8, '\xff');
  const rocksdb::Range all({}, past_all);
  uint64_t bytes = 0;
  Require(db.GetApproximateSizes(rocksdb::SizeApproximationOptions(), family, &all, 1, &bytes),
          "estimate a size");
  return bytes;
}

}  // namespace

PinnedFamily PinMemtables(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family) {
  rocksdb::ReadOptions options = BaseReadOptions();
  options.read_tier = rocksdb::kMemtableTier;
  PinnedFamily pinned;
  // The iterator is never moved. It keeps what readers were shown when it was made.
  pinned.memtables = OpenedMemtables([&] { pinned.pin.reset(db.NewIterator(options, family)); });
  CHECK(!pinned.memtables.empty());
  return pinned;
}

PinnedFamily FamilyPinner::Pin(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family) {
  for (;; std::this_thread::yield()) {
    const uint64_t version = Version(db, family);
    PinnedFamily pinned = PinMemtables(db, family);
    std::unique_lock lock(mutex_);
    if (version == version_) pinned.tables = tables_;
    lock.unlock();
    if (!pinned.tables) {
      auto listed = std::make_shared<rocksdb::ColumnFamilyMetaData>();
      db.GetColumnFamilyMetaData(family, listed.get());
      // A change of tables is listed a moment before it is shown, and the iterator would miss it.
      if (listed->size != ShownBytes(db, family)) continue;
      pinned.tables = std::move(listed);
    }
    if (Version(db, family) != version) continue;
    lock.lock();
    version_ = version;
    tables_ = pinned.tables;
    return pinned;
  }
}

}  // namespace underway::engine
