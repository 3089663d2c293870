// Reading what sets have, all at once.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/jobs.h"
#include "fleet/brake.h"
#include "fleet/schema.h"

namespace underway::fleet {

// Of "DATABASE.COLLECTION", "DATABASE", or with an empty scope the whole set.
Schema ObserveSchema(client::Client& client, const std::string& scope = "");

// Of the members that answer.
Readings TakeReadings(client::Client& client);

// The rows of $indexStats on one member.
std::vector<bson::Document> IndexStatistics(client::Client& client, const std::string& address,
                                            const client::Namespace& ns);

// Calls `work(i, client)` for each set, up to `width` at a time. Returns each one's failure.
std::vector<std::optional<Error>> ForEachSet(
    const std::vector<client::Uri>& sets, const std::function<void(size_t, client::Client&)>& work,
    size_t width = SIZE_MAX);

}  // namespace underway::fleet
