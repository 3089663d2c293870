#include "engine/compaction_picker.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <string_view>

namespace underway::engine {
namespace {

using Tables = std::span<const ListedTable>;

// Each change of the tables holds up apply for a time that grows with their number. So tables grow
// with the family, and there are a few thousand at most.
constexpr uint64_t kRanges = 256;
// Of the last level: what may wait above it. More saves rewrites, and is used if the disk has room.
constexpr double kLeastWaitingShare = 0.1;
constexpr double kMostWaitingShare = 0.25;
constexpr double kMostHeldShare = 1;
// Of a document, what an overlay weighs. The first writes least. With the second, no more documents
// have an overlay than would have a newer version, so folds cost no more than those would.
constexpr double kLeastOverlayShare = 0.5;
constexpr double kMostOverlayShare = 1;
constexpr double kPeakOverMean = 2;  // Of what waits above one range.
constexpr double kShareOfFreeDisk = 0.25;
// Up to this many times its own size, level 0 is merged with all that lies beneath.
constexpr double kWholeMergeRatio = 2;
// A run this small, for the size of those above it, is merged with them even if a level is free.
constexpr double kCheapRatio = 0.7;
// A range with this many times its size above it is merged, however little waits elsewhere.
constexpr double kSureGain = 3;
// Above this many times its own size, level 0 first merges its new tables into piles.
constexpr double kPilingRatio = 32;
constexpr size_t kMostPiles = CompactionLimits::kLevel0Tables / 2;
constexpr uint64_t kLeastFlushesPerPile = 3;
constexpr uint64_t kMostRangesPerMerge = 8;
constexpr uint64_t kBatchesPerLargeMerge = 4;
constexpr uint64_t kCutsPerLeastTable = 16;

uint64_t BytesOf(Tables tables) {
  uint64_t bytes = 0;
  for (const ListedTable& table : tables) bytes += table.bytes;
  return bytes;
}

// The inputs of a compaction, as they are gathered from the top down.
struct Merge {
  explicit Merge(Tables seed) : first(seed[0].first_key), last(seed[0].last_key) { Add(seed); }

  void Add(Tables tables) {
    parts.push_back(tables);
    for (const ListedTable& table : tables) {
      first = std::min<std::string_view>(first, table.first_key);
      last = std::max<std::string_view>(last, table.last_key);
      bytes += table.bytes;
      tombstones += table.tombstones;
      overlays += table.overlays;
      busy |= table.busy;
    }
  }

  Tables Overlapping(Tables level) const {
    const auto begin = std::ranges::lower_bound(level, first, {}, &ListedTable::last_key);
    return {begin, std::ranges::upper_bound(begin, level.end(), last, {}, &ListedTable::first_key)};
  }

  std::string_view first, last;
  std::vector<Tables> parts;
  uint64_t bytes = 0;
  uint64_t tombstones = 0;
  uint64_t overlays = 0;
  bool busy = false;
  int output = 0;
};

class Picker {
 public:
  Picker(const Levels& levels, const CompactionLimits& limits) : levels_(levels), limits_(limits) {
    uint64_t entries = 0;
    uint64_t counted_bytes = 0;  // RocksDB has not read every table's count.
    for (const ListedTable& table : levels[last_]) {
      entries += table.entries;
      counted_bytes += table.entries != 0 ? table.bytes : 0;
    }
    entry_bytes_ = counted_bytes / std::max<uint64_t>(entries, 1);
    overlay_weight_ = OverlayWeight();
    for (int level = 1; level < last_; ++level) {
      for (const ListedTable& table : levels[level]) {
        if (!Fills(table)) waiting_ += Weight(Merge({&table, 1}));
      }
    }
  }

  std::optional<CompactionPlan> Pick() const {
    // Each compaction of level 0 may rewrite all of level 1, so that must not keep growing.
    const bool clogged = BytesOf(levels_[1]) > BytesOf(levels_[0]);
    std::optional<Merge> merge = clogged ? std::nullopt : FromLevel0();
    if (!merge) merge = IntoLastLevel();
    if (!merge) merge = FromLevel1();
    if (!merge) merge = FromLevel0();
    return merge ? std::optional(Plan(*merge)) : std::nullopt;
  }

  std::optional<CompactionPlan> WayForIngests() const {
    const Tables level0 = levels_[0];
    if (std::ranges::none_of(level0, [this](const ListedTable& table) { return Fills(table); })) {
      return std::nullopt;
    }
    Merge merge(level0.last(1));
    while (merge.output < last_ && merge.Overlapping(levels_[merge.output + 1]).empty()) {
      ++merge.output;
    }
    // Level 1 would only be merged again.
    return merge.busy || merge.output < 2 ? std::nullopt : std::optional(Plan(merge));
  }

  uint64_t Debt() const {
    const double excess = std::max(0.0, waiting_ - allowed_) / kMostWaitingShare;
    return static_cast<uint64_t>(excess) + (Level0IsDue() ? BytesOf(levels_[0]) : 0);
  }

 private:
  // A flush holds ten times as many overlays as documents, so in a small family a few are enough to
  // give most documents one.
  bool Level0IsDue() const {
    if (levels_[0].size() >= limits_.level0_tables()) return true;
    return levels_[0].size() >= CompactionLimits::kLeastLevel0Tables &&
           static_cast<double>(Merge(levels_[0]).overlays) * overlay_weight_ > allowed_;
  }

  // Overlays take little disk, but lookups and scans must pass them. They weigh more if the blocks
  // of as many as may wait would not fit in memory.
  double OverlayWeight() const {
    double overlays = 0, block_bytes = 0;
    for (const ListedTable& table : std::views::join(levels_)) {
      overlays += static_cast<double>(table.overlays);
      block_bytes += static_cast<double>(table.overlay_block_bytes);
    }
    const double fitting =
        static_cast<double>(limits_.overlay_bytes) * overlays / std::max(block_bytes, 1.0);
    const auto document = static_cast<double>(entry_bytes_);
    return std::clamp(kMostWaitingShare * stored_ / std::max(fitting, 1.0),
                      kLeastOverlayShare * document, kMostOverlayShare * document);
  }

  // A tombstone counts as the document that it frees.
  double Weight(const Merge& merge) const {
    return static_cast<double>(merge.bytes + merge.tombstones * entry_bytes_) +
           static_cast<double>(merge.overlays) * overlay_weight_;
  }

  bool Fills(const ListedTable& table) const {
    return std::ranges::any_of(limits_.filling, [&](const std::string& prefix) {
      return table.first_key.starts_with(prefix) && table.last_key.starts_with(prefix);
    });
  }

  bool Fits(uint64_t bytes) const { return static_cast<double>(bytes) <= spare_; }

  // With everything beneath it but the last level.
  Merge Gather(Merge merge, int level) const {
    while (++level < last_) merge.Add(merge.Overlapping(levels_[level]));
    merge.output = last_;
    return merge;
  }

  // Takes it down to the first level that may hold it with all that it has met, as a counter
  // carries. It then goes on through free levels and small runs.
  Merge Sink(Merge merge, int level) const {
    // Levels grow by equal ratios, from the new run to all that a range gathers before its merge.
    const double beneath = static_cast<double>(BytesOf(merge.Overlapping(levels_[last_])));
    const double gathered = kPeakOverMean * allowed_ / std::max(stored_, 1.0) * beneath;
    auto capacity = static_cast<double>(merge.bytes);
    const double ratio = std::max(2.0, std::pow(gathered / capacity, 1.0 / (last_ - 2)));
    bool may_stop = false;
    for (merge.output = level; merge.output < last_; ++merge.output) {
      const Tables run = merge.Overlapping(levels_[merge.output + 1]);
      const uint64_t bytes = BytesOf(run);
      const bool cheap =
          static_cast<double>(bytes) <= kCheapRatio * static_cast<double>(merge.bytes);
      if (may_stop && !cheap) break;
      if (merge.output > level && !run.empty() && !Fits(merge.bytes + bytes)) break;
      merge.Add(run);
      capacity *= ratio;
      may_stop |=
          level == 0 || merge.output + 2 == last_ || static_cast<double>(merge.bytes) <= capacity;
    }
    return merge;
  }

  // The newest tables of level 0, up to those that are all far larger.
  Tables Unpiled() const {
    const Tables all = levels_[0];
    for (size_t count = all.size() / 3; count < all.size(); ++count) {
      const auto largest = std::ranges::max_element(all.first(count), {}, &ListedTable::bytes);
      const auto least = std::ranges::min_element(all.subspan(count), {}, &ListedTable::bytes);
      if (least->bytes > kLeastFlushesPerPile * largest->bytes) return all.first(count);
    }
    return all;
  }

  bool Piles(const Merge& newest, double bytes_beneath) const {
    // Level 0 is ordered by sequence numbers, and an ingested table's may be past a memtable's.
    return bytes_beneath >
               kPilingRatio * static_cast<double>(std::max(newest.bytes, batch_bytes_)) &&
           levels_[0].size() - Unpiled().size() < kMostPiles && Fits(kMostPiles * newest.bytes) &&
           std::ranges::none_of(levels_[0], &ListedTable::may_be_ingested);
  }

  std::optional<Merge> FromLevel0() const {
    if (!Level0IsDue()) return std::nullopt;
    const Merge newest(levels_[0]);
    Merge merge = Gather(newest, 0);
    merge.Add(merge.Overlapping(levels_[last_]));
    const auto older = static_cast<double>(merge.bytes - newest.bytes);
    if (limits_.held || older > kWholeMergeRatio * Weight(newest) || !Fits(merge.bytes)) {
      merge = Piles(newest, older) ? Merge(Unpiled()) : Sink(newest, 0);
    }
    return merge.busy ? std::nullopt : std::optional(merge);
  }

  // Neighbours that go to the same level share a compaction.
  std::optional<Merge> FromLevel1() const {
    for (Tables rest = levels_[1]; !rest.empty(); rest = rest.subspan(1)) {
      Merge merge = Sink(Merge(rest.first(1)), 1);
      if (merge.busy) continue;
      for (size_t count = 2; count <= rest.size() && merge.bytes < batch_bytes_; ++count) {
        Merge wider = Sink(Merge(rest.first(count)), 1);
        if (wider.busy || wider.output != merge.output || wider.bytes > 2 * batch_bytes_) break;
        merge = std::move(wider);
      }
      return merge;
    }
    return std::nullopt;
  }

  // The merge that clears the most for what it rewrites.
  std::optional<Merge> IntoLastLevel() const {
    std::optional<Merge> best;
    double best_gain = waiting_ > allowed_ ? 0 : kSureGain;
    for (int level = 1; level < last_; ++level) {
      for (const ListedTable& table : levels_[level]) {
        if (Fills(table)) continue;
        Merge merge = Gather(Merge({&table, 1}), level);
        const double weight = Weight(merge);
        const Tables oldest = merge.Overlapping(levels_[last_]);
        merge.Add(oldest);
        const double gain = weight / static_cast<double>(BytesOf(oldest) + 1);
        // A table with none between it and the last level has no smaller compaction.
        const bool least = merge.bytes == table.bytes + BytesOf(oldest);
        const bool modest = merge.bytes <= kMostRangesPerMerge * table_bytes_ +
                                               kBatchesPerLargeMerge * batch_bytes_ &&
                            Fits(merge.bytes);
        if (merge.busy || gain <= best_gain || !(least || modest)) continue;
        best_gain = gain;
        best = std::move(merge);
      }
    }
    return best;
  }

  bool Moves(const Merge& merge) const {
    const Tables newest = merge.parts[0];
    const auto overlap = [](const ListedTable& newer, const ListedTable& older) {
      return newer.first_key <= older.last_key;
    };
    if (merge.output != last_ || stored_ == 0) return false;
    const auto within = [&](const ListedTable& table) {
      return table.first_key <= merge.last && table.last_key >= merge.first;
    };
    size_t tables = 0;
    for (const Tables level : levels_) tables += std::ranges::count_if(level, within);
    return tables == newest.size() && std::ranges::adjacent_find(newest, overlap) == newest.end();
  }

  CompactionPlan Plan(const Merge& merge) const {
    CompactionPlan plan{.bytes = merge.bytes,
                        .first_key = std::string(merge.first),
                        .last_key = std::string(merge.last),
                        .level = merge.output,
                        .moves = Moves(merge),
                        .table_bytes = table_bytes_,
                        .least_cut_bytes = limits_.least_table_bytes / kCutsPerLeastTable};
    for (const Tables part : merge.parts) {
      for (const ListedTable& table : part) plan.tables.push_back(table.name);
    }
    plan.long_running =
        merge.output != last_ && merge.bytes > 2 * kBatchesPerLargeMerge * batch_bytes_;
    if (merge.output == 0) {
      plan.table_bytes = UINT64_MAX;
    } else if (merge.output == last_) {
      // Equal parts, so that a range which has grown a little does not shed a sliver.
      const uint64_t parts = merge.bytes / table_bytes_;
      plan.table_bytes = parts > 1 ? merge.bytes / parts : 2 * table_bytes_;
    } else {
      // Small neighbours count as one range, so the next merge into them makes them one table.
      uint64_t passed = 0;
      for (const ListedTable& table : merge.Overlapping(levels_[last_])) {
        if (std::max(passed, table.bytes) >= table_bytes_ / 2) {
          plan.cuts.push_back(table.first_key);
          passed = 0;
        }
        passed += table.bytes;
      }
    }
    return plan;
  }

  const Levels& levels_;
  const CompactionLimits limits_;
  const int last_ = static_cast<int>(levels_.size()) - 1;
  const double stored_ = static_cast<double>(BytesOf(levels_[last_]));
  const double spare_ = kShareOfFreeDisk * static_cast<double>(limits_.free_bytes);
  const double allowed_ = std::clamp(spare_, kLeastWaitingShare* stored_,
                                     (limits_.held ? kMostHeldShare : kMostWaitingShare) * stored_);
  const uint64_t table_bytes_ =
      std::max(limits_.least_table_bytes, static_cast<uint64_t>(stored_) / kRanges);
  const uint64_t batch_bytes_ = 8 * limits_.least_table_bytes;
  uint64_t entry_bytes_ = 0;
  double overlay_weight_ = 0;
  double waiting_ = 0;  // Between level 0 and the last.
};

}  // namespace

std::optional<CompactionPlan> PickCompaction(const Levels& levels, const CompactionLimits& limits) {
  return Picker(levels, limits).Pick();
}

std::optional<CompactionPlan> PickWayForIngests(const Levels& levels,
                                                const CompactionLimits& limits) {
  return Picker(levels, limits).WayForIngests();
}

uint64_t CompactionDebt(const Levels& levels, const CompactionLimits& limits) {
  CompactionLimits usual = limits;
  usual.held = false;
  return Picker(levels, usual).Debt();
}

}  // namespace underway::engine
