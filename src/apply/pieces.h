// Gathers the pieces of a large change, and prepares it as they come, so that the entry that
// commits it has little left to do.
//
// Invariant: the store holds every piece since the last numbered 0, until their commit. What is
// prepared in memory is only a head start: after a restart, a copy or a change of layout, the
// commit prepares it all again from the store.
#pragma once

#include <memory>
#include <string_view>

#include "apply/step_writer.h"
#include "effect/entry.h"
#include "store/step.h"

namespace underway::apply {

class Pieces {
 public:
  Pieces();
  ~Pieces();

  // Each takes a step of its own. `payload` is the piece's encoding.
  void Add(const effect::Piece& piece, std::string_view payload, store::Step& step);

  // Prepares all but `commit`'s own writes, unless that is done. No layer may be settling. If the
  // step then does not commit, call Abandon. The bytes must not exceed what the leader found room
  // for, or all would wait.
  Weight Prepare(const effect::Writes& commit, store::Step& step, const store::GivenUp& given_up);
  // Adds that to the same step, which must not have written anything.
  void Commit(store::Step& step);
  void Abandon();

  // Gives up the head start, and its memory.
  void Forget();

 private:
  class Prepared;

  std::unique_ptr<Prepared> prepared_;
  bool needs_step_ = false;  // It was prepared in the step at hand, which has a part of it.
};

}  // namespace underway::apply
