#include "query/profiled.h"

#include <exception>

#include "query/profile.h"

namespace underway::query {

Profiled::Profiled(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                   const Query& query, std::string_view distinct_path)
    : Execution(std::move(snapshot), ns, query, distinct_path),
      ns_(ns),
      shape_(query.filter != nullptr ? Shape::Of(query.filter->root(), query.sort)
                                     : Shape::Of({}, query.sort)) {}

// An attempt on a network thread that gives up is run again in a pool, and counted there.
Profiled::~Profiled() {
  if (!began_inline_ || std::uncaught_exceptions() == 0) EndBatch();
}

template <class Work>
auto Profiled::InBatch(Operation& op, const Work& work) {
  if (!began_) {
    began_ = Clock::now();
    began_inline_ = op.is_inline();
  }
  try {
    return work();
  } catch (const TooLongForInline&) {
    ns_.clear();
    throw;
  }
}

std::optional<bson::View> Profiled::Next(Operation& op) {
  const std::optional<bson::View> document = InBatch(op, [&] { return Execution::Next(op); });
  if (!document) EndBatch();
  return document;
}

int64_t Profiled::Count(Operation& op) {
  return InBatch(op, [&] { return Execution::Count(op); });
}

size_t Profiled::Park() {
  EndBatch();
  return Execution::Park();
}

bson::Document Profiled::Explain(Operation& op, Verbosity verbosity) {
  ns_.clear();
  return Execution::Explain(op, verbosity);
}

void Profiled::EndBatch() {
  if (!began_ || ns_.empty()) return;
  const Clock::time_point now = Clock::now();
  const Clock::duration time = now - *std::exchange(began_, std::nullopt);
  const Stats before = std::exchange(recorded_, stats());
  Record(ns_, shape_, Summary(),
         {.count = std::exchange(counted_, true) ? 0 : 1,
          .time = time,
          .longest = time,
          .work = {.returned = recorded_.returned - before.returned,
                   .keys_examined = recorded_.keys_examined - before.keys_examined,
                   .documents_examined = recorded_.documents_examined - before.documents_examined}},
         now);
}

}  // namespace underway::query
