// Checks who leads a settled set, and how soon. The faults are over when each of these returns.
#pragma once

#include "sim/clients.h"

namespace underway::sim {

// The leader is cut off from a minority, and a disk of the rest hangs, or every disk is slow.
void CheckPartialPartition(World& world, Clients& clients);
// The leader's process is killed under writes.
void CheckQuickFailover(World& world, Clients& clients);
// The voters get priorities, and the preferred one restarts.
void CheckPriorities(World& world, Clients& clients);

// Gives every member the default priority again.
void ResetPriorities(World& world);

}  // namespace underway::sim
