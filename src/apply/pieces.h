// Gathers the pieces of a large change, and prepares it as they come, so that the entry that
// commits it has little left to do.
//
// Invariant: the store holds every piece since the last numbered 0, until their commit. What is
// prepared in memory is only a head start: after a restart, a copy or a change of layout, the
// commit prepares it all again from the store.
#pragma once

#include <memory>
#include <string_view>

#include "effect/entry.h"
#include "store/step.h"

namespace underway::apply {

class Pieces {
 public:
  Pieces();
  ~Pieces();

  // Each takes a step of its own. `payload` is the piece's encoding.
  void Add(const effect::Piece& piece, std::string_view payload, store::Step& step);
  // All but `commit`'s own writes, which the step must add. No layer may be settling.
  void Commit(const effect::Writes& commit, store::Step& step);
  // About what that would add to the memtables.
  uint64_t CommitBytes(const store::Snapshot& snapshot);

  // Gives up the head start, and its memory.
  void Forget();

 private:
  class Prepared;

  std::unique_ptr<Prepared> prepared_;
  std::pair<Position, uint64_t> measured_;  // The stored pieces' bytes at a position.
};

}  // namespace underway::apply
