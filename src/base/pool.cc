#include "base/pool.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>

namespace underway {

void NameThread(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

bool Sleep(const std::stop_token& stop, Clock::duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  const auto stopped = [&] { return stop.stop_requested(); };
  return !std::condition_variable_any().wait_for(lock, stop, duration, stopped);
}

int AvailableCores() {
  // The kernel wants a bit for each CPU that it could have, which may be more than one set holds.
  constexpr size_t kMaxCpus = 8192;
  cpu_set_t cores[kMaxCpus / CPU_SETSIZE];
  if (sched_getaffinity(0, sizeof cores, cores) == 0) return CPU_COUNT_S(sizeof cores, cores);
  return std::max<int>(std::thread::hardware_concurrency(), 1);
}

Pool::Pool(const std::string& name, int threads) {
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, name] {
      NameThread(name);
      Work();
    });
  }
}

void Pool::Post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  if (stopping_) {
    lock.unlock();
    task();
    return;
  }
  tasks_.push_back(std::move(task));
  lock.unlock();
  wake_.notify_one();
}

size_t Pool::queued() const {
  const std::lock_guard lock(mutex_);
  return tasks_.size();
}

bool Pool::Overloaded() {
  const std::lock_guard lock(mutex_);
  return !backlog_.Admits(tasks_.size(), begun_);
}

void Pool::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void Pool::Work() {
  for (;;) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return stopping_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++begun_;
    lock.unlock();
    task();
  }
}

}  // namespace underway
