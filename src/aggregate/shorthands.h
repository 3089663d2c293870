// Spells out the stages that stand for others: $sortByCount, $bucket, $fill, and the sort that
// $setWindowFields needs, which an index may then give.
#pragma once

#include "bson/value.h"
#include "expr/variables.h"

namespace underway::aggregate {

// The array `stages` as a document with one field for each stage.
bson::Document ExpandShorthands(bson::View stages, const expr::Variables& variables);

// How many stages this one may become.
size_t ExpandedCount(std::string_view stage);

}  // namespace underway::aggregate
