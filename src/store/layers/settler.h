// Private to the store: the thread that settles layers, and frees each once no snapshot has it,
// which takes too long for a reader's thread. Thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/types.h"
#include "store/layers/layer.h"

namespace underway::store {

class Store;

class Settler {
 public:
  // About a third of a millisecond of work. See Step::Settle.
  static constexpr uint64_t kSliceBytes = 64 << 10;

  Settler(Store& store, Clock::duration pause);

  void Watch(std::shared_ptr<const Layer> layer);
  // Of the layers not yet freed.
  uint64_t held_bytes() const { return held_bytes_; }

 private:
  void Work(const std::stop_token& stop);
  bool SettleSlice();
  void FreeUnused();

  Store& store_;
  const Clock::duration pause_;
  std::atomic<uint64_t> held_bytes_ = 0;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::vector<std::shared_ptr<const Layer>> layers_;
  bool news_ = false;
  std::jthread thread_;
};

}  // namespace underway::store
