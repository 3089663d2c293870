// One thread that waits for sockets, alarms and work posted by other threads.
//
// Invariant: watchers, alarms and posted tasks all run on that thread, one at a time. Only Post and
// Stop may be called from another.
//
// Sockets are watched edge-triggered and for good, so a request costs no system call here beyond
// its share of one wait. Tasks posted while the loop is busy share one wake-up, or need none.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/types.h"

namespace underway::wire {

class EventLoop {
 public:
  using Task = std::function<void()>;
  using AlarmId = std::pair<Deadline, uint64_t>;

  class Watcher {
   public:
    virtual ~Watcher() = default;
    virtual void OnEvents(uint32_t epoll_events) = 0;
  };

  EventLoop();
  ~EventLoop();

  void Start(const std::string& thread_name);
  // Runs the tasks already posted, then ends the thread. Later tasks are dropped.
  void Stop();

  void Post(Task task);
  // Such tasks run one to a turn of the loop, so however many wait, they delay others little.
  void PostBulk(Task task) { bulk_.push_back(std::move(task)); }
  bool OnThisThread() const;

  // After Forget, or closing `fd`, the watcher must live until the tasks posted so far have run.
  void Watch(int fd, Watcher& watcher) const;
  void Forget(int fd) const;

  AlarmId SetAlarm(Deadline when, Task task);
  void CancelAlarm(AlarmId id) { alarms_.erase(id); }

 private:
  void Run();
  int PrepareToSleep();
  bool RunPosted();
  void RingAlarms();
  void RunBulk();

  const int epoll_fd_;
  const int wake_fd_;
  std::map<AlarmId, Task> alarms_;
  uint64_t alarms_set_ = 0;
  std::vector<Task> running_;
  std::deque<Task> bulk_;  // One for each connection at most.
  std::thread thread_;

  std::mutex mutex_;
  std::vector<Task> posted_;  // A few for each request in flight at most.
  bool sleeping_ = false;
  bool stopping_ = false;
};

}  // namespace underway::wire
