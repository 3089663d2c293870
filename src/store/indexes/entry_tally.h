// Counts the index entries that one log entry makes, and finds an index that is past every limit.
//
// A leader admits no such entry, but the logs of earlier releases may have one. Apply then gives
// the index up on this member, and a job builds it again. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "store/target.h"

namespace underway::store {

// What the index entries of a transaction or an atomic statement may take, in one copy.
inline constexpr size_t kMaxChangeEntryBytes = size_t{256} << 20;

using IndexOfCollection = std::pair<catalog::CollectionId, catalog::IndexId>;
// In place of an index: the collection's next copy, whose migration can start again unnoticed.
inline constexpr catalog::IndexId kNextCopy = 0;
using GivenUp = std::vector<IndexOfCollection>;

class EntryTally {
 public:
  explicit EntryTally(GivenUp given_up = {}, size_t most_document_bytes = WithSlack(kMaxEntryBytes))
      : given_up_(std::move(given_up)), most_document_bytes_(most_document_bytes) {}

  // Such an index gets no entries, so the same step must abandon it.
  bool IsGivenUp(IndexOfCollection index) const { return std::ranges::count(given_up_, index) > 0; }
  // Of one version of a document, in one copy.
  size_t most_document_bytes() const { return most_document_bytes_; }
  // In the live copies, with kEntryOverheadBytes for each.
  uint64_t bytes() const { return bytes_; }

  void Add(IndexOfCollection index, uint64_t bytes) {
    by_index_[index] += bytes;
    bytes_ += bytes;
  }
  void Withdraw(uint64_t bytes) { bytes_ -= bytes; }
  // A document's entries were not made.
  void Omit(IndexOfCollection index) { omitted_ = omitted_.value_or(index); }

  // If there is one, the batch that was counted is not whole, or too large to write.
  std::optional<IndexOfCollection> Excess() const {
    if (omitted_ || bytes_ <= WithSlack(kMaxChangeEntryBytes)) return omitted_;
    const auto bytes_of = [](const auto& index) { return index.second; };
    return std::ranges::max_element(by_index_, {}, bytes_of)->first;
  }

 private:
  // The leader counts a few bytes less for each entry.
  static constexpr size_t WithSlack(size_t limit) { return limit + limit / 8; }

  GivenUp given_up_;
  size_t most_document_bytes_;
  uint64_t bytes_ = 0;
  absl::flat_hash_map<IndexOfCollection, uint64_t> by_index_;
  std::optional<IndexOfCollection> omitted_;
};

}  // namespace underway::store
