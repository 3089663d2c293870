#pragma once

#include "base/metrics.h"

namespace underway::store {

inline metrics::Counter written_keys("underway_written_keys_total",
                                     "Documents, index entries and records put into memtables.");

}  // namespace underway::store
