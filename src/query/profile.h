// What each shape of query has cost in this process, and the log of slow ones. Thread-safe, and
// threads rarely meet.
//
// It is bounded: when the table is full, the shapes that have lately cost least are forgotten. A
// lookup by _id alone is not counted, so it pays nothing.
#pragma once

#include <string>
#include <vector>

#include "base/types.h"
#include "query/find.h"
#include "query/shape.h"

namespace underway::query {

struct Cost {
  void operator+=(const Cost& other);

  int64_t count = 0;
  Clock::duration time{};     // While a request had the plan open.
  Clock::duration longest{};  // Of one batch.
  Stats work;
};

struct ShapeProfile {
  std::string ns;
  std::shared_ptr<const Shape> shape;
  std::string plan;  // The latest.
  Clock::time_point last_run;
  Cost cost;
};

// Adds one batch of a query, which ended at `now`.
void Record(std::string_view ns, const std::shared_ptr<const Shape>& shape, std::string plan,
            const Cost& cost, Clock::time_point now,
            const std::shared_ptr<Tenant>& tenant = nullptr);

// By all queries since the member started.
int64_t DocumentsExamined();

// The costliest first.
std::vector<ShapeProfile> ShapeProfiles();

// Queries and requests that take this long are logged.
inline constexpr std::chrono::milliseconds kDefaultSlowThreshold{1000};
std::chrono::milliseconds SlowThreshold();
void SetSlowThreshold(std::chrono::milliseconds threshold);

}  // namespace underway::query
