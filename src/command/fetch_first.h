// Fetches the one document that a request names by `_id`, before the request runs.
//
// A request that finds out by itself that it needs the disk is unwound and run again, which costs
// about as much as the read. This only warms the caches, so no answer depends on it.
#pragma once

#include "command/call.h"

namespace underway::command {

// Runs `next` as the call's next step, or at once if there is nothing to wait for.
void FetchFirst(Call& call, void (*next)(Call&));

}  // namespace underway::command
