// Sets and ranges of `_id`s, in the order that spans all their types. No I/O.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "bson/value.h"

namespace underway::mirror {

using Ids = absl::btree_map<std::string, bson::OwnedValue>;  // By bson::Key.

void Add(Ids& ids, bson::Value id);
bson::Document IdDocument(bson::Value id);  // {_id: id}

// From one {_id} up to, but not including, another. No bound lies past MaxKey, so the range from
// MaxKey to itself stands for that one `_id`.
struct Range {
  bool IsMaxKey() const { return from["_id"].is(bson::Type::kMaxKey); }
  bool operator==(const Range&) const = default;

  bson::Document from;
  bson::Document to;
  bool excludes_from = false;
};

void Fields(Range& range, auto&& field) {
  field("from", range.from);
  field("to", range.to);
  field("excludesFrom", range.excludes_from);
}

// Ranges that hold every `_id` once, cut at every `step`th of `samples`.
std::vector<Range> CutAt(const Ids& samples, size_t step = 1);

// Whether they still hold every `_id`, as CutAt gave them.
bool HoldAll(const std::vector<Range>& ranges);

void EraseWithin(Ids& ids, const Range& range);

}  // namespace underway::mirror
