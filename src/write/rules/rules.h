// What a collection's indexes, validator and write blocks demand of a document. Immutable.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bson/overlay.h"
#include "catalog/catalog.h"
#include "expr/field_set.h"
#include "index/keys.h"
#include "store/target.h"
#include "update/update.h"
#include "write/rules/blocks.h"
#include "write/rules/validator.h"

namespace underway::write {

struct Rule {
  const catalog::Index* index;
  index::KeyGenerator generator;

  bool Holds(bson::View document, std::string_view key) const;
};

// A key of a unique index that a document did not have before.
struct Claim {
  const Rule* rule;
  std::string key;
};

class Rules {
 public:
  // `earlier` is a clustered format that some member may still keep the collection in. `unbounded`
  // tells whether some member may have a copy with no store::Copy::max_cluster_bytes. It is asked
  // only about a longer cluster value, on any thread.
  Rules(const catalog::Catalog& catalog, std::shared_ptr<const catalog::Collection> collection,
        const catalog::Format* earlier, std::function<bool()> unbounded);

  struct Checked {
    // Keys that the old document had are not claims, so a duplicate from before Enforce blocks no
    // other update.
    std::vector<Claim> claims;
    // About the memory that apply takes for the index entries added, changed and removed, or as
    // many bytes as take the same time.
    size_t entry_bytes = 0;
    bool adds_long_key = false;  // Of over kLongKeyBytes.
  };
  // Throws if any index, even an unfinished one, cannot hold `document`, or if its entries or those
  // that it replaces pass store::kMaxEntryBytes. A delete is never refused. Needs one of the two.
  // Throws Wait while an unfinished index would take too long to make the keys of `old`.
  Checked Check(std::optional<bson::View> old, std::optional<bson::View> document) const;

  // The fields of `document` that decide its keys. None if they are large, or if only _id does.
  std::optional<bson::Document> KeyFields(bson::View document) const;

  // Whether Check has nothing to find in a change by this update, of a document with KeyFields.
  bool KeysOutlast(const update::Update& update) const {
    return settled_ && !update.MayChange(keyed_names_);
  }
  // Whether it changes none of the fields that decide a document's keys.
  bool KeysOutlast(const bson::Overlay& overlay) const;

  const catalog::Collection& collection() const { return *collection_; }
  std::span<const Rule> all() const { return rules_; }
  // Of the unique index on _id that a collection with a default collation has, or else null.
  const Rule* IdRule() const;
  const Validator& validator() const { return validator_; }
  const Blocks& blocks() const { return blocks_; }
  bool migrates() const { return migrates_; }

 private:
  // The size of a document's longest key in any copy, and whether a change keeps all those keys.
  struct Place {
    size_t old_bytes = 0;
    size_t new_bytes = 0;
    bool stays = true;
  };
  Place PlaceOf(std::optional<bson::View> old, std::optional<bson::View> document) const;

  std::shared_ptr<const catalog::Collection> collection_;
  Validator validator_{*collection_};
  Blocks blocks_;
  store::Copy copy_;  // Gives document keys as in the desired format.
  std::optional<store::Copy> earlier_;
  std::function<bool()> unbounded_;
  std::vector<Rule> rules_;
  expr::FieldSet keyed_;
  std::vector<std::string_view> keyed_names_;
  bool settled_ = false;  // No job is at work on the collection.
  bool migrates_ = false;
};

[[noreturn]] void FailDuplicate(std::string_view ns, std::string_view index_name,
                                bson::View pattern, bson::View values);

[[noreturn]] void FailDuplicateId(std::string_view ns, bson::View document);

}  // namespace underway::write
