// The search of a job's unique indexes for duplicates. It takes no lock and pins no snapshot.
//
// It may run only once Enforce is applied. From then on no write adds a duplicate, so a range that
// was found clean stays clean: across checkpoints, restarts and changes of leader. Ranges end only
// between index keys, since in format 2 a document can move among the entries of one key. So they
// mean the same on every member, and in either format.
#pragma once

#include <functional>
#include <optional>

#include "job/plan.h"
#include "job/round.h"

namespace underway::job {

struct Verdict {
  std::optional<Error> duplicates;  // None means clean.
};

// The job's indexes must be complete here. Empty if it was interrupted. It returns once its last
// checkpoint is saved, but calls `reached` without waiting for that.
std::optional<Verdict> ReachVerdict(const Environment& env, const Work& work,
                                    const std::function<void(const Verdict&)>& reached = {});

// The change that gives this member's checkpoint to later leaders, if it is ahead of the catalog's.
std::optional<catalog::Enforce> UnloggedVerdictProgress(const store::Snapshot& snapshot,
                                                        catalog::JobId job);

}  // namespace underway::job
