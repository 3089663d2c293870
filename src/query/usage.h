// Counts the uses of indexes, for IndexUses in find.h. Thread-safe, and threads rarely meet.
#pragma once

#include "catalog/catalog.h"

namespace underway::query {

void CountIndexUse(const catalog::Index& index);
void CountIdIndexUse(const catalog::Collection& collection);

}  // namespace underway::query
