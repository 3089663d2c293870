// Tells a stalled disk from a paused machine.
//
// A host's quota of processor time stops a virtual machine on the same beat as a cap stops its
// disk. But then a thread that only sleeps is late too. One does so while there are long waits.
#pragma once

#include "base/types.h"

namespace underway {

// Whether a pause can explain a wait that began then and has just ended. Any thread.
bool MachinePaused(Clock::time_point began, Clock::duration wait);

}  // namespace underway
