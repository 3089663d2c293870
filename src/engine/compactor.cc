#include "engine/compactor.h"

#include <utility>

#include "engine/overlay_sizes.h"
#include "engine/partitioner.h"
#include "engine/properties.h"
#include "engine/stalls.h"
#include "runtime/task.h"

namespace underway::engine {
namespace {

constexpr size_t kBehindByTables = 2;  // In level 0.

}  // namespace

Compactor::Compactor(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, int threads, Hooks hooks)
    : db_(db), family_(family), hooks_(std::move(hooks)), threads_("compact", threads) {}

void Compactor::Wake() {
  if (woken_.exchange(true)) return;
  ++awake_;
  threads_.Post([this] {
    woken_ = false;
    while (CompactOnce()) continue;
    --awake_;
  });
}

bool Compactor::CompactOnce() {
  std::unique_lock lock(mutex_);
  // Listing the tables holds up apply, and most flushes make nothing due.
  int older = 0;
  for (int level = 1; level < db_.NumberLevels(family_); ++level) {
    older += CountTables(db_, family_, level);
  }
  const bool due =
      std::cmp_greater_equal(CountTables(db_, family_, 0), CompactionLimits::kLevel0Tables);
  if (!due) awaits_level0_ = false;
  if (new_overlays_.exchange(false) &&
      std::cmp_greater_equal(CountTables(db_, family_, 0), CompactionLimits::kLeastLevel0Tables)) {
    settled_at_.reset();
  }
  if (!due && settled_at_ == older) return false;
  const Levels levels = List();
  const CompactionLimits limits = hooks_.limits();
  debt_bytes_ = CompactionDebt(levels, limits);
  const auto waiting = std::ranges::count(levels[0], false, &ListedTable::busy);
  const bool behind = static_cast<size_t>(waiting) >= limits.level0_tables() + kBehindByTables;
  awaits_level0_ = due && std::cmp_less(waiting, levels[0].size()) && !levels[0].back().busy;
  if (!claimed_.empty() && !behind) return false;
  const std::optional<CompactionPlan> plan = PickCompaction(levels, limits);
  settled_at_ = plan || debt_bytes_ > 0 ? std::nullopt : std::optional(older);
  if (!plan) return false;
  claimed_.insert(plan->tables.begin(), plan->tables.end());
  lock.unlock();

  // Level 0 overlaps everything, so its compaction is divided instead.
  const bool alone = !levels[0].empty() && plan->tables[0] == levels[0][0].name;
  if (behind && !alone) Wake();
  const bool done = Run(*plan, plan->level != 0 && ((behind && alone) || plan->long_running)
                                   ? threads_.most_threads()
                                   : 1);
  lock.lock();
  for (const std::string& table : plan->tables) claimed_.erase(table);
  return done;
}

bool Compactor::MakeWayForIngests() {
  while (CountTables(db_, family_, 0) > 0) {
    std::unique_lock lock(mutex_);
    const std::optional<CompactionPlan> plan = PickWayForIngests(List(), hooks_.limits());
    if (!plan) break;
    claimed_.insert(plan->tables[0]);
    lock.unlock();
    const bool done = Run(*plan, 1);
    lock.lock();
    claimed_.erase(plan->tables[0]);
    Wake();                  // It begins nothing while a table is claimed.
    if (!done) return true;  // Perhaps for lack of room, which only the end of the job gives.
  }
  return CountTables(db_, family_, 0) <= kManyTables || idle();
}

Levels Compactor::List() const {
  rocksdb::ColumnFamilyMetaData family;
  db_.GetColumnFamilyMetaData(family_, &family);
  rocksdb::TablePropertiesCollection properties;
  if (!db_.GetPropertiesOfAllTables(family_, &properties).ok()) properties.clear();
  Levels levels(family.levels.size());
  for (const rocksdb::LevelMetaData& level : family.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) {
      levels[level.level].push_back({table.name, table.smallestkey, table.largestkey, table.size,
                                     table.num_entries, table.num_deletions,
                                     table.being_compacted || claimed_.contains(table.name),
                                     table.smallest_seqno == table.largest_seqno});
      const auto found = properties.find(table.db_path + table.name);
      if (found == properties.end()) continue;  // It has just been replaced.
      ListedTable& listed = levels[level.level].back();
      const OverlaySizes overlays = OverlaySizes::Of(*found->second);
      listed.entries = found->second->num_entries;  // The list has counts only for a sample.
      listed.overlays = overlays.count;
      listed.overlay_block_bytes = overlays.block_bytes;
    }
  }
  return levels;
}

// A failure that matters reaches the database's listener, as that of any compaction does.
bool Compactor::Run(const CompactionPlan& plan, int threads) {
  if (plan.moves) {
    // Only RocksDB's own compactions move a table without rewriting it.
    const rocksdb::Slice first(plan.first_key);
    const rocksdb::Slice last(plan.last_key);
    db_.SuggestCompactRange(family_, &first, &last).PermitUncheckedError();
    return false;
  }
  if (!hooks_.begin()) return false;
  std::optional<runtime::Task> task;  // What writes level 0 is otherwise as urgent as a flush.
  if (plan.level == 0 && hooks_.scheduler)
    task.emplace(*hooks_.scheduler, runtime::Priority::kUpkeep);
  const Partitioning::Cuts cuts(plan.cuts, plan.least_cut_bytes);
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As the family's.
  options.output_file_size_limit = plan.table_bytes;
  options.max_subcompactions = threads;
  const bool done = db_.CompactFiles(options, family_, plan.tables, plan.level).ok();
  task.reset();
  hooks_.end();
  return done;
}

}  // namespace underway::engine
