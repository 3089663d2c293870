#include "write/searches.h"

#include <utility>

namespace underway::write {

Searches::Listing::Listing(Searches& searches, std::shared_ptr<const store::Snapshot> snapshot,
                           std::function<void()> end)
    : searches_(searches) {
  const std::lock_guard lock(searches_.mutex_);
  search_ =
      searches_.searches_.insert(searches_.searches_.end(), {std::move(snapshot), std::move(end)});
}

Searches::Listing::~Listing() {
  std::list<Search> ended;  // Its snapshot is freed outside the lock.
  const std::lock_guard lock(searches_.mutex_);
  ended.splice(ended.end(), searches_.searches_, search_);
}

bool Searches::EndOldest(Clock::time_point time,
                         const std::function<bool(const store::Snapshot&)>& is_in_the_way) {
  const std::lock_guard lock(mutex_);
  for (Search& search : searches_) {
    if (!search.end || search.began >= time || !is_in_the_way(*search.snapshot)) continue;
    std::exchange(search.end, nullptr)();
    return true;
  }
  return false;
}

}  // namespace underway::write
