#include "base/pool.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <memory>
#include <system_error>
#include <utility>

namespace underway {
namespace {

// A late helper may hold it after the call has returned, but then finds no piece and leaves `work`
// alone.
struct ParallelLoop {
  ParallelLoop(size_t count, const std::function<void(size_t)>& function)
      : pieces(count), work(function), unfinished(count) {}

  void Work() {
    for (size_t piece = next++; piece < pieces; piece = next++) {
      try {
        work(piece);
      } catch (...) {
        if (!failed.exchange(true)) failure = std::current_exception();
      }
      if (--unfinished == 0) {
        const std::lock_guard lock(mutex);
        finished.notify_one();
      }
    }
  }

  const size_t pieces;
  const std::function<void(size_t)>& work;
  std::atomic<size_t> next = 0;
  std::atomic<size_t> unfinished;
  std::mutex mutex;
  std::condition_variable finished;
  std::atomic<bool> failed = false;
  std::exception_ptr failure;
};

}  // namespace

void NameThread(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
  // A thread inherits its starter's cores, which may be a single one. The main thread has them all.
  cpu_set_t cores;
  if (sched_getaffinity(getpid(), sizeof cores, &cores) == 0) {
    sched_setaffinity(0, sizeof cores, &cores);
  }
}

bool Sleep(const std::stop_token& stop, Clock::duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  const auto stopped = [&] { return stop.stop_requested(); };
  return !std::condition_variable_any().wait_for(lock, stop, duration, stopped);
}

Pool::Pool(std::string name, int threads, Clock::duration linger)
    : name_(std::move(name)), most_threads_(threads), linger_(linger) {}

void Pool::Post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  const bool wants_thread = tasks_.size() >= idle_threads_ && threads_.size() < most_threads_;
  if (stopping_ || (wants_thread && !StartThread() && threads_.empty())) {
    lock.unlock();
    task();
    return;
  }
  tasks_.push_back(std::move(task));
  lock.unlock();
  wake_.notify_one();
}

bool Pool::StartThread() {
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::thread([this, thread] { Work(thread); });
    ++idle_threads_;  // It is idle until it takes a task, even before it runs.
    return true;
  } catch (const std::system_error&) {  // The process may have no more.
    threads_.erase(thread);
    return false;
  }
}

void Pool::ParallelFor(size_t pieces, const std::function<void(size_t)>& work) {
  const auto loop = std::make_shared<ParallelLoop>(pieces, work);
  size_t helpers = 0;
  {
    const std::lock_guard lock(mutex_);
    helpers = tasks_.size();
  }
  for (; helpers < most_threads_ && helpers + 1 < pieces; ++helpers) {
    Post([loop] { loop->Work(); });
  }
  loop->Work();
  std::unique_lock lock(loop->mutex);
  loop->finished.wait(lock, [&] { return loop->unfinished == 0; });
  if (loop->failed) std::rethrow_exception(std::exchange(loop->failure, nullptr));
}

// A task whose thread is still starting or waking does not count. Otherwise a burst would meet the
// callers' limits while threads are free.
size_t Pool::queued() const {
  const std::lock_guard lock(mutex_);
  return tasks_.size() - std::min(tasks_.size(), idle_threads_);
}

bool Pool::full() const {
  const std::lock_guard lock(mutex_);
  return tasks_.size() >= idle_threads_ && threads_.size() >= most_threads_;
}

bool Pool::Overloaded(ClientId client) {
  const std::lock_guard lock(mutex_);
  return !backlog_.Admits(client, tasks_.size(), begun_);
}

void Pool::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;  // From here on no thread changes the list.
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) {
    if (thread.joinable()) thread.join();
  }
}

void Pool::Work(Threads::iterator self) {
  NameThread(name_);
  std::unique_lock lock(mutex_);
  for (;;) {
    wake_.wait_for(lock, linger_, [this] { return stopping_ || !tasks_.empty(); });
    --idle_threads_;
    if (tasks_.empty()) break;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++begun_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    ++idle_threads_;
  }
  if (stopping_) return;
  self->detach();  // It touches the pool no more.
  threads_.erase(self);
}

}  // namespace underway
