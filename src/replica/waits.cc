#include "replica/waits.h"

#include <algorithm>
#include <map>

namespace underway::replica {
namespace {

// A former leader may never apply what it committed: its disk may be why it stepped down.
constexpr std::chrono::milliseconds kFormerLeaderPatience{500};

Error LeadershipLost() {
  return {Code::kInterruptedDueToReplStateChange,
          "this member stopped leading, so the write may or may not have been committed"};
}

}  // namespace

Error ShutdownError() { return {Code::kInterruptedAtShutdown, "this member is shutting down"}; }

void Waits::AwaitApplied(Position position, Deadline deadline, Done done) {
  if (position <= applied()) return done(std::nullopt);
  Add({position, 0, deadline, std::move(done)});
}

void Waits::AwaitCommitted(Term term, Position position, Done done) {
  if (term == 0) return done(LeadershipLost());
  Add({position, term, kNoDeadline, std::move(done)});
}

bool Waits::Lost(const Wait& wait) const {
  return wait.term != 0 && (wait.term != led_term_ || wait.position > led_through_);
}

std::deque<Waits::Wait>::iterator Waits::After(Position position) {
  if (waits_.empty() || waits_.back().position <= position) return waits_.end();
  return std::ranges::upper_bound(waits_, position, {}, &Wait::position);
}

void Waits::Add(Wait wait) {
  std::optional<Error> error;
  {
    const std::lock_guard lock(mutex_);
    if (Lost(wait)) {
      error = LeadershipLost();
    } else if (wait.position > applied()) {
      if (!stopped_) {
        const auto place = After(wait.position);
        waits_.insert(place, std::move(wait));
        return;
      }
      error = ShutdownError();
    }
  }
  wait.done(std::move(error));
}

void Waits::OnApplied(Position position) { MoveTo(std::unique_lock(mutex_), position); }

void Waits::Raise(Position position) {
  std::unique_lock lock(mutex_);
  if (position > applied()) MoveTo(std::move(lock), position);
}

void Waits::MoveTo(std::unique_lock<Mutex> lock, Position position) {
  applied_.store(position, std::memory_order_release);
  const auto end = After(position);
  std::vector<Wait> met(make_move_iterator(waits_.begin()), make_move_iterator(end));
  waits_.erase(waits_.begin(), end);
  lock.unlock();
  std::map<runtime::EventLoop*, std::vector<Done>> by_loop;
  for (Wait& wait : met) by_loop[wait.loop].push_back(std::move(wait.done));
  for (auto& [loop, callbacks] : by_loop) {
    auto run = [callbacks = std::move(callbacks)] {
      for (const Done& done : callbacks) done(std::nullopt);
    };
    loop != nullptr ? loop->Post(std::move(run)) : run();
  }
}

template <class Predicate>
void Waits::FailIf(std::unique_lock<Mutex> lock, const Error& error, Predicate fails) {
  if (std::ranges::none_of(waits_, fails)) return;
  const auto first = std::stable_partition(waits_.begin(), waits_.end(), std::not_fn(fails));
  const std::vector<Wait> failed(make_move_iterator(first), make_move_iterator(waits_.end()));
  waits_.erase(first, waits_.end());
  lock.unlock();
  for (const Wait& wait : failed) wait.done(error);
}

void Waits::BeginLeading(Term term) {
  const std::lock_guard lock(mutex_);
  led_term_ = term;
  led_through_ = kMaxPosition;
  led_until_ = kNoDeadline;
}

void Waits::EndLeading(Position committed) {
  std::unique_lock lock(mutex_);
  led_through_ = committed;
  led_until_ = Clock::now();
  FailIf(std::move(lock), LeadershipLost(), [this](const Wait& wait) { return Lost(wait); });
}

void Waits::Expire(Clock::time_point now) {
  static const Error kLate(Code::kExceededTimeLimit,
                           "this member did not catch up with the requested time soon enough");
  FailIf(std::unique_lock(mutex_), kLate, [now](const Wait& wait) { return wait.deadline <= now; });
  std::unique_lock lock(mutex_);
  if (now - kFormerLeaderPatience < led_until_) return;
  lock.unlock();
  FailWrites(LeadershipLost());
}

void Waits::FailWrites(const Error& error) {
  FailIf(std::unique_lock(mutex_), error, [](const Wait& wait) { return wait.term != 0; });
}

void Waits::FailReads(const Error& error) {
  FailIf(std::unique_lock(mutex_), error, [](const Wait& wait) { return wait.term == 0; });
}

void Waits::Stop() {
  std::unique_lock lock(mutex_);
  stopped_ = true;
  FailIf(std::move(lock), ShutdownError(), [](const Wait&) { return true; });
}

}  // namespace underway::replica
