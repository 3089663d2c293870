// Threads for work that blocks: handshakes, copies and housekeeping. Thread-safe.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/types.h"
#include "tls/socket.h"

namespace underway::replica {

class TaskThreads {
 public:
  static constexpr size_t kMaxThreads = 128;

  ~TaskThreads() { Stop(); }

  // Runs `task`, which must not throw, unless `limit` threads are running or Stop has been called.
  bool Spawn(const char* name, std::function<void()> task, size_t limit = kMaxThreads);
  // Stop will interrupt this socket.
  void Watch(const std::shared_ptr<tls::Socket>& socket);
  // False, at once, when stopping.
  bool Sleep(Clock::duration duration);

  // Returns once every task has ended.
  void Stop();

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  size_t running_ = 0;
  std::vector<std::weak_ptr<tls::Socket>> sockets_;
  bool stopping_ = false;
};

}  // namespace underway::replica
