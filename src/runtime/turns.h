// Makes long requests share the cores by processor time, so that none waits for another to end.
//
// Each has a thread, and runs only while it has one of a few *seats*. After each slice it is
// charged, and gives its seat to whoever is first in a FairOrder. A newcomer takes the seat of a
// long-runner at once. Running costs memory as well, so a read that comes to hold much first waits
// for one of a few *places*, and keeps that until it ends.
//
// Invariant: a seat that is kept far past its slice lapses. So whoever waits for the disk or for a
// lock holds up nobody, and a wait for a seat ends whatever the waiter holds. Thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "base/backlog.h"
#include "base/operation.h"
#include "runtime/fair_order.h"

namespace underway::runtime {

class Turn;

class Turns {
 public:
  static constexpr Clock::duration kSlice = std::chrono::milliseconds(1);
  // What a read may hold without a place.
  static constexpr size_t kLightBytes = 2 << 20;

  // It has as many places, and as many again for clients that have none.
  explicit Turns(size_t seats) : seats_(seats) {}

  // For a seat or a place.
  size_t waiting() const { return waiting_; }
  size_t RequestsOf(ClientId client) const;
  // Whether one more would join a standing queue that is too long. Ask at each arrival.
  bool Overloaded(ClientId client) { return !backlog_.Admits(client, waiting_, ended_); }

 private:
  friend class Turn;

  void Seat(Clock::time_point now);
  void Unseat(Turn& turn);
  Deadline NextLapse() const;
  bool HasPlaceFor(ClientId client) const;
  void Place();
  void Count() { waiting_ = order_.waiting() + unplaced_.size(); }

  const size_t seats_;
  Backlog backlog_{128, std::chrono::seconds(1)};
  std::atomic<size_t> waiting_ = 0;
  std::atomic<uint64_t> ended_ = 0;

  mutable std::mutex mutex_;  // Guards the rest, and what each Turn shares.
  FairOrder order_;
  std::vector<Turn*> seated_;
  size_t lapsed_ = 0;        // Those that have lost their seats so, and have not come back.
  Turn* watcher_ = nullptr;  // One of those that wait for a seat wakes at the next lapse.
  std::vector<Turn*> placed_;
  std::list<Turn*> unplaced_;  // Oldest first.
};

// Makes the calling thread take turns whenever long work ticks on it. It waits for none before.
class Turn final : public Operation::Gate, FairOrder::Member {
 public:
  struct Options {
    ClientId client = 0;
    std::shared_ptr<Tenant> tenant;  // It is charged the processor time.
    // If given, it needs a place. That must outlive the Turn.
    const Operation* read = nullptr;
    std::atomic<Clock::duration>* waited = nullptr;  // It adds its waits there as they go on.
  };

  Turn(Turns& turns, Options options);
  ~Turn() override;
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;

  void Pass(const Operation& operation) override;
  void BeforeHolding(size_t bytes) override;

  // These concern the calling thread's Turn, if it has one.
  // Whether another request waits, so that it should not spread over more threads.
  static bool OthersWait();
  // Whether it may hold this much with no wait.
  static bool TryHolding(size_t bytes);
  // From now on it waits for no seat, since others wait for it to end.
  static void Hurry();

 private:
  friend class Turns;

  Clock::duration TakeUsed();
  void StandUp(Clock::duration used);
  void Sleep(std::unique_lock<std::mutex>& lock, const Operation& operation, Deadline until);
  bool NeedsPlace(size_t bytes) const;

  static inline thread_local Turn* current_ = nullptr;

  Turn* const enclosing_ = std::exchange(current_, this);
  Turns& turns_;
  const Options options_;
  Clock::duration used_;  // The thread's, when it was last charged.
  bool hurried_ = false;
  Deadline slice_ends_;

  // Changed only under the lock of `turns_`.
  std::atomic<bool> seated_ = false;
  std::atomic<bool> placed_ = false;
  bool lapsed_ = false;
  Clock::time_point seated_at_;
  std::condition_variable wake_;
};

}  // namespace underway::runtime
