// Merges the entries of a search's terms in a text index. It yields each document that has a wanted
// term and no excluding one, in stored order, in memory that grows only with the number of terms.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/memory_account.h"
#include "base/short_bytes.h"
#include "query/find.h"
#include "store/snapshot.h"
#include "text/search.h"

namespace underway::query {

// A search has a scan for each of its terms under each value of the fields before the text.
inline constexpr size_t kMaxTextScans = 2000;

class Postings {
 public:
  // Borrows all its arguments. `prefixes` are keys of the fields before the text.
  Postings(const store::CollectionView& collection, const store::IndexView& index,
           std::span<const std::string> prefixes, const text::Search& search, Stats& stats)
      : collection_(collection),
        index_(index),
        prefixes_(prefixes),
        search_(search),
        stats_(stats) {}

  // False at the end.
  bool Advance(Operation& op);
  std::string_view doc_key() const { return doc_key_.view(); }
  std::string_view suffix() const { return suffix_.view(); }  // See index::TextHint.
  double score() const { return score_; }

  // Closes the scans until the next Advance.
  void Park();

 private:
  struct Head {
    std::string_view doc_key;
    size_t scan;  // In `wanted_`. Scores add up in this order, so a sum is always the same.
  };

  static bool Later(const Head& a, const Head& b);
  void Open(std::span<const std::string> terms, std::vector<store::Cursor>& scans, Operation& op);
  void TakeDocument(Operation& op);
  bool IsExcluded(Operation& op);

  const store::CollectionView& collection_;
  const store::IndexView& index_;
  const std::span<const std::string> prefixes_;
  const text::Search& search_;
  Stats& stats_;

  bool open_ = false;
  std::vector<store::Cursor> wanted_;
  std::vector<store::Cursor> excluding_;
  std::vector<Head> heap_;
  MemoryCharge memory_;

  ByteBuffer doc_key_;
  ByteBuffer suffix_;
  double score_ = 0;
};

}  // namespace underway::query
