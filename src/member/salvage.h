// Makes one sound store from several members' damaged ones.
//
// The stores are at different positions. So it takes what reads of the earliest, applies the log up
// to the next, adds the documents that are still absent, and so on.
//
// Invariant: each document that the new store holds is exact at that store's position. The totals
// come from the log, so they tell whether any is absent.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "raft/entry.h"
#include "store/files/damaged_store.h"

namespace underway::member {

struct SalvageInput {
  // The log reaches from each of them to `end`.
  std::vector<std::unique_ptr<store::DamagedStore>> stores;
  // One or more entries that follow the one with this position and history.
  std::function<std::vector<raft::Entry>(Position, const History&)> read_after;
  Position end;
  int set_version = 0;
};

struct Salvaged {
  Position position;
  uint64_t cluster_time = 0;
  bool has_unique_indexes = true;
  std::vector<std::string> losses;  // What no store could give, in words.
};

// Creates `checkpoint`, which is not synced, and `scratch` on the same file system.
Salvaged Salvage(SalvageInput input, const std::filesystem::path& checkpoint,
                 const std::filesystem::path& scratch);

}  // namespace underway::member
