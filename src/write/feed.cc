#include "write/feed.h"

#include "write/sequencer.h"

namespace underway::write {

Feed::Feed(Sequencer& sequencer, const Basis& basis, std::function<bool(const Batch&)> disturbs)
    : sequencer_(sequencer), collection_(basis.collection()), disturbs_(std::move(disturbs)) {
  const std::lock_guard lock(sequencer_.mutex_);
  sequencer_.Enter(basis.term);
  const Position position = basis.snapshot->position();
  if (sequencer_.floor_ > position) throw Wait{0, "the set is overloaded"};
  if (collection_ == 0) return;
  for (const auto& batch : sequencer_.tail_.After(collection_, position)) Add(batch);
  sequencer_.feeds_.push_back(this);
}

Batches Feed::Take() {
  const std::lock_guard lock(sequencer_.mutex_);
  items_ = bytes_ = 0;
  return std::exchange(waiting_, {});
}

bool Feed::HeldBack() const {
  const std::lock_guard lock(sequencer_.mutex_);
  return sequencer_.HoldsBack(collection_, this);
}

bool Feed::TryLock() {
  const std::lock_guard lock(sequencer_.mutex_);
  if (sequencer_.HoldsBack(collection_, this)) return false;
  return locked_ = true;
}

void Feed::Close() {
  const std::lock_guard lock(sequencer_.mutex_);
  std::erase(sequencer_.feeds_, this);
}

void Feed::Add(const std::shared_ptr<const Batch>& batch) {
  waiting_.push_back(batch);
  items_ += batch->items.size() + batch->piece_item_count();
  bytes_ += batch->bytes;
}

bool Feed::HoldsBackOthers() const {
  return locked_ || bytes_ > kMaxBytes || items_ > capacity_.load(std::memory_order_relaxed);
}

}  // namespace underway::write
