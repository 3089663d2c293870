// Collations as clients write them, such as {locale: "en", strength: 2}.
#pragma once

#include <optional>

#include "bson/value.h"
#include "collation/fwd.h"

namespace underway::collation {

// The collator that a client asks for: `otherwise` if `spec` is empty, and null if it names the
// simple collation. Throws if it is not valid.
const Collator* Parse(bson::View spec, const Collator* otherwise = nullptr);

// From Collator::spec, as any release stored it. A locale that ICU has since dropped takes the
// rules of its parent.
const Collator* Load(bson::View spec);

// The `collation` that asks for exactly this collator, which may be null.
bson::View SpecOf(const Collator* collator);

// For bson/record.h. A collator is stored as its spec, and the simple one as nothing.
void RecordField(const Collator*& collator, auto&& field) {
  std::optional<bson::Document> spec;
  if (collator != nullptr) spec.emplace(SpecOf(collator));
  field("collation", spec);
  if (spec && collator == nullptr) collator = Load(*spec);
}

}  // namespace underway::collation
