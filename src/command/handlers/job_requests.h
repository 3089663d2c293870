// The requests that ask to run as a job.
#pragma once

#include <optional>

#include "command/call.h"
#include "command/handlers/listing_fence.h"

namespace underway::command {

bool AsksForJob(const Request& request);

// Ask once the request is among the open ones. A client that gave up before that may have seen a
// list without it, and repeated the request. One that gives up from now on will find it listed.
std::optional<Error> RefusalOfLateJob(Call& call, const ListingFence::OpenRequest& request);

}  // namespace underway::command
