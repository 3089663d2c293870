#include "replica/crew.h"

#include "base/pool.h"

namespace underway::replica {

bool Crew::Spawn(const char* name, std::function<void()> task, size_t limit) {
  const std::lock_guard lock(mutex_);
  hands_.remove_if([](Hand& hand) {
    if (hand.finished) hand.thread.join();
    return hand.finished;
  });
  if (stopping_ || hands_.size() >= limit) return false;
  Hand& hand = hands_.emplace_back();
  try {
    hand.thread = std::thread([this, name, &hand, task = std::move(task)]() mutable {
      NameThread(name);
      std::exchange(task, nullptr)();
      const std::lock_guard finishing(mutex_);
      hand.finished = true;
    });
  } catch (const std::system_error&) {
    hands_.pop_back();
    return false;
  }
  return true;
}

void Crew::Watch(const std::shared_ptr<tls::Socket>& socket) {
  const std::lock_guard lock(mutex_);
  if (stopping_) socket->Interrupt();
  std::erase_if(sockets_, [](const auto& each) { return each.expired(); });
  sockets_.push_back(socket);
}

bool Crew::Sleep(Clock::duration duration) {
  std::unique_lock lock(mutex_);
  return !stop_.wait_for(lock, duration, [this] { return stopping_; });
}

void Crew::Stop() {
  std::list<Hand> hands;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    hands.swap(hands_);
    for (const auto& each : sockets_) {
      if (const auto socket = each.lock()) socket->Interrupt();
    }
  }
  stop_.notify_all();
  for (Hand& hand : hands) hand.thread.join();
}

}  // namespace underway::replica
