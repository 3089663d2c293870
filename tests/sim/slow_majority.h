// Checks who leads a settled set once its leader is cut off from a minority, and disks turn slow.
#pragma once

#include "sim/clients.h"

namespace underway::sim {

// The faults are over when this returns.
void CheckSlowMajority(World& world, Clients& clients);

}  // namespace underway::sim
