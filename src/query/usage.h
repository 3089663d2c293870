// Counts the uses of indexes, for IndexUses in find.h. Thread-safe, and threads rarely meet.
#pragma once

#include <cstdint>

namespace underway::query {

void CountIndexUse(uint64_t id);

}  // namespace underway::query
