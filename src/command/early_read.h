// Lets a follower answer a read by `_id` before it has applied the newest time that the client has
// seen. See apply/unapplied_writes.h.
#pragma once

#include "command/call.h"

namespace underway::command {

struct EarlyRead {
  // The call then has its snapshot, and its reply will not be below the time.
  bool allowed = false;
  // Unless 0: it may be allowed once entries after this one are committed.
  Position known_up_to = 0;
};

EarlyRead JudgeEarlyRead(Call& call, uint64_t time);

}  // namespace underway::command
