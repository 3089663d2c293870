// Warms a migration's new copy around its switch. See store/documents/warmer.h.
#pragma once

#include "job/round.h"

namespace underway::job {

// Each ends early if the job is interrupted.
void WarmBeforeSwitch(const Environment& env, catalog::CollectionId collection);
void WarmAfterSwitch(const Environment& env, const std::shared_ptr<const store::Snapshot>& before,
                     catalog::CollectionId collection);

}  // namespace underway::job
