// Gives back the space of large files a little at a time.
//
// Freeing a whole table at once holds up the log's syncs for tens of milliseconds: the kernel drops
// its pages, and may have the disk discard its blocks. Even in steps, a virtual machine may hand
// those pages back to its host, and lose its network meanwhile. Pages that are used again at once
// cost nothing, so files shrink as fast as others grow, and beyond that only slowly.
//
// A file that waits is also mapped, though never read. If only its descriptor held it, the kernel
// would free it among a killed member's sockets, and they would close that much later. The memory,
// and so the file, outlasts them (cli/sentinel.h).
//
// Invariant: a file shrinks only once it has no name and nobody else has it open. While any waits,
// writing takes no more of the disk.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>

#include "base/pool.h"

namespace underway::engine {

// Thread-safe.
class DeleteScheduler {
 public:
  // The pace when nothing is written, unless what waits would then take over a quarter of an hour.
  explicit DeleteScheduler(int64_t least_bytes_per_second = 8 << 20)
      : least_bytes_per_second_(least_bytes_per_second) {}
  // Frees what is left.
  ~DeleteScheduler();

  // Calls `unlink`, which removes that name.
  void Remove(const std::string& path, const std::function<void()>& unlink);
  // Another file has grown by this much.
  void Wrote(int64_t bytes);
  // Not yet given back. It is at once if the disk runs short, so it counts as free.
  int64_t waiting_bytes() const;

 private:
  void Shrink(int fd, void* hold, int64_t bytes);
  bool AwaitStep(int fd);
  bool Freed(int64_t bytes);
  bool Crowded() const;  // The caller holds the lock.

  const int64_t least_bytes_per_second_;
  mutable std::mutex mutex_;
  std::condition_variable owed_;
  int64_t waiting_files_ = 0;
  int64_t waiting_bytes_ = 0;
  int64_t owed_bytes_ = 0;  // The part of those that is due.
  bool stopping_ = false;
  Pool thread_{"delete", 1};
};

}  // namespace underway::engine
