// Keeps a job's threads out of the way of requests on the same cores.
//
// A woken thread may wait out the running one's time slice, which is milliseconds whatever their
// priorities. So workers run at a low priority and also offer their core every few tens of
// microseconds, at points where they hold no lock. On saturated cores they keep about a tenth.
#pragma once

namespace underway::job {

// For the rest of the calling thread's life.
void LowerPriority();

// Cheap. Call it at least every 50 microseconds of work, with no lock held.
void OfferCore();

}  // namespace underway::job
