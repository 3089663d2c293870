// The terms in which background work uses the cores and the disk. Headers include this and not the
// scheduler.
#pragma once

#include <chrono>
#include <cstddef>
#include <limits>
#include <memory>

namespace underway::runtime {

class Scheduler;

// One for this machine.
std::shared_ptr<Scheduler> MakeScheduler();

using Seconds = std::chrono::duration<double>;

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

enum Direction { kRead, kWrite };

// What background work usually moves at a time. A request waits little behind it, and a disk that
// counts operations still moves many bytes.
inline constexpr size_t kTransferBytes = 256 << 10;

// A file's last bytes, its metadata and the disk's cache.
inline constexpr double kOperationsPerSync = 3;
// A new file's sync, its directory's, and the blocks that record where it lies.
inline constexpr double kOperationsPerFile = 3 * kOperationsPerSync;

struct DiskUse {
  DiskUse& operator+=(const DiskUse& more) {
    bytes += more.bytes;
    operations += more.operations;
    return *this;
  }

  double bytes = 0;
  double operations = 0;
};

}  // namespace underway::runtime
