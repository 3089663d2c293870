// Rewrites a pipeline into one that gives the same documents.
#pragma once

#include "bson/value.h"
#include "expr/variables.h"

namespace underway::aggregate {

// The array `stages` as a document with one field for each stage. Shorthands are spelled out, and
// each condition that the stages before it cannot affect moves to the front, where a plan sees it.
bson::Document Rewrite(bson::View stages, const expr::Variables& variables);

}  // namespace underway::aggregate
