// Warms a migration's new copy around its switch. See store/warmer.h.
#pragma once

#include "job/round.h"
#include "store/warmer.h"

namespace underway::job {

// Each ends early if the job is interrupted.
void WarmBeforeSwitch(const Environment& env, catalog::CollectionId collection);
void WarmAfterSwitch(const Environment& env, store::Warmer& warmer);

}  // namespace underway::job
