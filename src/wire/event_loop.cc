#include "wire/event_loop.h"

#include <liburing.h>
#include <poll.h>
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

io_uring_sqe* NextEntry(io_uring* ring) {
  if (io_uring_sq_space_left(ring) == 0) io_uring_submit(ring);
  return io_uring_get_sqe(ring);
}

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

void EventLoop::WatchOnlyHangUp(int fd, Watcher& watcher) const {
  epoll_event event{.events = EPOLLRDHUP | EPOLLET, .data = {.ptr = &watcher}};
  epoll_ctl(epoll_fd_, EPOLL_CTL_MOD, fd, &event);
}

void EventLoop::Receive(int fd, char* bytes, size_t size, Watcher& watcher) {
  io_uring_sqe* entry = NextEntry(ring_);
  io_uring_prep_recv(entry, fd, bytes, size, 0);
  entry->ioprio = IORING_RECVSEND_POLL_FIRST;
  io_uring_sqe_set_data(entry, &watcher);
}

void EventLoop::Send(int fd, const char* bytes, size_t size, Watcher& watcher) {
  io_uring_sqe* entry = NextEntry(ring_);
  io_uring_prep_send(entry, fd, bytes, size, MSG_NOSIGNAL);
  io_uring_sqe_set_data(entry, &watcher);
}

// On trial. The epoll set, itself polled through the ring, keeps wake-ups, accepts and hang-ups.
void EventLoop::Run() {
  current_loop = this;
  io_uring ring{};
  ring_ = &ring;
  CHECK(io_uring_queue_init(4096, ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) ==
        0);
  std::array<epoll_event, kEventsPerWait> events;
  bool polled = false;
  do {
    if (!std::exchange(polled, true)) {
      io_uring_sqe* entry = NextEntry(ring_);
      io_uring_prep_poll_add(entry, epoll_fd_, POLLIN);
      io_uring_sqe_set_data(entry, nullptr);
    }
    const int millis = PrepareToSleep();
    __kernel_timespec limit{millis / 1000, millis % 1000 * 1'000'000L};
    io_uring_cqe* done = nullptr;
    if (millis == 0) {
      io_uring_submit_and_get_events(ring_);
    } else {
      io_uring_submit_and_wait_timeout(ring_, &done, 1, millis < 0 ? nullptr : &limit, nullptr);
    }
    {
      const std::lock_guard lock(mutex_);
      sleeping_ = false;
    }
    for (int left = 2 * kEventsPerWait; left > 0 && io_uring_peek_cqe(ring_, &done) == 0; --left) {
      auto* watcher = static_cast<Watcher*>(io_uring_cqe_get_data(done));
      const int result = done->res;
      io_uring_cqe_seen(ring_, done);
      watcher != nullptr ? watcher->OnTransferred(result) : void(polled = false);
    }
    const int count = polled ? 0 : epoll_wait(epoll_fd_, events.data(), kEventsPerWait, 0);
    for (int i = 0; i < count; ++i) {
      auto* watcher = static_cast<Watcher*>(events[i].data.ptr);
      if (watcher != nullptr) watcher->OnEvents(events[i].events);
    }
    RingAlarms();
  } while (RunPosted());
  io_uring_queue_exit(ring_);
}

// Returns how many milliseconds the loop may sleep.
int EventLoop::PrepareToSleep() {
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

void EventLoop::RingAlarms() {
  const Deadline now = Clock::now();
  while (!alarms_.empty() && alarms_.begin()->first.first <= now) {
    alarms_.extract(alarms_.begin()).mapped()();
  }
}

}  // namespace underway::wire
