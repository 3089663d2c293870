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
Clock::time_point swapped_at;

}  // namespace

DiskWait::DiskWait() : generation_(unfinished[young]) { ++generation_; }

DiskWait::~DiskWait() { --generation_; }

Clock::duration DiskWait::Longest(Clock::time_point now) {
  const std::lock_guard lock(swap_mutex);
  if (unfinished[young ^ 1] != 0) return std::max(now, swapped_at) - swapped_at;
  young ^= 1;
  swapped_at = now;
  return {};
}

}  // namespace underway
