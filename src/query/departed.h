// Keeps firms that have moved to another set out of answers. See blocks.h.
//
// Every plan is opened through here, and gets one more condition, so no kind of plan needs to know.
// A set with no write block pays one test of its catalog. Once a firm's documents are removed,
// plans are as they were before it left.
#pragma once

#include "query/blocks.h"
#include "query/find.h"
#include "store/snapshot.h"

namespace underway::query {

// Those of the collection, which need not exist. Thread-safe, and quick when it is repeated.
Blocks BlocksOn(const store::Snapshot& snapshot, std::string_view ns);

struct Guard {
  Blocks blocks;  // They own what the filter adds.
  filter::Filter filter;
};

inline bool MayMeetDeparted(const store::Snapshot& snapshot, const Query& query) {
  return !snapshot.catalog().write_blocks.empty() && !query.with_departed;
}

// The query without departed firms' documents. Throws if it names such a firm.
Query WithoutDeparted(const store::Snapshot& snapshot, std::string_view ns, Query query);

}  // namespace underway::query
