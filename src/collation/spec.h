// Collations as clients write them, such as {locale: "en", strength: 2}.
#pragma once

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

}  // namespace underway::collation
