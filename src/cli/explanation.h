// What `underway jobs explain` makes of each member's account of a job's time.
#pragma once

#include <string>

#include "client/jobs.h"

namespace underway::cli {

// Which member worked longest on the job, and on what it spent the most beyond the median member.
// Empty if no member has an account of it.
std::string WhyLast(const client::SetJobs& members, int64_t id);

// A row for each member and phase, and one for each member's sums.
std::string TimeTable(const client::SetJobs& members, int64_t id);

}  // namespace underway::cli
