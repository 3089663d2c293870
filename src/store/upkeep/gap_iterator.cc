#include "store/upkeep/gap_iterator.h"

#include <rocksdb/perf_context.h>

#include <algorithm>
#include <utility>

#include "engine/table_reads.h"

namespace underway::store {
namespace {

using rocksdb::Slice;
using Gap = Gaps::Gap;

constexpr uint64_t kTombstonesPerSeek = 16;  // That take as long.
constexpr uint64_t kClutterPerNote = 256;

uint64_t TombstonesSkipped() { return rocksdb::get_perf_context()->internal_delete_skipped_count; }

// An edge lies just before its key. The base's far bound is the next gap, which it so never enters.
class GapIterator final : public rocksdb::Iterator {
 public:
  GapIterator(OpenIterator open, Gaps& gaps, Family family, Epoch snapshot,
              const rocksdb::ReadOptions& options, uint64_t least_tombstones)
      : gaps_(gaps),
        family_(family),
        snapshot_(snapshot),
        least_tombstones_(least_tombstones),
        begin_(*options.iterate_lower_bound),
        end_(*options.iterate_upper_bound),
        options_(options) {
    options_.iterate_lower_bound = &lower_;
    options_.iterate_upper_bound = &upper_;
    base_ = open(options_);
  }

  bool Valid() const override { return base_->Valid(); }
  Slice key() const override { return base_->key(); }
  Slice value() const override { return base_->value(); }
  rocksdb::Status status() const override { return base_->status(); }

  void Seek(const Slice& key) override { Start(true, key.ToStringView()); }
  void SeekForPrev(const Slice& key) override { Start(false, key.ToString() + '\0'); }
  void SeekToFirst() override { Start(true, begin()); }
  void SeekToLast() override { Start(false, end()); }
  void Next() override { Step(); }
  void Prev() override { Step(); }

 private:
  std::string_view begin() const { return begin_.ToStringView(); }
  std::string_view end() const { return end_.ToStringView(); }

  void Start(bool forward, std::string_view edge) {
    forward_ = forward;
    watched_ = gaps_.IsWatched(begin());
    edge = std::clamp(edge, begin(), end());
    const uint64_t before = TombstonesSkipped();
    Search(edge);
    const uint64_t skipped = TombstonesSkipped() - before;
    if (skipped >= least_tombstones_) Report(edge);
    Count(skipped);
  }

  void Step() {
    if (watched_) {
      last_edge_.assign(base_->key().ToStringView());
      if (forward_) last_edge_.push_back('\0');
    }
    const uint64_t before = TombstonesSkipped();
    forward_ ? base_->Next() : base_->Prev();
    const bool jumps = StoppedAtGap();
    if (jumps) Search(std::string(forward_ ? gap_.begin : gap_.end));
    const uint64_t skipped = TombstonesSkipped() - before;
    if (skipped >= least_tombstones_) watched_ ? Report(last_edge_) : gaps_.Watch(begin());
    Count(skipped + (jumps ? kTombstonesPerSeek : 0));
  }

  // A tombstone for each entry is usual between compactions, and another compaction would not last.
  void Count(uint64_t tombstones) {
    clutter_ += tombstones;
    clutter_ -= std::min<uint64_t>(clutter_, 1);
    if (clutter_ < kClutterPerNote || !options_.fill_cache) return;
    gaps_.NoteClutter(family_, Valid() ? key().ToStringView() : begin(),
                      std::exchange(clutter_, 0));
  }

  bool StoppedAtGap() const { return before_gap_ && !base_->Valid() && base_->status().ok(); }

  void Search(std::string_view edge) {
    const std::string_view far = forward_ ? end() : begin();
    std::string passed;
    while (true) {
      before_gap_ = watched_ && gaps_.Find(edge, far, snapshot_, gap_);
      if (!before_gap_ || (forward_ ? edge < gap_.begin : gap_.end < edge)) {
        SeekUpTo(edge, !before_gap_ ? far : forward_ ? gap_.begin : gap_.end);
        if (!StoppedAtGap()) return;
      }
      edge = passed =
          std::clamp<std::string_view>(forward_ ? gap_.end : gap_.begin, begin(), end());
    }
  }

  void SeekUpTo(std::string_view edge, std::string_view stop) {
    lower_ = forward_ ? begin() : stop;
    upper_ = forward_ ? stop : end();
    if (forward_) return base_->Seek(edge);
    base_->SeekForPrev(edge);
    if (base_->Valid() && base_->key() == edge) base_->Prev();
  }

  // From `edge` to where the base has come.
  void Report(std::string_view edge) const {
    engine::ThrowIfDiskAvoided();
    if (!base_->status().ok()) return;
    Gap gap{std::string(forward_ ? edge : begin()), std::string(forward_ ? end() : edge),
            snapshot_};
    if (Valid() && forward_) gap.end = key().ToString();
    if (Valid() && !forward_) gap.begin = key().ToString() + '\0';
    if (gap.begin < gap.end) gaps_.Report(gap);
  }

  Gaps& gaps_;
  const Family family_;
  const Epoch snapshot_;
  const uint64_t least_tombstones_;
  const Slice &begin_, &end_;
  Gap gap_;  // The next one, if `before_gap_`. A bound of the base then lies in it.
  Slice lower_, upper_;
  rocksdb::ReadOptions options_;
  std::unique_ptr<rocksdb::Iterator> base_;
  bool forward_ = true;
  bool watched_ = false;
  bool before_gap_ = false;
  uint64_t clutter_ = 0;   // Not yet noted.
  std::string last_edge_;  // Kept only while the prefix is watched.
};

}  // namespace

std::unique_ptr<rocksdb::Iterator> OverGaps(OpenIterator open, Gaps& gaps, Family family,
                                            Epoch snapshot, const rocksdb::ReadOptions& options,
                                            uint64_t least_tombstones) {
  return std::make_unique<GapIterator>(open, gaps, family, snapshot, options, least_tombstones);
}

}  // namespace underway::store
