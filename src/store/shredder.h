// Private to the store: gives back the space of large files a little at a time.
//
// Freeing a whole table at once holds up the log's syncs for tens of milliseconds: the kernel drops
// its pages, and may have the disk discard its blocks.
//
// Invariant: a file shrinks only once it has no name and nobody else has it open.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

#include "base/pool.h"

namespace underway::store {

class Shredder {
 public:
  // Calls `unlink`, which removes that name. Any thread.
  void Remove(const std::string& path, const std::function<void()>& unlink);

 private:
  void Shred(int fd, int64_t bytes);

  std::atomic<int> waiting_ = 0;  // Files.
  Pool thread_{"shredder", 1};
};

}  // namespace underway::store
