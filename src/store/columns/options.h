// What the store's users can set and see of its column files. None of it changes an answer.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/types.h"
#include "column/limits.h"

namespace underway::store {

struct ColumnOptions {
  static constexpr uint64_t kNoTable = UINT64_MAX;  // For tests and measurements.

  // A smaller table is soon merged, and is read in a millisecond or two. It gets no file.
  uint64_t least_table_bytes = 512 << 10;
  column::Limits limits;
  Clock::duration upkeep_interval = std::chrono::seconds(1);
};

struct ColumnCoverage {
  uint64_t covered_bytes = 0;    // Of the tables of documents that have a column file.
  uint64_t uncovered_bytes = 0;  // Of those that are to get one, or a better one.
  uint64_t column_bytes = 0;
};

}  // namespace underway::store
