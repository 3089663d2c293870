#pragma once

#include <array>

#include "base/metrics.h"

namespace underway::runtime {

// Running totals of the time that requests have waited, and of what they ask of the disk.
struct Waits {
  metrics::Distribution socket;     // For a core.
  metrics::Distribution log_syncs;  // For the disk.
  int64_t table_reads = 0;          // How often, likewise.
  Clock::duration apply_lag{};      // Of the oldest entry now.
  int64_t log_bytes = 0;
  int64_t read_bytes = 0;                 // From the disk, by any thread.
  std::array<int64_t, 2> capped_bytes{};  // By Direction: Machine::Moved.
};

// Those that this process has recorded.
Waits RecordedWaits();

}  // namespace underway::runtime
