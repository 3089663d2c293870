// Makes clients take turns in pools, so that one with a long queue delays only itself. Thread-safe.
//
// Invariant: a pool's own queue has one place for each task here, so its length still measures its
// load. Whichever place comes up runs the oldest task of the client whose turn it is.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "base/pool.h"

namespace underway::runtime {

// It must outlive the pools' work.
class FairQueue {
 public:
  void Post(Pool& pool, ClientId client, std::function<void()> task);

 private:
  struct Line {
    std::map<ClientId, std::list<std::function<void()>>> tasks;  // No list is empty.
    std::list<ClientId> turns;
  };

  std::function<void()> Take(const Pool& pool);

  std::mutex mutex_;
  std::map<const Pool*, Line> lines_;
};

}  // namespace underway::runtime
