// Takes this member out of service for a migration in place, and tells the plan when it may begin.
//
// The member steps aside once the catalog gives it a turn and the others that serve are a majority.
// It then waits until drivers have heard, and until nothing that began earlier still reads its old
// copy. It stays aside for as long as any collection defers its writes. Thread-safe.
#pragma once

#include <mutex>
#include <optional>

#include "job/plan.h"
#include "replica/status.h"

namespace underway::store {
class Store;
}

namespace underway::job {

class StepAside {
 public:
  StepAside(store::Store& store, std::function<bool()> is_copied)
      : store_(store), is_copied_(std::move(is_copied)) {}

  // Returns whether the standing has changed. One thread at a time.
  bool Update(const replica::Status& status, int set_version, bool wanted);
  Standing standing() const;

 private:
  std::string Obstacle(const replica::Status& status);

  store::Store& store_;
  const std::function<bool()> is_copied_;
  std::optional<Clock::time_point> aside_since_;
  std::optional<uint64_t> fence_;
  mutable std::mutex mutex_;
  Standing standing_;
};

}  // namespace underway::job
