// Finds where in the log a cluster time lies.
#pragma once

#include "base/types.h"

namespace underway::replica {
class Replica;
}

namespace underway::watch {

// A position, at most `applied`, after which come all the events from `time` on, and few others.
// It blocks, and throws kChangeStreamHistoryLost if some of those may be gone.
Position LastBefore(uint64_t time, Position applied, replica::Replica& replica);

}  // namespace underway::watch
