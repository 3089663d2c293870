#include "raft/apply_feed.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"

namespace underway::raft {

void ApplyFeed::Flush() {
  const Limits& limits = node_.limits();
  unsynced_.Acknowledge(node_.log.durable());
  if (node_.installing || load_ != 0) return;
  // In batches, so that the next one is on its way while one is applied.
  const size_t batch_bytes = limits.apply_bytes / 4 + 1;
  while (window_.bytes() < limits.apply_bytes) {
    const bool runs_ahead = unsynced_.bytes() < limits.unsynced_apply_bytes;
    const Position limit = runs_ahead ? node_.commit : node_.durable_commit();
    if (handed_ >= limit) return;
    if (handed_ + 1 < node_.log.first_cached()) {
      load_ = node_.RequestLoad(handed_ + 1, limit, batch_bytes);
      return;
    }
    Hand(node_.log.Copy(handed_ + 1, limit, batch_bytes, node_.out.apply));
  }
}

bool ApplyFeed::OnLoaded(uint64_t load_id, std::vector<Entry>& entries) {
  if (load_id != load_) return false;
  load_ = 0;
  const size_t bytes = node_.log.KeepCurrent(handed_ + 1, entries);
  if (entries.empty() || node_.installing) return true;
  CHECK(entries.back().position <= node_.commit);
  std::ranges::move(entries, std::back_inserter(node_.out.apply));
  Hand(bytes);
  return true;
}

void ApplyFeed::Hand(size_t bytes) {
  handed_ = node_.out.apply.back().position;
  window_.Add(handed_, bytes);
  if (handed_ > node_.log.durable()) unsynced_.Add(handed_, bytes);
}

void ApplyFeed::OnApplied(Position position) {
  CHECK(position <= handed_);
  node_.applied = std::max(node_.applied, position);
  window_.Acknowledge(position);
}

void ApplyFeed::Restart(Position applied) {
  node_.applied = handed_ = applied;
  node_.out.apply.clear();
  window_.Clear();
  unsynced_.Clear();
  load_ = 0;
}

}  // namespace underway::raft
