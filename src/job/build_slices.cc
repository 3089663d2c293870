// How a Builder takes a large migration through merge and drain, one slice at a time.
//
// Why that is exact: each key still passes through the same steps as in a single slice. Its buffer
// is frozen, a barrier follows, it is merged with the frozen record, and then it is drained.
#include <algorithm>

#include "job/build.h"
#include "job/drain.h"
#include "job/slicing.h"

namespace underway::job {
namespace {

// Each slice costs a flush, and its workers end unevenly. So they grow until one takes this long.
constexpr std::chrono::milliseconds kLeastSliceTime{1500};
constexpr size_t kMostSlices = 10;
// On a limited disk the flush takes seconds, in which nothing is merged.
constexpr double kLimitedSliceSeconds = 60;
constexpr size_t kLeastSlices = 3;

size_t SliceCount(const Environment& env, const store::CollectionView& collection) {
  const double rate = env.store.scheduler().disk_rate(runtime::kWrite);
  if (rate == runtime::kUnlimited) return kMostSlices;
  const double seconds = static_cast<double>(collection.bytes()) / rate;
  return std::clamp(static_cast<size_t>(seconds / kLimitedSliceSeconds), kLeastSlices, kMostSlices);
}

}  // namespace

bool Builder::TakesSlices() const {
  if (!migrating() || env_.in_place || frontier_) return false;
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  SideBacklog backlog{.records = Buffered()};
  for (const store::Target& target : targets_) {
    if (target.side) backlog.bytes += snapshot->StoredBytes(target.side);
  }
  const int64_t bytes = FindCollection(*snapshot, work_.collection).bytes();
  return bytes >= env_.options.least_sliced_bytes || NeedsSlices(bytes, backlog);
}

bool Builder::AwaitsNextSlice() const {
  return state_.slice_end && !state_.merge_left.empty() &&
         state_.merge_left.ranges().front().begin >= *state_.slice_end;
}

void Builder::BeginDrain(store::Step& step) const {
  ForEachTarget(step, [&](store::Step& s, store::Prefix prefix) {
    const store::Target& target = *s.layout(work_.collection).Find(prefix);
    if (target.mode == store::Mode::kBuffer && (target.slice || !state_.slice_end))
      s.BeginDrain(prefix);
  });
}

void Builder::DrainSlice() {
  RangeSet left = state_.drain_left;
  left.Remove({*state_.slice_end, AllSlots().end});
  if (!left.empty()) {
    needs_barrier_ = true;
    Record([&](store::Step& step) { BeginDrain(step); });
    const RangeSet wanted = left;
    DrainRound(env_, targets_, left);
    state_.drain_left.Remove(wanted);
    state_.drain_left.Add(left);
  }
  left.empty() ? NextSlice() : Save();
}

void Builder::NextSlice() {
  const Clock::time_point now = Clock::now();
  const bool quick = now - std::exchange(slice_began_, now) <
                     std::min(kLeastSliceTime, env_.options.checkpoint_interval);
  const std::vector<std::string>& cuts = pass_->cuts();
  const size_t slices = SliceCount(env_, FindCollection(*store_.Current(), work_.collection));
  slice_pieces_ =
      std::max({env_.Threads(), cuts.size() / slices, quick ? 2 * slice_pieces_ : slice_pieces_});
  const size_t last = std::ranges::upper_bound(cuts, state_.merge_left.ranges().front().begin) -
                      cuts.begin() + slice_pieces_ - 1;
  const std::string end = last < cuts.size() ? cuts[last] : AllSlots().end;

  saver_.Wait();
  for (const store::Target& target : targets_) {
    if (target.frozen && target.slice) store_.FreeBelow(target.frozen, target.slice->begin);
  }
  state_.slice_end = end;
  state_.witness.reset();  // Apply may now delete it.
  Save([&](store::Step& step) {
    for (size_t slot = 0; slot < state_.targets.size() && SlotRange(slot).begin < end; ++slot) {
      const store::Prefix prefix = state_.targets[slot];
      const store::Target* target = step.layout(work_.collection).Find(prefix);
      if (target == nullptr) continue;
      if (target->slice && !target->slice->end) {
        step.EndSlices(prefix);
      } else {
        step.BeginSlice(prefix,
                        end < SlotRange(slot).end ? std::optional(end.substr(1)) : std::nullopt);
      }
    }
  });
}

}  // namespace underway::job
