// How many operations of each kind clients have asked for: serverStatus's `opcounters`.
#pragma once

#include "base/metrics.h"

namespace underway::command::counters {

inline metrics::Counter inserts("underway_inserts_total", "Documents that clients sent to insert.");
inline metrics::Counter updates("underway_updates_total", "Update statements.");
inline metrics::Counter deletes("underway_deletes_total", "Delete statements.");
inline metrics::Counter queries("underway_queries_total", "Find commands.");
inline metrics::Counter get_mores("underway_get_mores_total", "Further batches of cursors.");
inline metrics::Counter commands("underway_commands_total", "All other commands.");

}  // namespace underway::command::counters
