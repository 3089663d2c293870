// Checks of one collection at one snapshot. They take bounded memory at any size, bypass the block
// cache, and call `pace` once for each document or entry read: it may sleep, or throw to cancel.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "store/snapshot.h"

namespace underway::store {

using Pacing = std::function<void()>;

struct Validation {
  bool valid() const { return errors.empty(); }

  int64_t documents = 0;
  std::vector<std::pair<std::string, int64_t>> keys_per_index;  // By name, "_id_" first.
  int64_t missing_entries = 0;
  int64_t extra_entries = 0;
  std::vector<std::string> errors;  // The first hundred. A damaged table is one.
};

// Recomputes every ready index from the documents and compares both ways. Also checks each
// document's key, the totals, multikey entries, and that unique indexes hold no duplicate.
Validation Validate(const CollectionView& collection, const Pacing& pace);

// 32 hex digits that depend on the documents' bytes alone, not on their format or order.
std::string HashDocuments(const CollectionView& collection, const Pacing& pace);

}  // namespace underway::store
