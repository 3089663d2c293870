// Matches a partial filter in one pass over a document, however many conditions it has.
#pragma once

#include <span>
#include <vector>

#include "bson/value.h"
#include "filter/node.h"

namespace underway::index {

// Whether a partial filter may have it.
bool IsPartialOperator(const filter::Node& node);

// The same answer as filter::Matches.
bool MatchesInOnePass(const filter::Node& root, bson::View document);
// Of several filters, which share the pass.
std::vector<bool> MatchesInOnePass(std::span<const filter::Node* const> roots, bson::View document);

}  // namespace underway::index
