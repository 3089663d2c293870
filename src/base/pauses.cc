#include "base/pauses.h"

#include <sched.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/pool.h"
#include "base/thread_meter.h"

namespace underway {
namespace {

using namespace std::chrono_literals;

constexpr auto kNap = 4ms;  // A pause may begin this long before the sleeper is due.
constexpr auto kLeastPause = 3ms;
constexpr auto kAftermath = 150ms;  // A quota that has run out once may again, for a shorter time.
constexpr auto kWatch = 5s;

class Sleeper {
 public:
  // Never destroyed: threads may wait for the disk while the process exits.
  static Sleeper& Get() {
    static auto* const sleeper = new Sleeper;
    return *sleeper;
  }

  // The latest pause, if it came since that time. It may not have woken from it yet.
  Clock::duration PauseSince(Clock::time_point time) {
    const std::lock_guard lock(mutex_);
    const Clock::time_point now = Clock::now();
    watch_until_ = now + kWatch;
    wanted_.notify_one();
    const Clock::duration pause = paused_at_ >= time ? pause_ : Clock::duration::zero();
    return due_ < now - kLeastPause ? std::max(pause, now - due_) : pause;
  }

 private:
  Sleeper() {
    std::thread([this] { Work(); }).detach();
  }

  void Work() {
    NameThread("pause-watcher");
    const sched_param none{};
    sched_setscheduler(0, SCHED_OTHER, &none);  // It inherits the class of a background thread.
    ThreadMeter meter;
    for (std::unique_lock lock(mutex_);;) {
      if (due_ >= watch_until_) {
        due_ = kNoDeadline;
        wanted_.wait(lock, [this] { return Clock::now() < watch_until_; });
        meter.Read();
      }
      due_ = meter.read_at() + kNap;
      lock.unlock();
      std::this_thread::sleep_for(kNap);
      const Clock::duration late = meter.Read().asleep - kNap;
      lock.lock();
      if (late < kLeastPause) continue;
      pause_ = late;
      paused_at_ = meter.read_at();
    }
  }

  std::mutex mutex_;
  std::condition_variable wanted_;
  Deadline watch_until_;
  Deadline due_ = kNoDeadline;
  Clock::time_point paused_at_;
  Clock::duration pause_{};
};

}  // namespace

bool MachinePaused(Clock::time_point began, Clock::duration wait) {
  if (wait < kNap) return false;
  const Clock::duration pause = Sleeper::Get().PauseSince(began - kAftermath);
  return pause > Clock::duration::zero() && wait < 2 * (pause + kNap);
}

}  // namespace underway
