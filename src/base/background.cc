#include "base/background.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <fstream>
#include <future>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

#include "base/pool.h"
#include "base/types.h"

namespace underway {
namespace {

using namespace std::chrono_literals;

constexpr auto kLookInterval = 10ms;
constexpr int kLooksToStarve = 3;  // In a row.
constexpr auto kRelief = 1s;
constexpr std::array kLeastShare = {0.1, 0.4};  // Of a core, by kind.

bool SetClass(pid_t thread, int policy) {
  const sched_param none{};
  return sched_setscheduler(thread, policy, &none) == 0;
}

Clock::duration CpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Running, or waiting for a core. If that cannot be told, it may be.
bool WantsCore(pid_t thread) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), status);
  const size_t name_end = status.rfind(')');
  return name_end == std::string::npos || status.compare(name_end, 3, ") R") == 0;
}

class Watcher {
 public:
  // Never destroyed: threads may be in the background while the process exits.
  static Watcher& Get() {
    static auto* const watcher = new Watcher;
    return *watcher;
  }

  bool Add(pid_t thread, Background::Kind kind) {
    Watched watched{.kind = kind};
    pthread_getcpuclockid(pthread_self(), &watched.clock);
    watched.used = CpuTime(watched.clock);
    std::unique_lock lock(mutex_);
    if (!threads_.try_emplace(thread, watched).second) return false;
    const bool idle = watched.looked >= relieved_until_[kind];
    lock.unlock();
    added_.notify_one();
    if (idle) SetClass(thread, SCHED_IDLE);
    return true;
  }

  void Remove(pid_t thread) {
    SetClass(thread, SCHED_OTHER);  // An idle thread must not wait for a core with the lock.
    const std::lock_guard lock(mutex_);
    threads_.erase(thread);
    SetClass(thread, SCHED_OTHER);  // The watcher may have come between.
  }

 private:
  struct Watched {
    Background::Kind kind;
    clockid_t clock{};
    Clock::time_point looked = Clock::now();
    Clock::duration used{};
    int hungry_looks = 0;
  };

  Watcher() {
    std::thread([this] { Work(); }).detach();
  }

  void Work() {
    NameThread("background");
    for (;; std::this_thread::sleep_for(kLookInterval)) {
      std::unique_lock lock(mutex_);
      added_.wait(lock, [this] { return !threads_.empty(); });
      const Clock::time_point now = Clock::now();
      for (auto& [thread, watched] : threads_) {
        Deadline& relieved_until = relieved_until_[watched.kind];
        if (Starves(thread, watched, now, now >= relieved_until)) relieved_until = now + kRelief;
      }
      for (const auto& [thread, watched] : threads_) {
        const int policy = now < relieved_until_[watched.kind] ? SCHED_OTHER : SCHED_IDLE;
        if (sched_getscheduler(thread) != policy) SetClass(thread, policy);
      }
    }
  }

  static bool Starves(pid_t thread, Watched& watched, Clock::time_point now, bool idle) {
    const Clock::duration elapsed = now - std::exchange(watched.looked, now);
    const Clock::duration before = std::exchange(watched.used, CpuTime(watched.clock));
    const bool hungry =
        idle && watched.used - before < elapsed * kLeastShare[watched.kind] && WantsCore(thread);
    watched.hungry_looks = hungry ? watched.hungry_looks + 1 : 0;
    return watched.hungry_looks >= kLooksToStarve;
  }

  std::mutex mutex_;
  std::array<Deadline, kLeastShare.size()> relieved_until_{};
  std::condition_variable added_;
  std::map<pid_t, Watched> threads_;
};

}  // namespace

bool Background::Available() {
  static const bool available = std::async(std::launch::async, [] {
                                  return sched_getscheduler(0) == SCHED_OTHER &&
                                         SetClass(0, SCHED_IDLE) && SetClass(0, SCHED_OTHER);
                                }).get();
  return available;
}

void Background::Leave() {
  if (Available()) Watcher::Get().Remove(gettid());
}

Background::Background(Kind kind)
    : thread_(Available() && Watcher::Get().Add(gettid(), kind) ? gettid() : 0) {}

Background::~Background() {
  if (thread_ != 0) Watcher::Get().Remove(thread_);
}

}  // namespace underway
