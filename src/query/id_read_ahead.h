// Reads ahead of a long scan of a clustered collection in the order of `_id`.
//
// Fetched one by one, each document of such a scan costs a random read. But documents with nearby
// ids and the same cluster key are neighbours on disk. So it takes a window of the next ids, sorts
// them by their documents' keys, and reads those in several threads, each block once.
//
// All windows share a budget of memory. A scan that finds none left goes without.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/operation.h"
#include "store/snapshot.h"

namespace underway::query {

class IdReadAhead {
 public:
  IdReadAhead(const store::CollectionView& collection, store::Direction direction)
      : collection_(collection), direction_(direction) {}
  ~IdReadAhead() {
    if (held_bytes_ != 0) Clear();
  }
  IdReadAhead(const IdReadAhead&) = delete;
  IdReadAhead& operator=(const IdReadAhead&) = delete;

  // The document of the entry that `ids` is at, until the next call. None if it was not read ahead,
  // as at the start of a scan, or where the cache has most documents.
  std::optional<bson::View> Find(const store::Cursor& ids, Operation& op);

 private:
  struct Item {
    std::string key;  // Of the document.
    size_t cluster_size = 0;
    std::string_view document;  // Empty if its buffer had no room for it.

    std::string_view id() const { return std::string_view(key).substr(cluster_size); }
  };

  void Clear();
  void Fill(std::string_view first_id, Operation& op);
  void Read(std::span<Item* const> items, std::string& buffer) const;

  const store::CollectionView& collection_;
  const store::Direction direction_;
  std::vector<Item> window_;  // In the scan's order.
  size_t next_ = 0;
  size_t asked_ = 0;     // Since the last window began. The next is twice as long.
  size_t uncached_ = 0;  // Of those.
  std::vector<std::string> buffers_;
  size_t held_bytes_ = 0;
};

}  // namespace underway::query
