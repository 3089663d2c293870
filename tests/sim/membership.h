// Checks that no founding and no change of members stops or replaces a settled set.
#pragma once

#include "sim/clients.h"

namespace underway::sim {

// Links are cut and a member may be down. Members are then removed, demoted and hidden at random,
// and the set must take writes after each change that it accepts. Last, the founders are emptied
// beside any other members that remain. The set does not come back.
void CheckChangesOfMembers(World& world, Clients& clients);

}  // namespace underway::sim
