// Private to the store: the part of a snapshot that rarely changes, ready for use. Immutable, and
// shared from one snapshot to the next.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <variant>
#include <vector>

#include "store/indexes/leftovers.h"
#include "store/records.h"
#include "store/snapshot.h"

namespace underway::store {

// Multikey bits by target. No bits say that its collection's kept marks have changed.
using MultikeyBits = std::vector<std::pair<Prefix, uint32_t>>;

// Stands for the desired format's cluster key, among indexes.
inline constexpr catalog::IndexId kClusterMarks = 0;

// An index of the definition that some versions of documents may never reach on this member.
struct Unfed {
  catalog::IndexId index = kClusterMarks;
  std::shared_ptr<const TargetFunction> function;  // Null for kClusterMarks.
};

struct CollectionSchema {
  // Reuses what it can of `earlier`. The other multikey bits are `added`, or read from `database`.
  CollectionSchema(std::shared_ptr<const catalog::Collection> definition, Layout layout,
                   const catalog::Catalog& catalog, const Database& database,
                   const CollectionSchema* earlier, const MultikeyBits& added);

  uint32_t KeptMarks(catalog::IndexId index) const;
  bool HasJob() const { return layout.next || !unfed.empty() || ready.size() != complete.size(); }

  std::shared_ptr<const catalog::Collection> definition;
  Layout layout;
  std::vector<BoundTarget> targets;
  std::vector<IndexView> complete;
  std::vector<IndexView> ready;
  // Multikey bits that count beside the targets' own, and outlast them. See batch_marks.cc.
  std::map<catalog::IndexId, uint32_t> kept_marks;
  catalog::Marks unlogged_marks;  // Those of this member that the catalog lacks.
  std::vector<Unfed> unfed;
  Copy desired;  // Without targets.
  bool cluster_multikey = false;
  std::shared_ptr<std::atomic<uint64_t>> writes_for_jobs;  // See CollectionView.
  uint64_t version = NewVersion();                         // See CollectionView::version.

 private:
  static uint64_t NewVersion();
  void ListUnloggedMarks(const catalog::Marks& logged);
  void ListUnfed(const CollectionSchema* earlier);
};

// How the catalog is stored. A change is written as parts, but a copy that an earlier release made
// has the whole catalog in one record. Beside such a record, parts are stale.
enum class CatalogForm : uint8_t { kWhole, kParts };

struct Schema {
  void Put(const std::shared_ptr<const CollectionSchema>& collection);
  void Erase(catalog::CollectionId id);
  const CollectionSchema* Find(catalog::CollectionId id) const;
  // Tells whether a prefix has been handed out, and is now neither a target's nor one of these.
  std::function<bool(uint32_t)> UnusedPrefixes(std::set<uint32_t> still_read) const;

  std::shared_ptr<const catalog::Catalog> catalog;
  CatalogForm catalog_form = CatalogForm::kWhole;
  History history;                                                  // Of the last entry applied.
  std::shared_ptr<const std::vector<HistoryStart>> history_starts;  // In order.
  records::Prefixes prefixes;
  Garbage garbage;
  Leftovers leftovers;
  uint64_t leftovers_changes = 0;  // Since the store was opened.
  // Only Put and Erase change these.
  PersistentMap<catalog::CollectionId, std::shared_ptr<const CollectionSchema>> collections;
  PersistentMap<catalog::CollectionId, std::monostate> unfinished;
  PersistentMap<catalog::CollectionId, std::monostate> with_frontier;
  PersistentMap<catalog::CollectionId, std::monostate> with_unbounded_copy;
  PersistentMap<catalog::CollectionId, std::monostate> with_unlogged_marks;
  PersistentMap<uint32_t, catalog::CollectionId> owners;  // By the id of a target's prefix.
  PersistentMap<uint32_t, std::monostate> buffering;  // Likewise: the targets that ingests fill.
  // Likewise: the live copies of which documents have moved.
  PersistentMap<uint32_t, std::shared_ptr<const MovedDocuments>> moved;
};

// The state that a newly opened database holds.
std::shared_ptr<const Snapshot> LoadSnapshot(const std::shared_ptr<Database>& database);

}  // namespace underway::store
