// The documents on which a query's filter has failed, as by a division by zero. Thread-safe.
//
// Such a document counts as coming after all results that the sort does not put behind it. So a
// query that has its results before then answers by every plan, and any other fails by every plan.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "filter/filter.h"
#include "query/sort.h"

namespace underway::query {

class Failures {
 public:
  // Borrows `sort`. Until this is called, Add throws its failure, as suits a reader of all results.
  void Defer(bson::View sort, const collation::Collator* collator);
  void StopDeferring() { defers_ = false; }

  // `document` has the fields of the sort, here and below.
  void Add(const filter::Undecided& failure, bson::View document);

  bool MayPrecedeResults() const { return any_ && !sort_.empty(); }
  void ThrowIfBefore(bson::View document);
  void ThrowIfAny();

 private:
  bool defers_ = false;
  bson::View sort_;
  const collation::Collator* collator_ = nullptr;
  std::atomic<bool> any_ = false;

  std::mutex mutex_;
  std::optional<SortKey> key_;
  std::optional<filter::Undecided> first_;  // In the order of the sort.
  std::string first_key_;
};

}  // namespace underway::query
