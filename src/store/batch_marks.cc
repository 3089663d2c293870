// The marks of arrays decide a query's order, so members must agree on them.
//
// Invariant: an index is marked by every version of a document that existed since its build began
// in the log, whenever this member built or migrated it, and however it divided the log into steps.
// A version that is gone before a target sees it marks a record of the store instead. Where a
// member cannot know a version, as in a turn in place under 0.6.1, write/mark_sharing.h brings it
// the others' marks.
#include <algorithm>
#include <bit>

#include "store/batch.h"
#include "store/indexes/entry_tally.h"
#include "store/records.h"
#include "store/schema.h"

namespace underway::store {
namespace {

// False if the keys of `version` meet no array that those of `next` do not, as for most writes.
bool MayAddArrayMarks(const TargetFunction& function, bson::View version, bson::View next) {
  const index::KeyGenerator* generator = function.generator();
  if (generator == nullptr) return true;
  if (generator->text() != nullptr) return false;
  const auto may_add = [&](const index::KeyField& field) {
    const bson::Value value = version[field.head];
    return (value.is(bson::Type::kArray) || value.is(bson::Type::kDocument)) &&
           (generator->partial() != nullptr || !value.Identical(next[field.head]));
  };
  return std::ranges::any_of(generator->fields(), may_add) && !function.IsTooCostly(version);
}

}  // namespace

void Batch::MarkSuperseded(const DocumentChange& change) {
  const CollectionView& collection = *change.collection;
  for (size_t i = 0; i < change.superseded.size(); ++i) {
    const bson::View version = change.superseded[i];
    const bson::View next = i + 1 < change.superseded.size()
                                ? change.superseded[i + 1]
                                : change.document.value_or(bson::View());
    new_.key.Assign(collection.layout().live, version);
    for (const BoundTarget& bound : collection.targets()) {
      if (!bound.live || !MayAddArrayMarks(*bound.function, version, next)) continue;
      bound.function->Generate(version, new_.key, new_.entries);
      Mark(bound, new_.entries.multikey());
    }
  }
}

void Batch::Mark(const BoundTarget& bound, uint32_t bits) {
  const std::pair added(bound.target.prefix, bits & ~bound.multikey);
  if (added.second == 0 || std::ranges::find(multikey_, added) != multikey_.end()) return;
  multikey_.push_back(added);
  Layer* const layer = std::exchange(layer_, nullptr);
  for (bits = added.second; bits != 0; bits &= bits - 1) {
    Route(bound, MultikeyKey(std::countr_zero(bits)), "");
  }
  layer_ = layer;
}

// Follows DiffAll. A new version in a layer counts too, since it marks a target even if it is
// withdrawn.
void Batch::MarkUnfed(const DocumentChange& change) {
  const CollectionView& collection = *change.collection;
  const CollectionSchema& schema = *collection.schema_;
  if (scratch_ || schema.unfed.empty()) return;
  std::optional<bson::View> old = change.existed ? change.old_fields : std::nullopt;
  if (change.existed && !old) {
    if (collection.targets().size() > 1) {
      old = old_.document;
    } else if (collection.FindById(change.id_key, stored_)) {
      old = stored_.document();
    }
  }
  const bson::View last = change.document.value_or(bson::View());
  for (const Unfed& unfed : schema.unfed) {
    const bool of_index = unfed.index != kClusterMarks;
    if (of_index && tally_ != nullptr && tally_->IsGivenUp({schema.definition->id, unfed.index})) {
      continue;
    }
    uint32_t bits = 0;
    const auto mark = [&](bson::View version, bson::View next) {
      if (!of_index) {
        new_.key.Assign(schema.desired, version);
        bits |= new_.key.cluster() == ArrayClusterKey() ? 1 : 0;
      } else if (MayAddArrayMarks(*unfed.function, version, next)) {
        unfed.function->generator()->Generate(version, marking_);
        bits |= marking_.multikey();
      }
    };
    if (old) mark(*old, last);
    for (const bson::View version : change.superseded) mark(version, last);
    if (layer_ != nullptr && !last.empty()) mark(last, bson::View());
    KeepMarks(schema, unfed.index, bits);
  }
}

void Batch::KeepMarks(const CollectionSchema& schema, catalog::IndexId index, uint32_t bits) {
  SetMarks(schema, index, bits & ~schema.KeptMarks(index), "");
}

void Batch::ForgetMarks(const CollectionSchema& schema, catalog::IndexId index) {
  SetMarks(schema, index, schema.KeptMarks(index), std::nullopt);
}

void Batch::SetMarks(const CollectionSchema& schema, catalog::IndexId index, uint32_t bits,
                     std::optional<std::string_view> value) {
  if (bits == 0) return;
  const std::pair reread(schema.layout.live.documents().prefix, uint32_t{0});
  if (std::ranges::find(multikey_, reread) == multikey_.end()) multikey_.push_back(reread);
  Layer* const layer = std::exchange(layer_, nullptr);
  for (; bits != 0; bits &= bits - 1) {
    Set(Family::kMeta, records::MarksBase(schema.definition->id),
        records::MarkKey(index, std::countr_zero(bits)), value);
  }
  layer_ = layer;
}

}  // namespace underway::store
