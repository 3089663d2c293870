// Measures how long requests lie in their sockets, which is where they wait when the network
// threads have no core. The kernel stamps each packet as it arrives.
#pragma once

#include "base/fair_shares.h"

namespace underway::wire {

void StampArrivals(int fd);

// Before each read of such a socket. Some of the calls add to metrics::request_wait.
// Returns whether what it reads should be refused: it has waited too long, and so has all that this
// thread has read for a second. A share is always served, however long the queue.
bool SampleWait(int fd, ClientId client);

}  // namespace underway::wire
