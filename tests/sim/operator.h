// Does what people do around a disaster: attaches the wrong volumes, forces the set, and restores
// it from a backup. It works from snapshots of the members' disks, which it keeps taking.
#pragma once

#include <vector>

#include "sim/nemesis.h"

namespace underway::sim {

class Operator {
 public:
  explicit Operator(World& world) : world_(world) {}

  // Runs the world, and now and then gives a member another log or store. Stale disks stay a
  // minority, with those of `nemesis`.
  void SwapVolumesFor(Micros duration, Nemesis& nemesis);
  // These two stop every member, and start a set that lacks some of the history.
  void Restore();
  void Force();

 private:
  void TakeSnapshots();
  const Disk& AnySnapshot();
  void Attach(Member& victim, const Disk& from, bool its_log, Nemesis& nemesis);
  void StopAll();
  void StartAll(const raft::LogIndex& best);
  void LoseMajority();
  Member& BestSurvivor() const;
  bool ForceIsRefused() const;

  World& world_;
  std::vector<Disk> snapshots_;
};

}  // namespace underway::sim
