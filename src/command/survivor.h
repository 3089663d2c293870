// Whether a Node.js client that reads from a member with no leader has a direct connection.
//
// Its requests do not say, and a client of the whole set may keep an old view for any length of
// time. But a refusal ends that view, so only a direct client comes back with the same read.
//
// Invariant: a connection counts as direct only for a driver's own retry of a refused read, or once
// the same read in the same session has been refused on it for seconds.
#pragma once

#include "command/call.h"
#include "command/topology.h"

namespace underway::command {

// True if the read is to be answered from what this member has, and false if only a leader can tell
// how far to catch up. Throws the refusal that finds out.
bool IsChosenAsSurvivor(Call& call);

// Whether the reply must have no real cluster time, which would hide a retry on its connection.
bool KeepsMark(const Call& call);

// For a handshake that is answered with `view`.
void GreetAsSurvivor(Call& call, const Topology::View& view);

}  // namespace underway::command
