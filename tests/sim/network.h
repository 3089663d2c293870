// Carries messages badly. Appends mostly keep their order, as on one connection; anything may be
// lost, repeated, or held for seconds and delivered to a later boot.
#pragma once

#include <array>

#include "raft/effects.h"
#include "raft/routes.h"
#include "sim/scheduler.h"

namespace underway::sim {

struct World;

struct Weather {
  Micros latency = kMilli;
  uint64_t loss_percent = 0;
  uint64_t repeat_percent = 0;
  uint64_t straggler_percent = 0;
};

class Network {
 public:
  Network(World& world, Weather weather) : world_(world), weather_(weather) {}

  void Send(size_t from, raft::Outgoing outgoing);
  void Report(size_t from, const MemberId& to, const raft::LinkReport& report);
  void SendRoster(size_t from, const raft::Config& config);
  bool Reaches(size_t from, size_t to) const;
  // A lasting split in two. All members begin on one side.
  bool side(size_t member) const { return sides_[member]; }
  void MoveTo(size_t member, bool side) { sides_[member] = side; }
  // While a link is cut, its messages are either lost or, if `holding`, delivered afterwards.
  void Cut(size_t from, size_t to, Micros duration, bool holding);
  // Only its appends that carry entries are lost, as when a link drops large packets.
  void LoseEntriesFrom(size_t member, Micros duration);
  void LoseEntriesBetween(size_t one, size_t other, Micros duration);
  void Heal();

 private:
  static constexpr size_t kMaxMembers = 8;
  struct Link {
    Micros cut_until = 0;
    bool holding = false;
    Micros loses_entries_until = 0;
    Micros last_append_at = 0;
    Micros last_arrival = 0;
  };

  Micros Now() const;
  bool Drops(size_t from, size_t to) const;
  // One hop of a message that began at `origin`.
  void Hop(size_t origin, size_t from, size_t to, raft::Outgoing outgoing);
  void Carry(size_t origin, size_t from, size_t to, raft::Outgoing outgoing);
  void Arrive(size_t origin, size_t at, raft::Outgoing outgoing);

  World& world_;
  Weather weather_;
  std::array<std::array<Link, kMaxMembers>, kMaxMembers> links_{};
  std::array<bool, kMaxMembers> sides_{};
};

}  // namespace underway::sim
