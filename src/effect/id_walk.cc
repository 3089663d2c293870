#include "effect/id_walk.h"

#include "bson/builder.h"
#include "bson/compare.h"

namespace underway::effect {
namespace {

bool Precedes(bson::View a, bson::View b) {
  return !b.empty() && (a.empty() || bson::Compare(a["_id"], b["_id"]) < 0);
}

}  // namespace

void IdWalk::Offer(std::optional<bson::View> document) {
  CHECK(!ended_);
  ended_ = !document || Precedes(range_.last, *document);
  if (ended_ || !Precedes(range_.through, *document)) return;
  CHECK(ahead_.empty() || Precedes(ahead_.back(), *document));
  ahead_.push_back(bson::Builder().Add("_id", (*document)["_id"]).Finish());
}

IdRange IdWalk::After(size_t count) const {
  return {count == 0 ? range_.through : ahead_.at(count - 1), range_.last};
}

void IdWalk::Advance(size_t count) {
  range_ = After(count);
  ahead_.erase(ahead_.begin(), ahead_.begin() + static_cast<ptrdiff_t>(count));
}

}  // namespace underway::effect
