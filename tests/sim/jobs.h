// Advances one member's miniature builds, verdicts and migrations, and drives the shipped
// coordinator with them. A member reports only what a barrier has made durable.
#pragma once

#include <string>

#include "coordinator/coordinator.h"
#include "raft/effects.h"
#include "sim/store.h"

namespace underway::sim {

class Process;

class Jobs {
 public:
  explicit Jobs(Process& process);

  void Tick();
  void OnNote(const raft::ReceivedNote& note);

  Phase phase() const;
  // Whether this member has no local work left.
  bool idle() const;

 private:
  // How this boot migrates. A hung member answers heartbeats and reports, and a full one says that
  // it is full. Neither migrates while the job runs, so the set converges only by going on without.
  enum class Condition { kRoomy, kShortOfSpace, kHung, kFull };

  int64_t NowMs() const;
  bool Hindered() const;
  void Migrate(size_t collection);
  void Describe(const catalog::Job& job, coordinator::Progress& progress) const;
  void PauseForBuilds(const catalog::Catalog& catalog);
  void Work(size_t collection);
  void Judge(const catalog::Job& job);
  coordinator::View Look();
  void Lead(coordinator::View& view);

  Process& process_;
  const uint64_t speed_percent_;
  const Condition condition_;
  const bool pauses_;  // As a leader, it pauses a migration while its collection has a build.
  coordinator::Coordinator coordinator_;
  uint64_t ticks_ = 0;
};

}  // namespace underway::sim
