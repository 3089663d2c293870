// A fixed number of threads that run tasks in the order posted.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/backlog.h"
#include "base/types.h"

namespace underway {

// Names the calling thread, for profiles and logs. At most 15 characters are kept.
void NameThread(const std::string& name);

// Returns false, at once, if a stop is requested.
bool Sleep(const std::stop_token& stop, Clock::duration duration);

// The cores that this process may run on.
int AvailableCores();

class Pool {
 public:
  Pool(const std::string& name, int threads);
  ~Pool() { Stop(); }

  // The caller bounds the queue, by its own limit on work in flight. A task must not throw. After
  // Stop, the task runs on the caller's thread.
  void Post(std::function<void()> task);
  size_t queued() const;
  // Whether one more task would join a standing queue that is too long. Ask at each arrival.
  bool Overloaded();

  // Runs what is queued, then joins the threads.
  void Stop();

 private:
  void Work();

  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> tasks_;
  uint64_t begun_ = 0;
  Backlog backlog_{128, std::chrono::seconds(1)};
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace underway
