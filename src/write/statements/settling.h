// Holds a large change back until the members have settled the last one.
//
// A store settles one layer at a time, in slices. If the next commit came before the last slice,
// apply would write all the rest in one step, and every read and write would wait. So a member
// tells the leader while it settles a large layer, and the leader sends no piece meanwhile.
//
// Invariant: it waits for other members only for a bounded time, so a slow one holds up no write
// for long. Thread-safe.
#pragma once

#include <atomic>

#include "base/operation.h"

namespace underway::write {

struct Services;

class Settling {
 public:
  explicit Settling(Services& services);

  // On every member, whenever it has applied entries.
  void OnApplied();

  // On the leader, from the thread of Services::large_pool. Await blocks.
  void OnCommit(Position position, size_t documents);
  void Await(Term term, const Operation& operation);

 private:
  bool SettlesHere() const;
  void Tell();

  Services& services_;
  std::atomic<bool> telling_ = false;
  std::atomic<Clock::time_point> heard_at_{};
  std::atomic<Position> last_commit_;  // Of many documents.
};

}  // namespace underway::write
