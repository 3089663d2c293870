#include "wire/event_loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/error.h"

namespace underway::wire {
namespace {

// Few enough that finished requests do not wait long behind new ones.
constexpr int kEventsPerWait = 64;
constexpr int64_t kMaxSleepMillis = 60'000;

thread_local const EventLoop* current_loop = nullptr;

}  // namespace

EventLoop::EventLoop()
    : epoll_fd_(epoll_create1(EPOLL_CLOEXEC)), wake_fd_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Each write to the eventfd is an edge, so it is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (epoll_ctl(epoll_fd_, EPOLL_CTL_ADD, wake_fd_, &event) != 0) FailErrno("create an event loop");
}

EventLoop::~EventLoop() {
  Stop();
  close(wake_fd_);
  close(epoll_fd_);
}

void EventLoop::Start(const std::string& thread_name) {
  thread_ = std::thread([this] { Run(); });
  pthread_setname_np(thread_.native_handle(), thread_name.c_str());
}

void EventLoop::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  eventfd_write(wake_fd_, 1);
  if (thread_.joinable()) thread_.join();
  alarms_.clear();
}

void EventLoop::Post(Task task) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  posted_.push_back(std::move(task));
  const bool wake = std::exchange(sleeping_, false);
  lock.unlock();
  if (wake) eventfd_write(wake_fd_, 1);
}

bool EventLoop::OnThisThread() const { return current_loop == this; }

void EventLoop::Watch(int fd, Watcher& watcher) const {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &watcher}};
  if (epoll_ctl(epoll_fd_, EPOLL_CTL_ADD, fd, &event) != 0) FailErrno("watch a socket");
}

void EventLoop::Forget(int fd) const { epoll_ctl(epoll_fd_, EPOLL_CTL_DEL, fd, nullptr); }

EventLoop::AlarmId EventLoop::SetAlarm(Deadline when, Task task) {
  return alarms_.emplace(AlarmId{when, ++alarms_set_}, std::move(task)).first->first;
}

void EventLoop::Run() {
  current_loop = this;
  std::array<epoll_event, kEventsPerWait> events;
  do {
    const int count = epoll_wait(epoll_fd_, events.data(), kEventsPerWait, PrepareToSleep());
    CHECK(count >= 0 || errno == EINTR);
    {
      const std::lock_guard lock(mutex_);
      sleeping_ = false;
    }
    for (int i = 0; i < count; ++i) {
      auto* watcher = static_cast<Watcher*>(events[i].data.ptr);
      if (watcher != nullptr) watcher->OnEvents(events[i].events);
    }
    RingAlarms();
    RunBulk();
  } while (RunPosted());
}

// Returns how many milliseconds the loop may sleep.
int EventLoop::PrepareToSleep() {
  if (!bulk_.empty()) return 0;
  {
    const std::lock_guard lock(mutex_);
    if (!posted_.empty() || stopping_) return 0;
    sleeping_ = true;
  }
  if (alarms_.empty()) return -1;
  const auto left = alarms_.begin()->first.first - Clock::now();
  const int64_t millis = std::chrono::ceil<std::chrono::milliseconds>(left).count();
  return static_cast<int>(std::clamp<int64_t>(millis, 0, kMaxSleepMillis));
}

// Returns whether the loop goes on.
bool EventLoop::RunPosted() {
  std::unique_lock lock(mutex_);
  running_.swap(posted_);
  const bool go_on = !stopping_;
  lock.unlock();
  for (const Task& task : running_) task();
  running_.clear();
  return go_on;
}

void EventLoop::RunBulk() {
  if (bulk_.empty()) return;
  const Task task = std::move(bulk_.front());
  bulk_.pop_front();
  task();
}

void EventLoop::RingAlarms() {
  const Deadline now = Clock::now();
  while (!alarms_.empty() && alarms_.begin()->first.first <= now) {
    alarms_.extract(alarms_.begin()).mapped()();
  }
}

}  // namespace underway::wire
