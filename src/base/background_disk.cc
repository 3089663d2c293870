#include "base/background_disk.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "base/disk_limit.h"
#include "base/metrics.h"

namespace underway::background_disk {
namespace {

// A reading costs microseconds. Without a limit, a thread takes at most one in this time.
constexpr std::chrono::milliseconds kReadingInterval{1};
constexpr std::chrono::milliseconds kOldestReading{50};  // What was read before that is past.
constexpr uint64_t kBlockBytes = 512;

std::atomic<Deadline> protected_until;
std::atomic<Deadline> hurried_until;
std::mutex mutex;
std::array<DiskLimit, 2> limits = {DiskLimit(/*hasty=*/true), DiskLimit(/*hasty=*/false)};
// Their rates, or 0.
std::array<metrics::Gauge, 2> rates = {
    metrics::Gauge("underway_background_read_limit_bytes",
                   "What jobs may read from the disk in a second; 0 is unlimited."),
    metrics::Gauge("underway_background_write_limit_bytes",
                   "What jobs may write to the disk in a second; 0 is unlimited.")};

// What the kernel has counted for the calling thread.
class Meter {
 public:
  struct Gain {
    // Not running, nor waiting for a core, as background threads often do for long.
    Clock::duration asleep;
    uint64_t read_bytes;
  };

  ~Meter() {
    if (statistics_ >= 0) close(statistics_);
  }

  Clock::time_point read_at() const { return read_at_; }

  // Since the last call.
  Gain Read() {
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

 private:
  static Clock::duration Running() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  // The file's second number. Zero on a kernel without it.
  Clock::duration Runnable() const {
    char text[64] = {};
    if (pread(statistics_, text, sizeof text - 1, 0) <= 0) return {};
    char* rest = nullptr;
    std::strtoll(text, &rest, 10);
    return std::chrono::nanoseconds(std::strtoll(rest, nullptr, 10));
  }

  const int statistics_ = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
  Clock::time_point read_at_;
  Clock::duration awake_{};
  uint64_t blocks_ = 0;
  int64_t sleeps_ = 0;
};

thread_local Meter meter;
thread_local uint64_t uncharged_read_bytes = 0;

}  // namespace

void ProtectUntil(Deadline until) { protected_until = until; }

void HurryUpkeepUntil(Deadline until) { hurried_until = until; }
bool UpkeepIsHurried() { return Clock::now() < hurried_until.load(); }

std::optional<double> Limit(Direction direction) {
  const auto rate = static_cast<double>(rates[direction].value());
  if (rate == 0 || Clock::now() >= protected_until.load()) return std::nullopt;
  return rate;
}

Transfer::Transfer(Direction direction)
    : direction_(direction), measured_(began_ < protected_until.load()) {
  if (!measured_) return;
  const Clock::duration age = began_ - meter.read_at();
  if (age < kReadingInterval) return;
  const uint64_t bytes = meter.Read().read_bytes;
  if (age < kOldestReading) uncharged_read_bytes += bytes;
}

Transfer::Outcome Transfer::End(uint64_t written_bytes) const {
  if (!measured_) return {};
  const Clock::duration elapsed = Clock::now() - began_;
  Clock::duration wait{};
  if (elapsed >= kReadingInterval || rates[direction_].value() != 0) {
    const Meter::Gain gain = meter.Read();
    wait = std::min(gain.asleep, elapsed);
    uncharged_read_bytes += gain.read_bytes;
  }
  const uint64_t bytes =
      direction_ == kRead ? std::exchange(uncharged_read_bytes, 0) : written_bytes;
  if (bytes == 0 && wait < kReadingInterval) return {};

  const std::lock_guard lock(mutex);
  const Clock::time_point now = Clock::now();
  DiskLimit& limit = limits[direction_];
  limit.Waited(began_, began_ + wait);
  // A job reads before it writes, and most caps go both ways. This spares the log a long stall.
  limits[kWrite].Follow(limits[kRead]);
  const Deadline until = limit.Charge(now, bytes);
  limits[direction_ == kRead ? kWrite : kRead].Charge(now, 0);  // Lets an unused limit lapse.
  for (const Direction direction : {kRead, kWrite}) {
    rates[direction].Set(static_cast<int64_t>(limits[direction].rate().value_or(0)));
  }
  return {bytes, wait, until};
}

}  // namespace underway::background_disk
