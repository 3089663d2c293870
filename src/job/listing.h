#pragma once

#include <set>
#include <vector>

#include "base/types.h"
#include "bson/value.h"
#include "job/runner.h"

namespace underway::job {

// See Engine::List. The fields are described in docs/jobs.md. It does no I/O.
// `lacking`: if this member leads and Engine::Enforcers are no majority, the builds that others
// lack.
std::vector<bson::Document> ListJobs(const store::Snapshot& snapshot, const Runner& runner,
                                     const std::vector<MemberId>& voters, bool all,
                                     const std::set<catalog::JobId>& lacking = {});

}  // namespace underway::job
