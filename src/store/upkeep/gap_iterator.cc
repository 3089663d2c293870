#include "store/upkeep/gap_iterator.h"

#include <rocksdb/perf_context.h>

#include <algorithm>

#include "engine/table_reads.h"

namespace underway::store {
namespace {

using rocksdb::Slice;
using Gap = Gaps::Gap;

uint64_t TombstonesSkipped() { return rocksdb::get_perf_context()->internal_delete_skipped_count; }

// An edge lies just before its key. The base's far bound is the next gap, which it so never enters.
class GapIterator final : public rocksdb::Iterator {
 public:
  GapIterator(OpenIterator open, Gaps& gaps, Epoch snapshot, const rocksdb::ReadOptions& options,
              uint64_t least_tombstones)
      : gaps_(gaps),
        snapshot_(snapshot),
        least_tombstones_(least_tombstones),
        begin_(*options.iterate_lower_bound),
        end_(*options.iterate_upper_bound),
        known_(gaps.Near(begin_.ToStringView())),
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
    edge = std::clamp(edge, begin(), end());
    const uint64_t before = TombstonesSkipped();
    Search(edge);
    if (TombstonesSkipped() - before >= least_tombstones_) Report(edge);
  }

  void Step() {
    if (known_ != nullptr) {
      last_edge_.assign(base_->key().ToStringView());
      if (forward_) last_edge_.push_back('\0');
    }
    const uint64_t before = TombstonesSkipped();
    forward_ ? base_->Next() : base_->Prev();
    if (StoppedAtGap()) Search(forward_ ? upper_.ToStringView() : lower_.ToStringView());
    if (TombstonesSkipped() - before < least_tombstones_) return;
    known_ != nullptr ? Report(last_edge_) : gaps_.Watch(begin());
  }

  bool StoppedAtGap() const { return before_gap_ && !base_->Valid() && base_->status().ok(); }

  void Search(std::string_view edge) {
    do {
      while (const Gap* gap = GapAt(edge)) edge = forward_ ? gap->end : gap->begin;
      edge = std::clamp(edge, begin(), end());
      const std::string_view stop = StopAfter(edge);
      before_gap_ = stop != (forward_ ? end() : begin());
      lower_ = forward_ ? begin() : stop;
      upper_ = forward_ ? stop : end();
      if (forward_) {
        base_->Seek(edge);
      } else {
        base_->SeekForPrev(edge);
        if (base_->Valid() && base_->key() == edge) base_->Prev();
      }
      edge = stop;
    } while (StoppedAtGap());
  }

  const Gap* GapAt(std::string_view edge) const {
    if (known_ == nullptr) return nullptr;
    const auto gap = std::ranges::find_if(*known_, [&](const Gap& each) {
      return each.since <= snapshot_ && (forward_ ? each.begin <= edge && edge < each.end
                                                  : each.begin < edge && edge <= each.end);
    });
    return gap == known_->end() ? nullptr : &*gap;
  }

  // Where the next gap begins, or else the range ends.
  std::string_view StopAfter(std::string_view edge) const {
    std::string_view stop = forward_ ? end() : begin();
    if (known_ == nullptr) return stop;
    for (const Gap& gap : *known_) {
      const std::string_view near = forward_ ? gap.begin : gap.end;
      const bool between = forward_ ? edge < near && near < stop : stop < near && near < edge;
      if (between && gap.since <= snapshot_) stop = near;
    }
    return stop;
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
  const Epoch snapshot_;
  const uint64_t least_tombstones_;
  const Slice &begin_, &end_;
  const Gaps::List known_;
  Slice lower_, upper_;
  rocksdb::ReadOptions options_;
  std::unique_ptr<rocksdb::Iterator> base_;
  bool forward_ = true;
  bool before_gap_ = false;
  std::string last_edge_;  // Kept only while the prefix is watched.
};

}  // namespace

std::unique_ptr<rocksdb::Iterator> OverGaps(OpenIterator open, Gaps& gaps, Epoch snapshot,
                                            const rocksdb::ReadOptions& options,
                                            uint64_t least_tombstones) {
  return std::make_unique<GapIterator>(open, gaps, snapshot, options, least_tombstones);
}

}  // namespace underway::store
