// Picks documents of a collection by their ranks, so that each set of that many is equally likely.
// It passes over the others in column files, and reads only those that it picks.
#pragma once

#include <memory>

#include "query/source.h"

namespace underway::query {

// Whether that costs less than reading them all.
bool IsWorthSampling(const store::CollectionView& collection, int64_t size);

// Yields `size` documents in stored order. It ignores the filter.
std::unique_ptr<Source> OpenSample(int64_t size, SharedState& shared);

}  // namespace underway::query
