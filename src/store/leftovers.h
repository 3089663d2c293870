// The index entries of a deleted document that were too many to remove in the step that deleted it.
// A document can have gigabytes of them if it is older than its indexes or than kMaxEntryBytes.
//
// Invariant: that step records the document, and cursors hide its entries for as long as the record
// lasts. No document with the same `_id` may be inserted meanwhile.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "store/layout.h"
#include "store/target.h"

namespace underway::store {

class Database;
class Snapshot;
class Step;

struct Leftover {
  struct Place {
    Prefix index;
    std::string doc_key;
  };

  std::string Key() const;  // In Family::kMeta.
  std::string Value(bson::View document) const;

  catalog::CollectionId collection = 0;
  std::string id_key;
  std::vector<Place> places;
};

using Leftovers = std::vector<std::shared_ptr<const Leftover>>;

// Keeps those of `earlier` that are still recorded.
Leftovers LoadLeftovers(const Database& database, const Leftovers& earlier = {});
const Leftovers& LeftoversOf(const Snapshot& snapshot);

// Its progress is not stored: after a restart it begins the document again.
class LeftoverRemover {
 public:
  // Removes about a MiB of entries. Returns false if none were left.
  bool RemoveSome(Step& step);

 private:
  std::shared_ptr<const Leftover> leftover_;
  std::string document_;
  size_t place_ = 0;
  Entries entries_;
  size_t removed_ = 0;  // Of `entries_`, which are those of `place_` unless this is 0.
};

}  // namespace underway::store
