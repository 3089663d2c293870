#include "runtime/timer.h"

#include <future>
#include <map>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/scheduler.h"

namespace underway::runtime {

EventLoop& Scheduler::timer_loop() {
  std::call_once(timer_loop_started_, [this] {
    timer_loop_ = std::make_shared<EventLoop>();
    timer_loop_->Start("timer");
  });
  return *timer_loop_;
}

struct Timer::Actions {
  void Run(uint64_t number) {
    std::unique_lock lock(mutex);
    const auto due = waiting.extract(number);
    lock.unlock();
    if (due) due.mapped()();
  }

  std::mutex mutex;
  std::map<uint64_t, std::function<void()>> waiting;
  uint64_t added = 0;
  bool stopped = false;
};

Timer::Timer(Scheduler& scheduler)
    : loop_(scheduler.timer_loop()), actions_(std::make_shared<Actions>()) {}

void Timer::After(Clock::duration delay, std::function<void()> action) {
  std::unique_lock lock(actions_->mutex);
  if (actions_->stopped) {
    lock.unlock();
    return action();
  }
  const uint64_t number = ++actions_->added;
  actions_->waiting.emplace(number, std::move(action));
  loop_.Post([&loop = loop_, actions = actions_, number, due = Clock::now() + delay] {
    loop.SetAlarm(due, [actions, number] { actions->Run(number); });
  });
}

void Timer::Stop() {
  std::unique_lock lock(actions_->mutex);
  if (std::exchange(actions_->stopped, true)) return;
  const auto waiting = std::exchange(actions_->waiting, {});
  lock.unlock();
  if (!loop_.OnThisThread()) {  // It may be running one.
    const auto passed = std::make_shared<std::promise<void>>();
    loop_.Post([passed] { passed->set_value(); });
    passed->get_future().wait();
  }
  for (const auto& [number, action] : waiting) action();
}

bool Timer::stopped() const {
  const std::lock_guard lock(actions_->mutex);
  return actions_->stopped;
}

Periodic::Periodic(Scheduler& scheduler, std::string name, Clock::duration interval, Work work)
    : interval_(interval),
      work_(std::move(work)),
      thread_(std::move(name), 1, /*linger=*/{}),
      timer_(scheduler) {
  Start();
}

Periodic::~Periodic() {
  stop_.request_stop();
  timer_.Stop();
  thread_.Stop();
}

void Periodic::Start() {
  if (stop_.stop_requested()) return;
  thread_.Post([this] {
    work_(stop_.get_token());
    timer_.After(interval_, [this] { Start(); });
  });
}

}  // namespace underway::runtime
