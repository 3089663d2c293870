// Queues the transactions that write one document, so that they do not abort one another for ever.
// Each commit checks its documents anyway, so only one that is committing must keep its locks.
// Not thread-safe.
//
// Invariant: an owner waits for one lock at a time, and no wait closes a cycle.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace underway::write {

class DocumentLocks {
 public:
  using Owner = std::string;  // A session.
  enum class Result { kHeld, kQueued, kDeadlock };

  Result Acquire(const Owner& owner, const std::string& slot, Clock::time_point now);
  // Ends its wait, if any, and keeps its locks.
  void Withdraw(const Owner& owner);
  // Also frees its locks. Returns the owners that get them.
  std::vector<Owner> Release(const Owner& owner, Clock::time_point now);

  struct Holder {
    Owner owner;
    Clock::time_point since;
  };
  // Of the lock that `owner` waits for.
  std::optional<Holder> Blocker(const Owner& owner) const;

 private:
  struct Lock {
    Holder holder;
    std::list<Owner> waiters;
  };
  struct State {
    std::vector<std::string> held;
    std::optional<std::string> awaited;
  };

  absl::flat_hash_map<std::string, Lock> locks_;
  absl::flat_hash_map<Owner, State> owners_;
};

}  // namespace underway::write
