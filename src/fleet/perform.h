// Makes changes in one set, and waits until every reachable member has them. Each bears repeating.
#pragma once

#include <functional>

#include "client/jobs.h"
#include "fleet/changes.h"

namespace underway::fleet {

using ShowJob = std::function<void(int64_t id, const client::SetJobs&)>;

// In their order. The builds of one collection share a scan. A rate of 0 is unlimited.
void Perform(client::Client& client, const Changes& changes, int64_t docs_per_second,
             const ShowJob& show);

}  // namespace underway::fleet
