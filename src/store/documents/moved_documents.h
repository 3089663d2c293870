// Private to the store: reads the documents below a Frontier (layout.h), under their live keys.
//
// The problem: a migration with little room must free the old copy as it goes, but the old indexes
// name the old keys, and scans want the old order.
//
// The method: the locator is in the old order, and gives each document's new key. It and the next
// copy's documents are each read through their side buffers, newest first. Snapshot::Read, Cursor
// and DocumentScan all turn here for such a key, so nothing above them knows of the frontier.
//
// Apply still writes every change under the old key too. That keeps layers, branches and the cache
// of values right as they are, and compactions drop those records. So the cache never holds a key
// of the next copy while that buffers, and ingests need not pass through it.
//
// Invariants:
// - No reader looks for a moved key in the live copy's tables. A lookup that does fails a check.
// - An ingest changes nothing that any snapshot reads here. Its entries are of the part under
//   way, or the buffers of later snapshots show them already. Earlier snapshots see no table of the
//   locator, and none that hides a document, since those get sequence numbers.
//
// Immutable and thread-safe.
#pragma once

#include <absl/container/inlined_vector.h>
#include <rocksdb/iterator.h>
#include <rocksdb/options.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "engine/family_lookup.h"
#include "store/snapshot.h"

namespace underway::store {

class MovedDocuments {
 public:
  // Where a target's entries are, newest first. All but the last are side buffers.
  using Places = absl::InlinedVector<Prefix, 3>;
  static Places PlacesOf(const Target& target);

  // Some documents of the layout must have moved.
  explicit MovedDocuments(const Layout& layout);

  // Null unless the prefix is that of a live copy's documents, of which some have moved.
  static const MovedDocuments* Of(const Snapshot& snapshot, Prefix documents);
  // Null unless this stored key is among those that have moved.
  static const MovedDocuments* Holding(const Snapshot& snapshot, Family family,
                                       std::string_view stored_key);

  Prefix prefix() const { return prefix_; }
  // The stored keys that have moved.
  const std::string& begin() const { return begin_; }
  const std::string& end() const { return end_; }

  // One lookup, in steps. It borrows its arguments.
  class Fetch {
   public:
    Fetch(const MovedDocuments& moved, const Snapshot& snapshot, std::string_view stored_key,
          Access access);
    // Spares it the locator.
    void SetClusterKey(std::string_view cluster_key);
    // Found or absent. After a refusal it can go on.
    engine::Outcome Advance(rocksdb::PinnableSlice& value);

   private:
    engine::Outcome FindIn(Prefix place, rocksdb::PinnableSlice& value);

    const MovedDocuments& moved_;
    const Snapshot& snapshot_;
    const std::string_view stored_key_;
    const Access access_;
    bool located_ = false;
    size_t place_ = 0;
    std::string key_;  // Stored, in the place at hand.
    std::optional<engine::FamilyLookup::Search> search_;
  };

  // As Snapshot::Read, for a key that no layer holds.
  bool Read(const Snapshot& snapshot, std::string_view stored_key, Record& record,
            Access access) const;

  // Over the live copy's documents. `open` makes an iterator for those that have not moved. The
  // bounds of `options` may change before a seek. It keeps one direction between seeks.
  using Open = std::function<std::unique_ptr<rocksdb::Iterator>(const rocksdb::ReadOptions&)>;
  std::unique_ptr<rocksdb::Iterator> Over(Open open, const Snapshot& snapshot,
                                          const rocksdb::ReadOptions& options,
                                          Direction direction) const;

  // Of the live copy's entry keys. Those that have moved count for their share of the next copy.
  uint64_t StoredBytes(const Snapshot& snapshot, const KeyRange& range) const;

 private:
  class Iterator;
  class LocatorCursor;

  // Nothing can make these buffers again, so their damage is the store's.
  static auto ReportingDamage(const Snapshot& snapshot, const auto& read);

  Prefix prefix_;
  bool clustered_;  // The live copy.
  std::string begin_, end_;
  Places locator_, documents_;
};

}  // namespace underway::store
