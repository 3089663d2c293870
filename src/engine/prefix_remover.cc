#include "engine/prefix_remover.h"

#include <rocksdb/convenience.h>

#include <deque>
#include <ranges>

#include "base/coding.h"
#include "engine/status.h"

namespace underway::engine {
namespace {

std::string PrefixBytes(uint32_t prefix) {
  std::string bytes;
  PutBigEndian32(bytes, prefix);
  return bytes;
}

uint64_t BitOf(uint32_t prefix) { return uint64_t{1} << prefix % 64; }

struct KeysOfPrefix {
  explicit KeysOfPrefix(uint32_t prefix) : first(PrefixBytes(prefix)) {}
  KeysOfPrefix(const KeysOfPrefix&) = delete;

  const std::string first;
  // Past every section, yet short of the next prefix, whose keys may be in a memtable.
  const std::string last = first + '\xff';
  const rocksdb::Slice begin{first};
  const rocksdb::Slice end{last};
};

// It may, though every key is deleted.
bool TakesSpace(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, const KeysOfPrefix& keys) {
  constexpr uint64_t kNegligibleBytes = 64 << 10;
  const rocksdb::Range range(keys.begin, keys.end);
  uint64_t bytes = 0;
  Require(db.GetApproximateSizes({}, family, &range, 1, &bytes), "look for dropped data");
  return bytes > kNegligibleBytes;
}

bool HoldsAny(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, const rocksdb::Slice& begin,
              const rocksdb::Slice& end) {
  rocksdb::ReadOptions options = BaseReadOptions();
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> key(db.NewIterator(options, family));
  key->Seek(begin);
  Require(key->status(), "look for dropped data");
  return key->Valid();
}

}  // namespace

void PrefixRemover::Unlink(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                           const std::set<uint32_t>& prefixes) {
  std::deque<KeysOfPrefix> all;
  std::vector<rocksdb::RangePtr> ranges;
  for (const uint32_t prefix : prefixes) {
    const KeysOfPrefix& keys = all.emplace_back(prefix);
    ranges.emplace_back(&keys.begin, &keys.end);
  }
  // All at once: each edit of the set of tables costs time for every table that stays.
  Require(rocksdb::DeleteFilesInRanges(&db, family, ranges.data(), ranges.size()),
          "free dropped data");
}

std::set<uint32_t> PrefixRemover::Remove(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                                         const std::set<uint32_t>& prefixes) {
  constexpr int kMostPasses = 4;
  std::set<uint32_t> left;
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  for (const uint32_t prefix : prefixes) {
    const KeysOfPrefix each(prefix);
    // A compaction that was already running can carry keys past both steps, so look again.
    int passes = 0;
    for (bool large = TakesSpace(db, family, each);
         large || HoldsAny(db, family, each.begin, each.end); large = false) {
      if (++passes > kMostPasses) {
        left.insert(prefix);
        break;
      }
      Require(db.CompactRange(options, family, &each.begin, &each.end), "free dropped data");
      Unlink(db, family, prefixes);
    }
  }
  return left;
}

bool PrefixRemover::RemoveRange(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                                const std::string& begin, const std::string& end) {
  constexpr uint64_t kNegligibleBytes = 1 << 20;
  const rocksdb::Range range(begin, end);
  const auto stored = [&] {
    uint64_t bytes = 0;
    Require(db.GetApproximateSizes({}, family, &range, 1, &bytes), "look for freed data");
    return bytes;
  };
  const uint64_t may_stay = std::max(stored() / 4, kNegligibleBytes);
  Require(rocksdb::DeleteFilesInRange(&db, family, &range.start, &range.limit,
                                      /*include_end=*/false),
          "free a range");
  rocksdb::ColumnFamilyMetaData tables;
  db.GetColumnFamilyMetaData(family, &tables);
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As the family's.
  bool busy = false;
  for (const rocksdb::LevelMetaData& level : std::views::reverse(tables.levels)) {
    for (const rocksdb::SstFileMetaData& table : std::views::reverse(level.files)) {
      if (table.largestkey < begin || table.smallestkey >= end) continue;
      if (stored() <= may_stay) return true;
      busy |= table.being_compacted;
      // One that fails, as for lack of room, is left to later compactions.
      if (!table.being_compacted) {
        db.CompactFiles(options, family, {table.name}, level.level).PermitUncheckedError();
      }
    }
  }
  return !busy || stored() <= may_stay;
}

PrefixRemover::Decision PrefixRemover::FilterV2(int /*level*/, const rocksdb::Slice& key,
                                                ValueType /*type*/, const rocksdb::Slice& /*value*/,
                                                std::string* /*changed*/,
                                                std::string* skip_until) const {
  if (std::string end = FreedEnd(key.ToStringView()); !end.empty()) {
    *skip_until = std::move(end);
    return Decision::kRemoveAndSkipUntil;
  }
  if (!any_.load(std::memory_order_relaxed)) return Decision::kKeep;
  const uint32_t prefix = LoadBigEndian32(key.data());
  const std::lock_guard lock(mutex_);
  if (!garbage_.contains(prefix)) return Decision::kKeep;
  *skip_until = PrefixBytes(prefix + 1);
  return Decision::kRemoveAndSkipUntil;
}

void PrefixRemover::SetGarbage(std::set<uint32_t> prefixes) {
  const std::lock_guard lock(mutex_);
  garbage_ = std::move(prefixes);
  any_ = !garbage_.empty();
}

void PrefixRemover::SetFreed(std::string begin, std::string end) {
  const uint32_t prefix = LoadBigEndian32(begin.data());
  const std::lock_guard lock(mutex_);
  freed_[prefix] = {std::move(begin), std::move(end)};
  freed_bits_ |= BitOf(prefix);
}

void PrefixRemover::ForgetFreed(uint32_t prefix) {
  const std::lock_guard lock(mutex_);
  if (freed_.erase(prefix) == 0) return;
  uint64_t bits = 0;
  for (const auto& [other, range] : freed_) bits |= BitOf(other);
  freed_bits_ = bits;
}

std::string PrefixRemover::FreedEnd(std::string_view key) const {
  const uint64_t bits = freed_bits_;
  if (bits == 0 || (bits & BitOf(LoadBigEndian32(key.data()))) == 0) return {};
  const std::lock_guard lock(mutex_);
  const auto found = freed_.find(LoadBigEndian32(key.data()));
  if (found == freed_.end()) return {};
  const auto& [begin, end] = found->second;
  return key >= begin && key < end ? end : std::string();
}

void PrefixRemover::SetTorn(std::function<bool(uint32_t)> torn) {
  const std::lock_guard lock(mutex_);
  torn_ = std::move(torn);
  told_.notify_all();
}

bool PrefixRemover::MayBeTorn(uint32_t prefix) const {
  std::unique_lock lock(mutex_);
  told_.wait(lock, [this] { return torn_ != nullptr; });
  return torn_(prefix);
}

void PrefixRemover::EndWaits() {
  const std::lock_guard lock(mutex_);
  if (!torn_) torn_ = [](uint32_t /*prefix*/) { return false; };
  told_.notify_all();
}

}  // namespace underway::engine
