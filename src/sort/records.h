// Sorts records of a fixed size by moving them, so that they can then be read in order without a
// miss in the cache for each. One thread.
#pragma once

#include <cstddef>
#include <cstdint>

namespace underway::sort {

inline constexpr size_t kLeastRecordWords = 2;
inline constexpr size_t kMostRecordWords = 8;

// A record is a number, and then bytes. The bytes break ties if `by_bytes`, and otherwise the sort
// is stable. `scratch` has room for as many records.
void SortRecords(uint64_t* records, size_t count, size_t words, bool by_bytes, uint64_t* scratch);

}  // namespace underway::sort
