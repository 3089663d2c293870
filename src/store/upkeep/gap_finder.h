// Looks for gaps around a sample of the keys that are deleted, so that the first reader after mass
// deletes need not step over them. It reads only what is in memory. Thread-safe.
#pragma once

#include <atomic>

#include "base/pool.h"

namespace underway::store {

class Store;

class GapFinder {
 public:
  explicit GapFinder(Store& store) : store_(store) {}

  // After a step that has left samples in Gaps.
  void Wake();

 private:
  void Work();

  Store& store_;
  std::atomic<bool> posted_ = false;
  Pool thread_{"gaps", 1};
};

}  // namespace underway::store
