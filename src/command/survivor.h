// Whether a Node.js client that reads from a member with no leader has a direct connection.
//
// Its requests do not say, and a client of the whole set may keep an old view for any length of
// time. But a refusal ends that view, so only a direct client comes back with the same read.
//
// Invariant: a connection counts as direct only for a read whose member was chosen after a refusal.
#pragma once

#include "command/call.h"
#include "command/topology.h"

namespace underway::command {

// True if the read is to be answered from what this member has, and false if only a leader can tell
// how far to catch up. Throws the refusal that finds out.
bool IsChosenAsSurvivor(Call& call);

// For a handshake that is answered with `view`.
void GreetAsSurvivor(Call& call, const Topology::View& view);

}  // namespace underway::command
