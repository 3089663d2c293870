// Applies the writes that a migration in place has deferred, in the order of their ids.
//
// Invariant: each step applies the changes below some id, and in the same step ends the deferral
// below it. So the layout is the checkpoint, and new writes only ever add to what lies ahead.
#pragma once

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
  // Returns how many documents it changed.
  size_t ApplySome(store::Step& step);

  const Environment& env_;
  const catalog::CollectionId id_;
  Pool helpers_;
  size_t step_documents_ = 1;
};

}  // namespace underway::job
