// What a member's directory holds durably. It is a value, so a backup is a copy.
#pragma once

#include <optional>
#include <vector>

#include "raft/options.h"
#include "sim/store.h"

namespace underway::sim {

// Names a state of the log: the boot that last synced it, and a count of syncs.
struct Mark {
  uint64_t nonce = 0;
  uint64_t syncs = 0;

  bool operator==(const Mark&) const = default;
};

struct Disk {
  raft::HardState state;
  raft::LogBase base;
  std::vector<raft::Entry> entries;  // After the base.
  Mark mark;
  Store store;  // As of the last barrier.

  Position last() const { return base.point.position + entries.size(); }
  std::optional<Term> TermAt(Position position) const;
  raft::LogPoint last_point() const { return {*TermAt(last()), last()}; }
  bool empty_log() const { return entries.empty() && base.point.term == 0; }

  // Writes the state and the first `count` entries.
  void Write(const raft::Write& write, size_t count);
  std::vector<raft::Entry> Load(const raft::LoadRequest& request) const;
  void Trim(const raft::LogBase& to);
  // Keeps the entries up to `position`; the whole log goes if that leaves it behind the store.
  void LoseEntriesAfter(Position position);
  raft::LogIndex Index() const;
};

}  // namespace underway::sim
