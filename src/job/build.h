// Takes the targets of one build or migration through scan, merge and drain.
//
// Why the result is exact: from the job's first step, apply keeps the latest put or delete of every
// changed entry in a side buffer. An entry with a side record takes the newest. One without has not
// changed since then, so whichever snapshot scanned it saw it right. The same holds for a range
// that is scanned again, at any time before the drain.
#pragma once

#include <functional>

#include "job/plan.h"
#include "job/round.h"
#include "job/segment.h"

namespace underway::job {

// Begins the work or resumes it from its checkpoint. Returns once the result is complete and
// durable, in which case it has called `on_durable`, or soon after an interrupt, at a checkpoint.
// After a throw, the next call resumes from the last one.
void Build(const Context& context, const Work& work, const std::function<void()>& on_durable);

// Carries out Work::Kind::kDiscard.
void Discard(store::Store& store, const Work& work);

// Removes every run that no checkpoint names. No job may be running.
void RemoveStrayRuns(store::Store& store);

}  // namespace underway::job
