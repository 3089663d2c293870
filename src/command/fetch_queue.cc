#include "command/fetch_queue.h"

#include "runtime/event_loop.h"
#include "store/store.h"

namespace underway::command {
namespace {

// More would save little, and each may wait for the slowest read of its batch.
constexpr size_t kMostTogether = 16;
// For 160,000 reads a second that take 1 ms each. The kernel queues 256 for a disk, and past that
// puts a thread to sleep for each one, the log's too.
constexpr size_t kMostUnderWay = 160;

}  // namespace

void FetchQueue::Add(store::ColdFetch::Wanted wanted, Ended ended) {
  thread_local bool posted = false;
  if (!std::exchange(posted, true)) {
    runtime::EventLoop::Current()->Post([this] {
      posted = false;
      StartBatches();
    });
  }
  const std::lock_guard lock(mutex_);
  if (batches_.empty() || batches_.back().wanted.size() == kMostTogether) {
    batches_.emplace_back().wanted.reserve(kMostTogether);
    batches_.back().ended.reserve(kMostTogether);
  }
  batches_.back().wanted.push_back(std::move(wanted));
  batches_.back().ended.push_back(std::move(ended));
  ++waiting_;
}

FetchQueue::Batch FetchQueue::Take() {
  const std::lock_guard lock(mutex_);
  if (batches_.empty() || under_way_ + kMostTogether > kMostUnderWay) return {};
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  waiting_ -= batch.wanted.size();
  under_way_ += batch.wanted.size();
  return batch;
}

void FetchQueue::StartBatches() {
  for (Batch batch = Take(); !batch.wanted.empty(); batch = Take()) {
    pool_.Post([this, batch = std::move(batch)]() mutable { Work(std::move(batch)); });
  }
}

void FetchQueue::Work(Batch batch) {
  while (!batch.wanted.empty()) {
    store::ColdFetch::Run(*store_.Current(), batch.wanted, [&](size_t number, bool needed_disk) {
      --under_way_;
      std::exchange(batch.ended[number], nullptr)(needed_disk);
    });
    batch = Take();
    StartBatches();
  }
}

}  // namespace underway::command
