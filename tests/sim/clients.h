// Sessions that write, read and start jobs on whichever members they believe fit. Checks P3.
#pragma once

#include <array>

#include "sim/process.h"

namespace underway::sim {

// A member that takes itself for the leader, rightly or not. Null if none does.
Process* AnyLeader(World& world);

class Clients {
 public:
  explicit Clients(World& world);

  void Stop() { stopped_ = true; }
  // The greatest position at which a write has been acknowledged.
  Position acknowledged() const { return acknowledged_; }
  Position read_linearizably() const { return read_linearizably_; }

  void Write(Process& process, const Put& put);
  void LeaderRead(Process& process);

 private:
  void Next();
  void SessionRead(Process& process);
  void Administer(Process& process);
  Put RandomPut();
  Put RandomQuery();
  Position& AnySession() { return sessions_[world_.random.Below(sessions_.size())]; }

  World& world_;
  bool stopped_ = false;
  uint32_t serial_ = 0;
  std::array<Position, 3> sessions_{};  // The cluster time of each.
  Position acknowledged_ = 0;
  Position read_linearizably_ = 0;
};

}  // namespace underway::sim
