// Times each kind of query and update on its own: one at a time, on the leader.
//
// The requests depend only on the dataset, so two servers that loaded it must give equal digests
// of their answers. Updates touch only scratch invoices, which are removed again.
#pragma once

#include <string>

#include "bench/run.h"

namespace underway::bench {

// {ok, documents, kinds: [{name, runs, p50Ms, p99Ms, rows, digest}]}
bson::Document TimeQueries(client::Client& client, const Options& options, const Hooks& hooks);

std::string QueriesText(bson::View report);

}  // namespace underway::bench
