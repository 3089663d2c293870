// Rewrites a pipeline into one that gives the same documents.
#pragma once

#include "bson/value.h"
#include "expr/variables.h"

namespace underway::aggregate {

// The array `stages` as a document with one field for each stage. Shorthands are spelled out, and
// conditions, sorts and pages move to the front if they can, where a plan sees them.
bson::Document Rewrite(bson::View stages, const expr::Variables& variables);

}  // namespace underway::aggregate
