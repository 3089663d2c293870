// For a request that cannot run twice, and may prove short or long. It begins in a pool of short
// work. If it proves long, its thread leaves that pool and waits for a turn among the long reads.
//
// Invariant: while it has that turn, one thread of the long reads stands idle in its place. So they
// keep their limit and their order, and short work never waits for them.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/operation.h"
#include "base/pool.h"

namespace underway::command {

class Call;

// Lasts for one step of `call` in `own` pool. `on_turn` runs when the wait ends, and may throw.
class LongTurn : Operation::Gate {
 public:
  LongTurn(Call& call, Pool& own, std::function<void()> on_turn);
  ~LongTurn() override;
  LongTurn(const LongTurn&) = delete;
  LongTurn& operator=(const LongTurn&) = delete;

  // Takes the turn now, if that needs no wait for a long read.
  bool TryPass();

 private:
  struct Signals;

  void Pass() override;
  std::function<void()> MakeStandIn();
  void AwaitStandIn();

  Call& call_;
  Pool& own_;
  const std::function<void()> on_turn_;
  std::optional<Pool::Absence> absence_;
  std::shared_ptr<Signals> signals_;  // Null until it asks for the turn.
};

}  // namespace underway::command
