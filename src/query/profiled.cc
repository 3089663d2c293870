#include "query/profiled.h"

#include "query/profile.h"

namespace underway::query {

std::shared_ptr<const Shape> ShapeOf(const Query& query) {
  const filter::Filter* filter = query.AskedFilter();
  return filter != nullptr ? Shape::Of(filter->root(), query.sort, query.collator)
                           : Shape::Of({}, query.sort, query.collator);
}

void Batches::End(const Plan& plan) {
  if (!began_ || ns_.empty()) return;
  const Clock::time_point now = Clock::now();
  const Clock::duration time = now - *std::exchange(began_, std::nullopt);
  const Stats before = std::exchange(recorded_, plan.stats());
  Record(ns_, shape_, plan.Summary(),
         {.count = std::exchange(counted_, true) ? 0 : 1,
          .time = time,
          .longest = time,
          .work = {.returned = recorded_.returned - before.returned,
                   .keys_examined = recorded_.keys_examined - before.keys_examined,
                   .documents_examined = recorded_.documents_examined - before.documents_examined}},
         now, tenant_);
}

}  // namespace underway::query
