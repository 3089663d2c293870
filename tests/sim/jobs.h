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
  int64_t NowMs() const;
  void Work(size_t collection);
  void Judge(const catalog::Job& job);
  coordinator::View Look();
  void Lead(coordinator::View& view);

  Process& process_;
  const uint64_t speed_percent_;
  coordinator::Coordinator coordinator_;
  uint64_t ticks_ = 0;
};

}  // namespace underway::sim
