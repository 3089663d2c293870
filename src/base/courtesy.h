// Keeps background threads out of the way of requests on the same cores.
//
// A woken thread may wait out the running one's time slice, which is milliseconds whatever their
// priorities. So background work offers its core every few tens of microseconds.
#pragma once

namespace underway {

// Cheap. Call it about every 30 microseconds of work, with no lock held. After giving way, the
// thread keeps the core for `keep` times as long as it waited, so saturated cores do not starve it.
void OfferCore(double keep = 0.2);

}  // namespace underway
