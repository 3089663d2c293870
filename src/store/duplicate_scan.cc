#include "store/duplicate_scan.h"

#include <rocksdb/table_properties.h>

#include <utility>

#include "engine/table_format.h"
#include "store/rocks.h"

namespace underway::store {

DuplicateScan::DuplicateScan(const CollectionView& collection, const IndexView& index,
                             KeyRange range, Visit visit)
    : collection_(collection),
      index_(index),
      range_(std::move(range)),
      unmarked_(collection.snapshot(), index.prefix.family,
                PrefixBytes(index.prefix) + static_cast<char>(Section::kData), range_,
                Direction::kForward, Access::kBulk, [this, visit](const auto& table) {
                  return visit == Visit::kEveryKey || MustRead(table);
                }) {}

// RocksDB asks about a table before it yields any key past the table's first.
bool DuplicateScan::MustRead(const rocksdb::TableProperties& table) {
  const auto mark =
      table.user_collected_properties.find(std::string(engine::sst::kDistinctProperty));
  if (mark == table.user_collected_properties.end()) return true;
  skipped_ = true;
  const std::string& first = mark->second;
  if (first > key_ && first >= range_.begin && first < range_.end) first_keys_.insert(first);
  return false;
}

bool DuplicateScan::Next() {
  const auto first = first_keys_.begin();
  if (first != first_keys_.end() && (!unmarked_.Valid() || *first <= unmarked_.index_key())) {
    key_ = std::move(first_keys_.extract(first).value());
  } else if (unmarked_.Valid()) {
    key_.assign(unmarked_.index_key());
  } else {
    return false;
  }
  duplicated_ = HasTwoEntries(unmarked_) || (skipped_ && Probe());
  if (duplicated_ && unmarked_.Valid() && unmarked_.index_key() == key_) {
    unmarked_.Seek(PrefixEnd(key_));
  }
  return true;
}

// Leaves the cursor at the second entry of `key_`, or else past that key.
bool DuplicateScan::HasTwoEntries(Cursor& cursor) const {
  if (!cursor.Valid() || cursor.index_key() != key_) return false;
  cursor.Next();
  return cursor.Valid() && cursor.index_key() == key_;
}

bool DuplicateScan::Probe() {
  if (!whole_) {
    whole_ =
        collection_.ScanIndex(index_, {key_, range_.end}, Direction::kForward, Access::kSparse);
  } else if (whole_->Valid() && whole_->index_key() < key_) {
    whole_->Seek(key_);
  }
  return HasTwoEntries(*whole_);
}

}  // namespace underway::store
