#pragma once

#include <cstdint>

namespace underway::column {

struct Limits {
  uint32_t group_rows = 8192;
  double table_share = 0.12;  // The most that a group takes, of what its rows take in the table.
};

}  // namespace underway::column
