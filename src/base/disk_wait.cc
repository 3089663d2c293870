#include "base/disk_wait.h"

#include <array>
#include <mutex>

namespace underway {
namespace {

// Reads are counted in two generations. New ones join the young, and the two change places whenever
// the old has emptied. So a read takes no lock and reads no clock.
std::array<std::atomic<int>, 2> unfinished;
std::atomic<size_t> young = 0;
std::mutex swap_mutex;
int old_unfinished = 0;      // At the last look.
Clock::time_point moved_at;  // When the old generation was last seen to shrink.

}  // namespace

DiskWait::DiskWait() : generation_(unfinished[young]) { ++generation_; }

DiskWait::~DiskWait() { --generation_; }

Clock::duration DiskWait::Longest(Clock::time_point now) {
  const std::lock_guard lock(swap_mutex);
  const int left = unfinished[young ^ 1];
  if (left != 0 && left >= old_unfinished) return std::max(now, moved_at) - moved_at;
  if (left == 0) young ^= 1;
  old_unfinished = unfinished[young ^ 1];
  moved_at = now;
  return {};
}

}  // namespace underway
