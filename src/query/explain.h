// Describes plans with MongoDB's names for stages, so that its tools can read them.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/types.h"
#include "bson/value.h"
#include "query/candidate.h"
#include "query/find.h"

namespace underway::query {

struct Explanation {
  std::string_view ns;
  bson::View filter;
  bson::View sort;
  int64_t skip = 0;
  int64_t limit = 0;
  std::span<const Candidate> candidates;  // the winner first; none if there is no collection
  bson::Document source;                  // in their place, the stage of a plan that has none
  const Stats* stats = nullptr;           // if the plan has run
  Clock::duration elapsed{};
};

bson::Document Describe(const Explanation& explanation);

std::string Summarize(const Candidate& candidate);

}  // namespace underway::query
