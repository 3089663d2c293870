// The index entries of a deleted document that were too many to remove in the step that deleted it.
// A document can have gigabytes of them if it is older than its indexes or than kMaxEntryBytes. So
// too the entries whose keys are too costly to make again, which a scan of the index finds.
//
// Invariant: that step records the document, and cursors hide its entries for as long as the record
// lasts. Those that a later document with the same `_id` has too are neither hidden nor removed.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "store/layout.h"
#include "store/target.h"

namespace underway::store {

struct BoundTarget;
class CollectionView;
class Database;
class Snapshot;
class Step;
class Store;

struct Leftover {
  struct Place {
    Prefix index;
    std::string doc_key;
  };

  std::string Value(bson::View document) const;

  catalog::CollectionId collection = 0;
  std::string id_key;
  std::vector<Place> places;
  std::string key;  // Of its record, in Family::kMeta.
};

// Gives it a key that no leftover of the snapshot has.
Leftover NewLeftover(const CollectionView& collection, std::string_view id_key,
                     std::vector<Leftover::Place> places);

// The entries that one index has for the present document with a leftover's `_id`, if any.
class LiveEntries {
 public:
  LiveEntries(const Snapshot& snapshot, const Leftover& leftover, Prefix index);

  bool Contains(std::string_view entry_key) const;
  // Whether that document is the same in `snapshot`.
  bool HoldIn(const Snapshot& snapshot, const Leftover& leftover) const;

 private:
  std::string document_;
  Entries entries_;
};

using Leftovers = std::vector<std::shared_ptr<const Leftover>>;

// Keeps those of `earlier` that are still recorded.
Leftovers LoadLeftovers(const Database& database, const Leftovers& earlier = {});
const Leftovers& LeftoversOf(const Snapshot& snapshot);
// How many steps have changed them since the store was opened.
uint64_t LeftoversChanges(const Snapshot& snapshot);

// Its progress is not stored: after a restart it begins the document again.
class LeftoverRemover {
 public:
  // Removes about a MiB of entries. Returns false if none were left.
  bool RemoveSome(Step& step);

 private:
  // Each returns whether the place has more.
  bool RemoveByKeys(Step& step, const BoundTarget& index);
  bool RemoveByScan(Step& step, const BoundTarget& index);

  std::shared_ptr<const Leftover> leftover_;
  std::string document_;
  size_t place_ = 0;
  Entries entries_;
  size_t removed_ = 0;   // Of `entries_`, which are those of `place_` unless this is 0.
  std::string scanned_;  // The key at which a scan of `place_` goes on, if it has begun.
  std::unique_ptr<LiveEntries> live_;  // Of `place_`, if any.
};

}  // namespace underway::store
