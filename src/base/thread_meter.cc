#include "base/thread_meter.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

namespace underway {
namespace {

constexpr uint64_t kBlockBytes = 512;

Clock::duration Running() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

ThreadMeter::ThreadMeter()
    : statistics_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

ThreadMeter::~ThreadMeter() {
  if (statistics_ >= 0) close(statistics_);
}

uint64_t ThreadMeter::DiskBytes() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return static_cast<uint64_t>(usage.ru_inblock) * kBlockBytes;
}

ThreadMeter::Gain ThreadMeter::Read() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const auto blocks = static_cast<uint64_t>(usage.ru_inblock);
  const bool slept = std::exchange(sleeps_, usage.ru_nvcsw) != usage.ru_nvcsw;
  const Clock::duration awake = Running() + Runnable();
  const Clock::time_point now = Clock::now();
  const Clock::duration asleep =
      (now - std::exchange(read_at_, now)) - (awake - std::exchange(awake_, awake));
  return {slept ? asleep : Clock::duration::zero(),
          (blocks - std::exchange(blocks_, blocks)) * kBlockBytes};
}

// The file's second number. Zero on a kernel without it.
Clock::duration ThreadMeter::Runnable() const {
  char text[64] = {};
  if (pread(statistics_, text, sizeof text - 1, 0) <= 0) return {};
  char* rest = nullptr;
  std::strtoll(text, &rest, 10);
  return std::chrono::nanoseconds(std::strtoll(rest, nullptr, 10));
}

}  // namespace underway
