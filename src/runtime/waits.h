#pragma once

#include <array>

#include "base/metrics.h"

namespace underway::runtime {

// Running totals of what requests ask of the disk, and of how long they wait for it.
struct Waits {
  metrics::Distribution log_syncs;
  int64_t table_reads = 0;
  int64_t log_bytes = 0;
  int64_t read_bytes = 0;                 // From the disk, by any thread.
  std::array<int64_t, 2> capped_bytes{};  // By Direction: Machine::Moved.
};

// Those that this process has recorded.
Waits RecordedWaits();

}  // namespace underway::runtime
