// Injects faults, within the one bound of the promises: a minority of disks stale at once.
#pragma once

#include <vector>

#include "sim/member.h"

namespace underway::sim {

class Nemesis {
 public:
  explicit Nemesis(World& world);

  // Ends every fault and starts every member.
  void Heal();
  bool MayLoseDisk(const Member& victim) const;
  void Restart(Member& victim, bool keeps_mark);

 private:
  void Next();
  void BackUp(const Member& member);
  void Ambush(Member& member);
  void SplitBrain();
  Member& Victim();
  Micros Duration();
  void Inject(Fault fault, Member& victim);
  void Partition(Member& victim, bool one_way);
  size_t Size() const;
  void Grow();
  void Move(Member& victim);
  void LoseDisk(Fault fault, Member& victim);
  void Administer(Fault fault, Member& victim);

  World& world_;
  bool healed_ = false;
  std::vector<Fault> menu_;                 // This run's faults, each as often as its weight.
  std::vector<std::vector<Disk>> backups_;  // By member.
};

}  // namespace underway::sim
