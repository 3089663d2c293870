// Reads a collection's documents through the cache of values, and leaves that as it is: nothing is
// added, and nothing counts as read. One thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "store/snapshot.h"

namespace underway::store {

class CachedDocuments {
 public:
  // Its snapshot must outlive this.
  explicit CachedDocuments(const CollectionView& collection);

  // An estimate of how many the cache holds.
  int64_t Count();
  // Makes Has, some time later, quicker.
  void Prefetch(std::string_view doc_key);
  // Whether Read is likely to find the document in the cache.
  bool Has(std::string_view doc_key);
  // The same for CollectionView::FindById.
  bool HasId(std::string_view id_key);
  // Visits, in order, those that exist at the snapshot, cached or not. Several at a time, so that
  // their misses of the processor's cache overlap. Returns how many were not cached.
  size_t Read(std::span<const std::string> doc_keys,
              absl::FunctionRef<void(size_t number, std::string_view document)> visit);

 private:
  // Valid until the next call.
  std::string_view StoredKey(std::string_view doc_key);

  const CollectionView& collection_;
  const Snapshot& snapshot_;
  const Prefix prefix_;
  ByteBuffer key_;
  std::string value_;
  Record record_;
};

}  // namespace underway::store
