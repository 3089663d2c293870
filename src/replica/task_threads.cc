#include "replica/task_threads.h"

#include <thread>
#include <utility>

#include "base/pool.h"

namespace underway::replica {

bool TaskThreads::Spawn(const char* name, std::function<void()> task, size_t limit) {
  const std::lock_guard lock(mutex_);
  if (stopping_ || running_ >= limit) return false;
  try {
    std::thread([this, name, task = std::move(task)]() mutable {
      NameThread(name);
      std::exchange(task, nullptr)();
      const std::lock_guard finishing(mutex_);
      if (--running_ == 0) changed_.notify_all();
    }).detach();
  } catch (const std::system_error&) {
    return false;
  }
  ++running_;
  return true;
}

void TaskThreads::Watch(const std::shared_ptr<tls::Socket>& socket) {
  const std::lock_guard lock(mutex_);
  if (stopping_) socket->Interrupt();
  std::erase_if(sockets_, [](const auto& each) { return each.expired(); });
  sockets_.push_back(socket);
}

bool TaskThreads::Sleep(Clock::duration duration) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, duration, [this] { return stopping_; });
}

void TaskThreads::Stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  for (const auto& each : sockets_) {
    if (const auto socket = each.lock()) socket->Interrupt();
  }
  changed_.notify_all();
  changed_.wait(lock, [this] { return running_ == 0; });
}

}  // namespace underway::replica
