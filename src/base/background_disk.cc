#include "base/background_disk.h"

#include <array>
#include <atomic>
#include <mutex>
#include <utility>

#include "base/disk_limit.h"
#include "base/metrics.h"
#include "base/pauses.h"
#include "base/thread_meter.h"

namespace underway::background_disk {
namespace {

// A reading costs microseconds. Without a limit, a thread takes at most one in this time.
constexpr std::chrono::milliseconds kReadingInterval{1};
constexpr std::chrono::milliseconds kOldestReading{50};  // What was read before that is past.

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

thread_local ThreadMeter meter;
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
    const ThreadMeter::Gain gain = meter.Read();
    wait = std::min(gain.asleep, elapsed);
    if (MachinePaused(began_, wait)) wait = {};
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
  return {wait, until};
}

}  // namespace underway::background_disk
