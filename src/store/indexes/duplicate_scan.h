// Visits, in order, the keys of a complete index that may have more than one entry, and says which
// do. It passes over the tables that the merge marked as distinct, so on a new index its cost
// follows what was written since, not the size of the index. One thread.
//
// Why it misses no pair. If either entry was last written outside those tables, its key is visited.
// Else the merge made both, and a table is an unbroken stretch of the merge's output. No marked
// table holds both, so the later one begins its table, and each table's first key is visited too.
// That holds for a range that was merged twice: where the outputs differ, the drain wrote the
// entry.
//
// A key is looked up only if the filter of a marked table admits it. Where such keys lie in most
// blocks, that costs more than reading every entry straight from the files. It then does that, and
// visits the keys that repeat and a few others.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "store/documents/document_scan.h"
#include "store/snapshot.h"

namespace underway::store {

class DuplicateScan {
 public:
  enum class Visit : uint8_t { kSuspects, kEveryKey };

  // `range` must have an end, and neither bound may fall among the entries of one key. The
  // collection's snapshot must outlive it.
  DuplicateScan(const CollectionView& collection, const IndexView& index, KeyRange range,
                Visit visit);
  ~DuplicateScan();
  DuplicateScan(const DuplicateScan&) = delete;
  DuplicateScan& operator=(const DuplicateScan&) = delete;

  // Moves to the first key, or the next. False at the end.
  bool Next();
  std::string_view index_key() const { return key_; }
  bool duplicated() const { return duplicated_; }

 private:
  bool MustRead(const rocksdb::TableProperties& table);
  bool HasTwoEntries(Cursor& cursor) const;
  bool MayHaveSkippedKey() const;
  bool Probe();
  void SweepIfDense();
  bool Sweep();

  const CollectionView& collection_;
  const IndexView& index_;
  const KeyRange range_;
  const Visit visit_;
  uint64_t visited_ = 0, probes_ = 0;
  std::string key_;
  bool duplicated_ = false;
  // The tables that `unmarked_` has passed over, for as long as their filters are small.
  std::vector<rocksdb::TableProperties> skipped_;
  uint64_t filter_bytes_ = 0;
  std::set<std::string> first_keys_;  // Of those tables, still to visit.
  Cursor unmarked_;                   // Sets the three above as it moves.
  std::optional<Cursor> whole_;
  std::optional<DocumentSource> source_;
  std::optional<DocumentScan> sweep_;
};

}  // namespace underway::store
