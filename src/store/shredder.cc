#include "store/shredder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/types.h"

namespace underway::store {
namespace {

constexpr int64_t kStepBytes = 2 << 20;
constexpr int kRestPerStep = 4;
constexpr Clock::duration kLongestRest = std::chrono::milliseconds(20);
// Each holds a descriptor. Past half of this there are no rests, and past all of it no steps.
constexpr int kMostWaitingFiles = 256;
// With less free, somebody may be waiting for the space.
constexpr uint64_t kLeastFreeBytes = uint64_t{2} << 30;

// The kernel grants a write lease only on a file that is open nowhere else.
bool IsOursAlone(int fd) {
  struct stat status{};
  if (fstat(fd, &status) != 0 || status.st_nlink != 0) return false;
  // A lease that is broken sends this signal, which unlike SIGIO is ignored.
  if (fcntl(fd, F_SETSIG, SIGURG) != 0 || fcntl(fd, F_SETLEASE, F_WRLCK) != 0) return false;
  return fcntl(fd, F_SETLEASE, F_UNLCK) == 0;
}

bool HasRoom(int fd) {
  struct statvfs disk{};
  return fstatvfs(fd, &disk) == 0 && disk.f_bavail * disk.f_frsize >= kLeastFreeBytes;
}

}  // namespace

void Shredder::Remove(const std::string& path, const std::function<void()>& unlink) {
  const int fd = open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK);
  unlink();
  if (fd < 0) return;
  const int64_t bytes = lseek(fd, 0, SEEK_END);
  if (bytes <= kStepBytes || waiting_ >= kMostWaitingFiles || !HasRoom(fd)) {
    close(fd);
    return;
  }
  ++waiting_;
  thread_.Post([this, fd, bytes] {
    if (IsOursAlone(fd)) Shred(fd, bytes);
    close(fd);
    --waiting_;
  });
}

void Shredder::Shred(int fd, int64_t bytes) {
  while (bytes > 0 && HasRoom(fd)) {
    const Clock::time_point began = Clock::now();
    bytes = (bytes - 1) / kStepBytes * kStepBytes;
    if (ftruncate(fd, bytes) != 0) return;
    if (waiting_ > kMostWaitingFiles / 2) continue;
    std::this_thread::sleep_for(std::min(kLongestRest, (Clock::now() - began) * kRestPerStep));
  }
}

}  // namespace underway::store
