#include "base/pool.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace {

thread_local size_t possible_cpus = 0;

}  // namespace

// Replaces the C library's in this program. The kernel refuses a mask without a bit for each CPU.
int sched_getaffinity(pid_t pid, size_t bytes, cpu_set_t* mask) noexcept {
  if (bytes * 8 < possible_cpus) {
    errno = EINVAL;
    return -1;
  }
  std::memset(mask, 0, bytes);
  return syscall(SYS_sched_getaffinity, pid, bytes, mask) < 0 ? -1 : 0;
}

namespace underway {
namespace {

int CoresAmong(size_t cpus) {
  possible_cpus = cpus;
  const int cores = AvailableCores();
  possible_cpus = 0;
  return cores;
}

TEST(AvailableCores, FollowsAffinityOnTheLargestKernel) {
  EXPECT_EQ(CoresAmong(8192), AvailableCores());
}

TEST(AvailableCores, IsPositiveIfTheKernelDoesNotSay) { EXPECT_GE(CoresAmong(SIZE_MAX), 1); }

}  // namespace
}  // namespace underway
