#include "engine/delete_scheduler.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "base/types.h"
#include "runtime/disk_ledger.h"

namespace underway::engine {
namespace {

// A log sync may wait for a whole step. But each can be an operation, of which a disk may have few.
constexpr int64_t kStepBytes = 2 << 20;
constexpr int64_t kSmallFileBytes = 64 << 10;  // These go at once.
constexpr int kRestPerStep = 4;
constexpr Clock::duration kLongestRest = std::chrono::milliseconds(20);
constexpr int64_t kMostWaitSeconds = 900;
constexpr std::chrono::milliseconds kTick{50};
constexpr int64_t kTicksPerSecond = std::chrono::seconds(1) / kTick;
// With more than this due, there are no rests.
constexpr int64_t kMostOwedBytes = 64 << 20;

// Each holds a descriptor. Past half of this there is no waiting, and past all of it no steps.
int64_t MostWaitingFiles() { return std::min<int64_t>(sysconf(_SC_OPEN_MAX) / 16, 4096); }

bool HasNoName(int fd) {
  struct stat status{};
  return fstat(fd, &status) == 0 && status.st_nlink == 0;
}

// The kernel grants a write lease only on a file that is open nowhere else.
bool IsOursAlone(int fd) {
  // A lease that is broken sends this signal, which unlike SIGIO is ignored.
  if (fcntl(fd, F_SETSIG, SIGURG) != 0 || fcntl(fd, F_SETLEASE, F_WRLCK) != 0) return false;
  return fcntl(fd, F_SETLEASE, F_UNLCK) == 0;
}

bool HasRoom(int fd) {
  struct statvfs disk{};
  return fstatvfs(fd, &disk) == 0 && runtime::DiskLedger::RoomIn(disk.f_bavail * disk.f_frsize,
                                                                 runtime::Claim::kDeletedFiles) > 0;
}

}  // namespace

DeleteScheduler::~DeleteScheduler() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  owed_.notify_one();
}

void DeleteScheduler::Remove(const std::string& path, const std::function<void()>& unlink) {
  const int fd = open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK);
  unlink();
  if (fd < 0) return;
  const int64_t bytes = lseek(fd, 0, SEEK_END);
  const bool gently = bytes > kSmallFileBytes && HasNoName(fd) && HasRoom(fd);
  std::unique_lock lock(mutex_);
  if (!gently || waiting_files_ >= MostWaitingFiles()) {
    lock.unlock();
    close(fd);
    return;
  }
  ++waiting_files_;
  waiting_bytes_ += bytes;
  lock.unlock();
  void* const hold = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, fd, 0);
  thread_.Post([this, fd, hold, bytes] { Shrink(fd, hold, bytes); });
}

void DeleteScheduler::Wrote(int64_t bytes) {
  const std::lock_guard lock(mutex_);
  owed_bytes_ = std::min(owed_bytes_ + bytes, waiting_bytes_);
  if (owed_bytes_ > 0) owed_.notify_one();
}

int64_t DeleteScheduler::waiting_bytes() const {
  const std::lock_guard lock(mutex_);
  return waiting_bytes_;
}

void DeleteScheduler::Shrink(int fd, void* hold, int64_t bytes) {
  const bool alone = IsOursAlone(fd);
  while (alone && bytes > 0 && AwaitStep(fd)) {
    const Clock::time_point began = Clock::now();
    const int64_t kept = (bytes - 1) / kStepBytes * kStepBytes;
    if (ftruncate(fd, kept) != 0) break;
    const Clock::duration took = Clock::now() - began;
    if (Freed(std::exchange(bytes, kept) - kept)) continue;
    std::this_thread::sleep_for(std::min(kLongestRest, took * kRestPerStep));
  }
  if (hold != MAP_FAILED) munmap(hold, 1);
  close(fd);
  Freed(bytes);
  const std::lock_guard lock(mutex_);
  --waiting_files_;
}

// False if the file should go at once.
bool DeleteScheduler::AwaitStep(int fd) {
  while (HasRoom(fd)) {
    std::unique_lock lock(mutex_);
    if (owed_.wait_for(lock, kTick, [&] { return stopping_ || owed_bytes_ > 0 || Crowded(); })) {
      return true;
    }
    owed_bytes_ +=
        std::max(least_bytes_per_second_, waiting_bytes_ / kMostWaitSeconds) / kTicksPerSecond;
  }
  return false;
}

// Returns whether it is behind.
bool DeleteScheduler::Freed(int64_t bytes) {
  const std::lock_guard lock(mutex_);
  waiting_bytes_ -= bytes;
  owed_bytes_ = std::clamp(owed_bytes_ - bytes, -kStepBytes, waiting_bytes_);
  return owed_bytes_ > kMostOwedBytes || Crowded();
}

bool DeleteScheduler::Crowded() const { return waiting_files_ > MostWaitingFiles() / 2; }

}  // namespace underway::engine
