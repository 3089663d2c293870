// Chooses the compactions of a family of documents. No I/O.
//
// The last level holds most of the data, and its tables divide the keys into ranges. Above each
// range, the other levels are a stack of runs, newest on top. A new run takes a free level rather
// than join a much larger one, runs merge several at a time, and the range with the most waiting
// above it is merged whole. RocksDB's own picker rewrites a larger run at every level on the way.
//
// A large family needs a higher stack than there are levels, so level 0 holds its top: a few piles,
// each merged from several flushes.
//
// While a job needs the disk, compactions are held: more gathers in level 0, and sinks into the
// stack without joining the last level. That may grow until it equals the last level, or takes its
// share of the free disk. So a hold can last for any time, and costs a few rewrites of each flush.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace underway::engine {

struct ListedTable {
  std::string name;
  std::string first_key, last_key;
  uint64_t bytes = 0;
  uint64_t entries = 0;
  uint64_t tombstones = 0;  // Of those.
  bool busy = false;        // Another compaction has it.
  bool may_be_ingested = false;
  uint64_t overlays = 0;  // Of the entries.
  uint64_t overlay_block_bytes = 0;
};

// Level 0 is listed newest first, and the others by key.
using Levels = std::vector<std::vector<ListedTable>>;

struct CompactionPlan {
  std::vector<std::string> tables;
  uint64_t bytes = 0;
  std::string first_key, last_key;
  int level = 0;
  // The tables overlap no others, nor each other, so they need only move to the last level.
  bool moves = false;
  bool long_running = false;      // On one thread, it could hold up level 0 until writes stall.
  uint64_t table_bytes = 0;       // The most that a new table takes.
  std::vector<std::string> cuts;  // New tables end before these keys,
  uint64_t least_cut_bytes = 0;   // once they take this much.
};

struct CompactionLimits {
  static constexpr size_t kLevel0Tables = 12;
  static constexpr size_t kLeastLevel0Tables = 4;  // If they hold many overlays.
  static constexpr size_t kHeldLevel0Tables = 20;

  size_t level0_tables() const { return held ? held_level0_tables : kLevel0Tables; }

  uint64_t least_table_bytes = 64 << 20;
  uint64_t free_bytes = UINT64_MAX;  // Of the disk.
  bool held = false;
  size_t held_level0_tables = kHeldLevel0Tables;
  // The memory for the blocks that hold overlays. Past it, lookups read the disk twice.
  uint64_t overlay_bytes = UINT64_MAX;
  // The prefixes that a job fills, a level at a time. Their upper tables replace little of what
  // lies beneath, so they are merged only when a level is needed.
  std::vector<std::string> filling;
};

std::optional<CompactionPlan> PickCompaction(const Levels& levels, const CompactionLimits& limits);

// While level 0 has a table of a prefix that is being filled: puts its oldest table, alone, as low
// as it overlaps nothing. RocksDB ingests into no level above the highest in use, so this opens
// one.
std::optional<CompactionPlan> PickWayForIngests(const Levels& levels,
                                                const CompactionLimits& limits);

// Roughly what must be rewritten before PickCompaction finds nothing, even without a hold.
uint64_t CompactionDebt(const Levels& levels, const CompactionLimits& limits);

}  // namespace underway::engine
