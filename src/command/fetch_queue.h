// The documents that requests wait for, which the disk pool fetches several at a time. Thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "base/pool.h"
#include "store/documents/cold_fetch.h"

namespace underway::store {
class Store;
}

namespace underway::command {

class FetchQueue {
 public:
  using Ended = std::function<void(bool needed_disk)>;

  // The pool must stop before this ends.
  FetchQueue(store::Store& store, Pool& pool) : store_(store), pool_(pool) {}

  // On a network thread. The fetch begins no sooner than the end of that thread's round.
  void Add(store::ColdFetch::Wanted wanted, Ended ended);
  size_t waiting() const { return waiting_; }

 private:
  struct Batch {
    std::vector<store::ColdFetch::Wanted> wanted;
    std::vector<Ended> ended;
  };

  // Empty if nothing waits, or the disk has enough to do.
  Batch Take();
  void StartBatches();
  void Work(Batch batch);

  store::Store& store_;
  Pool& pool_;
  std::mutex mutex_;
  std::deque<Batch> batches_;  // Only the last may have room.
  std::atomic<size_t> waiting_ = 0;
  std::atomic<size_t> under_way_ = 0;
};

}  // namespace underway::command
