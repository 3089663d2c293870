#include "query/failures.h"

namespace underway::query {

void Failures::Defer(bson::View sort, const collation::Collator* collator) {
  defers_ = true;
  sort_ = sort;
  collator_ = collator;
}

void Failures::Add(const filter::Undecided& failure, bson::View document) {
  if (!defers_) throw filter::Undecided(failure);
  const std::lock_guard lock(mutex_);
  if (!sort_.empty() && !key_) key_.emplace(sort_, collator_);
  const std::string_view key = key_ ? key_->Of(document) : "";
  if (first_ && key >= first_key_) return;
  first_ = failure;
  first_key_ = key;
  any_ = true;
}

void Failures::ThrowIfBefore(bson::View document) {
  const std::lock_guard lock(mutex_);
  if (first_ && key_ && first_key_ < key_->Of(document)) throw filter::Undecided(*first_);
}

void Failures::ThrowIfAny() {
  if (!any_) return;
  const std::lock_guard lock(mutex_);
  throw filter::Undecided(*first_);
}

}  // namespace underway::query
