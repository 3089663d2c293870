// Runs tasks in the order posted, on up to a fixed number of threads. A thread starts when a task
// finds none free, and ends after a time without work. Thread-safe.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>

#include "base/backlog.h"
#include "base/types.h"

namespace underway {

// Names the calling thread, for profiles and logs. At most 15 characters are kept.
void NameThread(const std::string& name);

// Returns false, at once, if a stop is requested.
bool Sleep(const std::stop_token& stop, Clock::duration duration);

class Pool {
 public:
  Pool(std::string name, int threads, Clock::duration linger = std::chrono::seconds(10));
  ~Pool() { Stop(); }

  // The caller bounds the queue, by its own limit on work in flight. A task must not throw. After
  // Stop, the task runs on the caller's thread.
  void Post(std::function<void()> task);
  // Calls work(piece) once for each piece, then rethrows the first exception, if any. The caller
  // takes whatever the pool's threads have not begun, so it never waits for one to wake.
  void ParallelFor(size_t pieces, const std::function<void(size_t)>& work);
  size_t most_threads() const { return most_threads_; }
  size_t queued() const;
  // Whether one more task would have to wait for a thread.
  bool full() const;
  // Whether one more task would join a standing queue that is too long. Ask at each arrival.
  bool Overloaded(ClientId client);

  // Runs what is queued, then joins the threads.
  void Stop();

 private:
  using Threads = std::list<std::thread>;

  bool StartThread();
  void Work(Threads::iterator self);

  const std::string name_;
  const size_t most_threads_;
  const Clock::duration linger_;
  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> tasks_;
  uint64_t begun_ = 0;
  Backlog backlog_{128, std::chrono::seconds(1)};
  bool stopping_ = false;
  Threads threads_;
  size_t idle_threads_ = 0;
};

}  // namespace underway
