#pragma once

#include <vector>

#include "base/types.h"
#include "bson/value.h"
#include "job/runner.h"

namespace underway::job {

// See Engine::List. The fields are described in docs/jobs.md. It does no I/O.
// `few_enforcers`: this member leads, and Engine::Enforcers are no majority.
std::vector<bson::Document> ListJobs(const store::Snapshot& snapshot, const Runner& runner,
                                     const std::vector<MemberId>& voters, bool all,
                                     bool few_enforcers = false);

}  // namespace underway::job
