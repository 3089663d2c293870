// Change streams as cursors: `aggregate` with $changeStream, and its `getMore`.
#pragma once

#include "command/call.h"

namespace underway::command {

bool OpensChangeStream(const Request& request);

// These two are steps of a call, and wait.
void OpenChangeStream(Call& call);
void GetMoreChanges(Call& call);

}  // namespace underway::command
