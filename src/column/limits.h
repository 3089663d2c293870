#pragma once

#include <cstdint>

namespace underway::column {

struct Limits {
  uint32_t group_rows = 8192;
  // Columns of long values are kept while a group takes less of what its rows take in the table.
  double table_share = 0.12;
};

}  // namespace underway::column
