// Removes a store's leftovers (store/indexes/leftovers.h) in short steps between those of apply.
#pragma once

#include <atomic>
#include <thread>

#include "store/indexes/leftovers.h"
#include "store/store.h"

namespace underway::apply {

// For the apply thread. Its own thread exists only while there is work.
class LeftoverThread {
 public:
  explicit LeftoverThread(store::Store& store) : store_(store) { Observe(); }

  // Call after each step that may have deleted documents.
  void Observe();

 private:
  store::Store& store_;
  store::LeftoverRemover remover_;  // Used only inside steps.
  std::atomic<bool> running_ = false;
  std::jthread thread_;
};

}  // namespace underway::apply
