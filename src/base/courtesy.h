// Keeps background threads out of the way of requests on the same cores.
//
// A woken thread may wait out the running one's time slice, which is milliseconds whatever their
// priorities. So background work offers its core every few tens of microseconds.
#pragma once

namespace underway {

// To about a tenth of the weight of other threads, for the rest of the calling thread's life.
void LowerPriority();

// Cheap. Call it about every 30 microseconds of work, with no lock held. After giving way, the
// thread keeps the core for `keep` times as long as it waited, so saturated cores do not starve it.
void OfferCore(double keep = 0.1);

}  // namespace underway
