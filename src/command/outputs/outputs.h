// Runs the pipelines that end in $out or $merge. Thread-safe.
//
// $out fills a collection of another name, which then replaces its target in one step. $merge is
// one transaction, or a job if it asks for that.
#pragma once

#include "base/pool.h"
#include "command/call.h"

namespace underway::command {

// Gives an `aggregate` with such a pipeline a command of its own, which only the leader runs.
void NoteOutputStage(Request& request);

class Outputs {
 public:
  explicit Outputs(member::Member& member) : member_(member) {}

  void Run(Call& call);
  void RunAsJob(Call& call);
  // Drops what an $out of another leader has left. Call it from one thread, now and then.
  void Sweep();
  // Once their calls are interrupted: waits for the pipelines to end.
  void Stop() { pool_.Stop(); }

 private:
  void Admit(Call& call) const;

  member::Member& member_;
  Term swept_ = 0;
  Pool pool_{"output", 8};
};

}  // namespace underway::command
