// A member without a leader cannot know that a user has been dropped. So under --auth, what takes
// the set over or copies all of it needs the members' key besides a login.
#pragma once

#include "command/call.h"

namespace underway::command {

// Throws Code::kUnauthorized unless authentication is off or the command's `keyProof` is right.
void RequireKeyProof(Call& call);

}  // namespace underway::command
