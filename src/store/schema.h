// Private to the store: the part of a snapshot that rarely changes, ready for use. Immutable, and
// shared from one snapshot to the next.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string_view>
#include <vector>

#include "store/records.h"
#include "store/snapshot.h"

namespace underway::store {

// Multikey bits by target.
using MultikeyBits = std::vector<std::pair<Prefix, uint32_t>>;

struct CollectionSchema {
  // Reuses what it can of `earlier`. The other multikey bits are `added`, or read from `database`.
  CollectionSchema(std::shared_ptr<const catalog::Collection> definition, Layout layout,
                   const Database& database, const CollectionSchema* earlier,
                   const MultikeyBits& added);

  std::shared_ptr<const catalog::Collection> definition;
  Layout layout;
  std::vector<BoundTarget> targets;
  std::vector<IndexView> complete;
  std::vector<IndexView> ready;
};

struct Schema {
  // Call once `collections` is filled.
  void BuildLookups();
  const CollectionSchema* Find(catalog::CollectionId id) const;

  std::shared_ptr<const catalog::Catalog> catalog;
  records::Prefixes prefixes;
  std::vector<std::shared_ptr<const CollectionSchema>> collections;
  absl::flat_hash_map<std::string_view, size_t> by_ns;
  absl::flat_hash_map<catalog::CollectionId, size_t> by_id;
};

// The state that a newly opened database holds.
std::shared_ptr<const Snapshot> LoadSnapshot(const std::shared_ptr<Database>& database);

}  // namespace underway::store
