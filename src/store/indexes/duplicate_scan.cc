#include "store/indexes/duplicate_scan.h"

#include <rocksdb/table_properties.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "engine/key_filters.h"
#include "engine/table_format.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

constexpr uint64_t kLeastVisitsToJudge = 256;
// Stored bytes, which take about as long.
constexpr uint64_t kSweptBytesPerVisit = 128;
constexpr uint64_t kSweptBytesPerProbe = 2048;
constexpr uint64_t kMostFilterBytes = 8 << 20;
constexpr int kSweptKeysPerVisit = 32;
constexpr int kMostPassedEntries = 1024;  // Then it is quicker to open the files again.

std::string_view IndexKeyOf(DocumentScan& entries) {
  const uint64_t doc_key_bytes = Reader(entries.document().bytes()).Varint();
  return entries.key().substr(0, entries.key().size() - doc_key_bytes);
}

}  // namespace

DuplicateScan::DuplicateScan(const CollectionView& collection, const IndexView& index,
                             KeyRange range, Visit visit)
    : collection_(collection),
      index_(index),
      range_(std::move(range)),
      visit_(visit),
      unmarked_(collection.snapshot(), index.prefix.family,
                PrefixBytes(index.prefix) + static_cast<char>(Section::kData), range_,
                Direction::kForward, Access::kBulk, [this, visit](const auto& table) {
                  return visit == Visit::kEveryKey || MustRead(table);
                }) {}

DuplicateScan::~DuplicateScan() = default;

// RocksDB asks about a table before it yields any key past the table's first.
bool DuplicateScan::MustRead(const rocksdb::TableProperties& table) {
  const auto mark =
      table.user_collected_properties.find(std::string(engine::sst::kDistinctProperty));
  if (mark == table.user_collected_properties.end()) return true;
  for (const auto& [name, value] : table.user_collected_properties) filter_bytes_ += value.size();
  if (filter_bytes_ <= kMostFilterBytes) skipped_.push_back(table);
  const std::string& first = mark->second;
  if (first > key_ && first >= range_.begin && first < range_.end) first_keys_.insert(first);
  return false;
}

bool DuplicateScan::Next() {
  if (!sweep_ && visit_ == Visit::kSuspects) SweepIfDense();
  if (sweep_) return Sweep();
  const auto first = first_keys_.begin();
  if (first != first_keys_.end() && (!unmarked_.Valid() || *first <= unmarked_.index_key())) {
    key_ = std::move(first_keys_.extract(first).value());
  } else if (unmarked_.Valid()) {
    key_.assign(unmarked_.index_key());
  } else {
    return false;
  }
  duplicated_ = HasTwoEntries(unmarked_) || (MayHaveSkippedKey() && Probe());
  if (duplicated_ && unmarked_.Valid() && unmarked_.index_key() == key_) {
    unmarked_.Seek(PrefixEnd(key_));
  }
  return true;
}

bool DuplicateScan::MayHaveSkippedKey() const {
  const std::string prefix = PrefixBytes(index_.prefix);
  return filter_bytes_ > kMostFilterBytes || std::ranges::any_of(skipped_, [&](const auto& table) {
           return engine::MayHoldKey(table, prefix, key_);
         });
}

void DuplicateScan::SweepIfDense() {
  ++visited_;
  if (visited_ < kLeastVisitsToJudge || !std::has_single_bit(visited_)) return;
  const Snapshot& snapshot = collection_.snapshot();
  const auto section = static_cast<char>(Section::kData);
  const std::string next = PrefixEnd(key_);
  if (next.empty() ||
      snapshot.StoredBytes(index_.prefix, {section + range_.begin, section + key_}) >
          visited_ * kSweptBytesPerVisit + probes_ * kSweptBytesPerProbe) {
    return;
  }
  sweep_.emplace(source_.emplace(snapshot, index_.prefix, column::Paths::Whole()),
                 KeyRange{next, range_.end});
}

// The files also hold the leftovers of deleted documents, which a probe does not see.
bool DuplicateScan::Sweep() {
  DocumentScan& entries = *sweep_;
  if (!entries.Valid()) return false;
  bool repeats = false;
  for (int keys = 0; entries.Valid(); entries.Next()) {
    const std::string_view key = IndexKeyOf(entries);
    repeats = SameBytes(key, key_);
    if (repeats || ++keys > kSweptKeysPerVisit) break;
    key_.assign(key);
  }
  duplicated_ = repeats && Probe();
  if (!repeats) return true;
  // A key may have any number of entries.
  for (int passed = 0; entries.Valid() && IndexKeyOf(entries) == key_; entries.Next()) {
    if (++passed < kMostPassedEntries) continue;
    const std::string next = PrefixEnd(key_);
    sweep_.emplace(*source_, KeyRange{next.empty() ? range_.end : next, range_.end});
    break;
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
  ++probes_;
  if (!whole_) {
    whole_ =
        collection_.ScanIndex(index_, {key_, range_.end}, Direction::kForward, Access::kSparse);
  } else if (whole_->Valid() && whole_->index_key() < key_) {
    whole_->Seek(key_);
  }
  return HasTwoEntries(*whole_);
}

}  // namespace underway::store
