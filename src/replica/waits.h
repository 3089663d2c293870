// Callbacks that wait for the applied position. No thread is parked for any of them.
//
// Invariant: a wait tied to a term succeeds only if its position was committed while this member
// led that term. Another leader may put a different entry at any later position.
//
// Thread-safe. Callbacks run with no lock held. Those of an event loop that succeed run on that
// loop, all in one task, so that the apply thread touches nothing of theirs.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/error.h"
#include "base/spinning.h"
#include "base/types.h"
#include "runtime/event_loop.h"

namespace underway::replica {

class Waits {
 public:
  Position applied() const { return applied_.load(std::memory_order_acquire); }

  void AwaitApplied(Position position, Deadline deadline, Done done);
  void AwaitCommitted(Term term, Position position, Done done);

  void OnApplied(Position position);
  // The same, unless it has reached that position already.
  void Raise(Position position);
  void BeginLeading(Term term);
  // Call it before any entry past `committed` is applied.
  void EndLeading(Position committed);
  void Expire(Clock::time_point now);
  // Fails the waits that are tied to a term.
  void FailWrites(const Error& error);
  // Fails the others.
  void FailReads(const Error& error);
  // Fails every wait, and every later one that is not already met.
  void Stop();

 private:
  struct Wait {
    Position position;
    Term term;  // 0 if any entry will do.
    Deadline deadline;
    Done done;
    runtime::EventLoop* loop = runtime::EventLoop::Current();
  };

  using Mutex = Spinning<std::mutex>;

  std::deque<Wait>::iterator After(Position position);
  void Add(Wait wait);
  void MoveTo(std::unique_lock<Mutex> lock, Position position);
  bool Lost(const Wait& wait) const;
  template <class Predicate>
  void FailIf(std::unique_lock<Mutex> lock, const Error& error, Predicate fails);

  alignas(64) std::atomic<Position> applied_;
  alignas(64) Mutex mutex_;
  std::deque<Wait> waits_;  // By position. They mostly come in that order.
  Term led_term_ = 0;
  Position led_through_ = 0;
  Deadline led_until_ = kNoDeadline;
  bool stopped_ = false;
};

Error ShutdownError();

}  // namespace underway::replica
