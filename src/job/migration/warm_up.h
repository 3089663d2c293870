// Warms a migration's new copy around its switch. See store/documents/warmer.h.
//
// At the switch every lookup turns to tables that no request has read. Unwarmed, a busy member's
// reads of the disk treble at once, and its requests fall seconds behind.
#pragma once

#include "job/round.h"

namespace underway::job {

// Each ends early if the job is interrupted.

// Reads what requests will need from the disk, until little of that is left, or for a share of
// `worth`: the time that the job has run, or has waited since it last did this.
void Rehearse(const Environment& env, catalog::CollectionId collection, Clock::duration worth);
// With the turn to switch in hand, so that it is fresh.
void WarmBeforeSwitch(const Environment& env, catalog::CollectionId collection);
void WarmAfterSwitch(const Environment& env, const std::shared_ptr<const store::Snapshot>& before,
                     catalog::CollectionId collection);

}  // namespace underway::job
