// Takes this member out of service for a migration in place, and tells the plan when it may begin.
//
// Invariant: the member is aside only while the set can spare it, or until it can return. So it
// steps aside only if the others could also lose their leader. It returns to service to wait for a
// long reader of its old copy, or if the set misses it. Once that copy is released, the only way
// back is to finish, which nothing holds up while it follows no leader. Thread-safe.
#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "job/plan.h"
#include "replica/status.h"

namespace underway::apply {
class Pins;
}
namespace underway::store {
class Store;
}

namespace underway::job {

class StepAside {
 public:
  StepAside(store::Store& store, std::function<bool()> is_copied, apply::Pins& pins)
      : store_(store), is_copied_(std::move(is_copied)), pins_(pins) {}

  // Returns whether the standing has changed. One thread at a time.
  bool Update(const replica::Status& status, bool can_read, bool wanted);
  Standing standing() const;

 private:
  // One try to be rid of the old copy's readers, which would keep its tables on the disk.
  struct Attempt {
    std::optional<Clock::time_point> aside_since;
    std::optional<uint64_t> fence;  // No reader has begun since.
    bool given_up = false;
    Clock::duration patience = std::chrono::seconds(3);
  };

  // The wait for the snapshot sessions that were open when this member got its turn. Later ones do
  // not prolong it, and there is no other while all of these collections still migrate.
  struct Grace {
    std::set<catalog::CollectionId> collections;
    Deadline end;
  };

  bool AwaitsSessions();
  // What this member waits for while it serves, if anything.
  std::string LongReader();
  // Takes the migrating collections out of the snapshots that are kept only for reads to come.
  void NarrowPins();
  void AwaitReaders(const replica::Status& status, Standing& standing);

  store::Store& store_;
  const std::function<bool()> is_copied_;
  apply::Pins& pins_;
  Attempt attempt_;
  std::optional<Grace> grace_;
  Clock::time_point led_at_ = Clock::now();  // By another member.
  Clock::time_point spared_at_ = led_at_;
  mutable std::mutex mutex_;
  Standing standing_;
};

}  // namespace underway::job
