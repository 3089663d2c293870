// What it takes to make one definition equal another, as listCollections and listIndexes give
// them. The servers spell equal definitions differently. No I/O.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "bson/builder.h"
#include "collation/fwd.h"

namespace underway::mirror {

// Of an index, or of the options of a collection or a view.
const collation::Collator* CollatorOf(bson::View definition);

// Adds the fields of `create` for a collection or a view with these options.
void AddCreateOptions(bson::Builder& create, bson::View options, bool to_underway);
// The fields of the collMod that gives a copy the options of the original. Empty if it has them.
bson::Document OptionChanges(bson::View original, bson::View copy);
bool SameView(bson::View a, bson::View b);

using Indexes = std::vector<bson::Document>;

// For createIndexes to make one just like it.
bson::Document ToCreate(bson::View index);

struct IndexRules {
  // Until then new indexes are not unique, since documents of different moments may share a key.
  bool enforce = false;
  // The target's TTL indexes must not delete yet, and no write block stops them.
  bool hold_expiry = false;
  bool only_add = false;  // Nothing is dropped or relaxed.
  // The collection has other firms' documents, so nothing is made stricter either.
  bool shared = false;
  bool only_unique = false;  // Existing indexes are made unique, and nothing else changes.
  bool only_expiry = false;  // Missing TTL indexes are created, and nothing else changes.
  // With `only_add`, a TTL index is created only while every document matches this. None is if it
  // is empty.
  bson::Document expirable;
};

struct IndexSteps {
  bool empty() const { return drop.empty() && create.empty() && modify.empty(); }

  std::vector<std::string> drop;
  Indexes create;
  Indexes modify;                 // Each is the `index` of a collMod.
  Indexes held_expiry;            // The same, for once the target is opened.
  std::set<std::string> unequal;  // Those that matter, and that `only_add` keeps unequal.
};

// The names of the copy's indexes that refuse duplicates where the original's do not.
std::set<std::string> StricterIndexes(const Indexes& originals, const Indexes& copies);

// Once these steps are taken there may be more.
IndexSteps PlanIndexes(const Indexes& originals, const Indexes& copies, const IndexRules& rules);

}  // namespace underway::mirror
