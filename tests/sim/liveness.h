// Checks that a settled set goes on when a member answers heartbeats and does nothing else.
#pragma once

#include "sim/clients.h"

namespace underway::sim {

// The fault is over when this returns.
void CheckLiveness(World& world, Clients& clients);

}  // namespace underway::sim
