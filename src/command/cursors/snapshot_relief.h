// Ends clients' snapshots while the dead data that they keep makes this member's disk nearly full.
// Pins that nobody has used lately go first, then the other pins, then the oldest cursors, and
// last old transactions and running queries. Used by one thread.
#pragma once

#include <deque>

#include "base/types.h"

namespace underway::command {

class Service;

class SnapshotRelief {
 public:
  explicit SnapshotRelief(Service& service) : service_(service) {}

  // Call about once a second.
  void Tick();

 private:
  // Of those that began before `began`. Returns how many.
  size_t InterruptOldestRead(Deadline began);

  Service& service_;
  size_t urgency_ = 0;              // Rises with each tick that finds snapshots in the way.
  std::deque<Position> positions_;  // Of the store, at the last ticks.
};

}  // namespace underway::command
