// A family's tables as lists of keys, on which plans are carried out as RocksDB would.
#pragma once

#include <algorithm>
#include <map>

#include "engine/compaction_picker.h"

namespace underway::engine {

class ModelLevels {
 public:
  static constexpr uint64_t kDocumentBytes = 1000;
  static constexpr uint64_t kOverlayBytes = 50;
  struct Record {
    uint32_t key = 0;
    uint32_t version = 0;
    bool deleted = false;
    bool overlay = false;
  };

  explicit ModelLevels(CompactionLimits limits, size_t levels = 7)
      : limits_(std::move(limits)), levels_(levels) {}

  void Hold(bool held) { limits_.held = held; }

  // Then compacts for as long as anything is due.
  void Flush(std::vector<Record> records) {
    Write(std::move(records), {.table_bytes = UINT64_MAX});
    while (const std::optional<CompactionPlan> plan = PickCompaction(levels_, limits_)) Run(*plan);
  }

  // The version that a read finds, or 0.
  uint32_t Find(uint32_t key) const {
    const std::string text = KeyOf(key);
    for (const std::vector<ListedTable>& level : levels_) {
      for (const ListedTable& table : level) {
        if (text < table.first_key || text > table.last_key) continue;
        const auto found = std::ranges::lower_bound(records_.at(table.name), key, {}, &Record::key);
        if (found->key == key) return found->deleted ? 0 : found->version;
      }
    }
    return 0;
  }

  const Levels& levels() const { return levels_; }
  size_t tables() const { return records_.size(); }
  uint64_t stored_bytes = 0;
  uint64_t rewritten_bytes = 0;
  int piles = 0;
  uint64_t largest_compaction_bytes = 0;

 private:
  static std::string KeyOf(uint32_t key) { return std::to_string(key + 10'000'000'000); }

  void Run(const CompactionPlan& plan) {
    std::vector<Record> merged;
    for (const std::string& name : plan.tables) {
      std::ranges::copy(records_.extract(name).mapped(), std::back_inserter(merged));
    }
    for (std::vector<ListedTable>& level : levels_) {
      std::erase_if(level, [&](const ListedTable& table) {
        return table.first_key <= plan.last_key && table.last_key >= plan.first_key &&
               !records_.contains(table.name);
      });
    }
    const uint64_t rest = stored_bytes -= plan.bytes;
    Write(std::move(merged), plan);
    if (!plan.moves) rewritten_bytes += stored_bytes - rest;
    piles += plan.level == 0;
    largest_compaction_bytes = std::max(largest_compaction_bytes, plan.bytes);
  }

  void Write(std::vector<Record> records, const CompactionPlan& plan) {
    std::ranges::sort(records, {},
                      [](Record each) { return uint64_t{each.key} << 32 | ~each.version; });
    // An overlay folds into the newest whole version that it meets.
    for (size_t i = records.size(); i > 1; --i) {
      if (records[i - 2].key == records[i - 1].key)
        records[i - 2].overlay &= records[i - 1].overlay;
    }
    records.erase(std::ranges::unique(records, {}, &Record::key).begin(), records.end());
    std::vector<ListedTable>& level = levels_[plan.level];
    if (&level == &levels_.back()) std::erase_if(records, [](Record each) { return each.deleted; });
    auto cut = plan.cuts.begin();
    std::vector<Record>* open = nullptr;
    for (const Record record : records) {
      const std::string key = KeyOf(record.key);
      uint64_t limit = plan.table_bytes;
      for (; cut != plan.cuts.end() && *cut <= key; ++cut) limit = plan.least_cut_bytes;
      if (open == nullptr || level.back().bytes >= limit) {
        open = &records_[level.emplace_back(std::to_string(++made_), key).name];
      }
      open->push_back(record);
      const uint64_t bytes = record.deleted   ? kDocumentBytes / 50
                             : record.overlay ? kOverlayBytes
                                              : kDocumentBytes;
      ListedTable& table = level.back();
      table.last_key = key;
      table.bytes += bytes;
      table.tombstones += record.deleted;
      table.overlays += record.overlay;
      table.overlay_block_bytes += record.overlay ? bytes : 0;
      ++table.entries;
      stored_bytes += bytes;
    }
    if (plan.level == 0) {
      std::rotate(level.begin(), level.end() - 1, level.end());
    } else {
      std::ranges::sort(level, {}, &ListedTable::first_key);
    }
  }

  CompactionLimits limits_;
  Levels levels_;
  std::map<std::string, std::vector<Record>> records_;
  uint64_t made_ = 0;
};

}  // namespace underway::engine
