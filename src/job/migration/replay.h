// Applies the writes that a migration in place has deferred, in the order of their ids.
//
// Invariant: each step applies the changes below some id, and in the same step ends the deferral
// below it. So the layout is the checkpoint, and new writes only ever add to what lies ahead.
#pragma once

#include <optional>

#include "base/pool.h"
#include "job/round.h"

namespace underway::job {

// One thread. After a throw, use another.
class Replay {
 public:
  // `env` must outlive it.
  Replay(const Environment& env, catalog::CollectionId collection);

  // One round, and a barrier. False once nothing is deferred.
  bool Advance();

 private:
  // What a change counts for toward a rate limit.
  double Weight();
  // Returns how many documents it changed.
  size_t ApplySome(store::Step& step, double weight);

  const Environment& env_;
  const catalog::CollectionId id_;
  Pool helpers_;
  size_t step_documents_ = 1;
  std::optional<uint64_t> backlog_;  // When it first met a limit.
  uint64_t applied_ = 0;             // Since then.
};

}  // namespace underway::job
