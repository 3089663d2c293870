#include "archive/contents.h"

#include <algorithm>

namespace underway::archive {

Contents::Contents(std::vector<Base> bases, std::vector<Slice> slices)
    : bases_(std::move(bases)), slices_(std::move(slices)) {
  std::ranges::sort(bases_, {},
                    [](const Base& base) { return std::pair(base.time_ms, base.point.position); });
  std::ranges::sort(slices_, {}, &Slice::last);
  for (size_t i = 0; i < slices_.size(); ++i) {
    const Slice& slice = slices_[i];
    if (slice.before.history == slice.last.history) continue;
    // After a force, two histories can continue one point. The earlier one has its times.
    size_t& chosen = new_histories_.try_emplace(slice.before, i).first->second;
    if (slice.time_ms < slices_[chosen].time_ms) chosen = i;
  }
}

const Slice* Contents::Next(Point point) const {
  // Slices overlap where the log was saved again, so the first that ends later may begin too late.
  for (auto slice = std::ranges::upper_bound(slices_, point, {}, &Slice::last);
       slice != slices_.end() && slice->last.history == point.history; ++slice) {
    if (slice->before.position <= point.position) return &*slice;
  }
  const auto found = new_histories_.find(point);
  return found != new_histories_.end() ? &slices_[found->second] : nullptr;
}

std::vector<const Slice*> Contents::LogAfter(Point point, int64_t until_ms) const {
  std::vector<const Slice*> log;
  while (const Slice* slice = Next(point)) {
    log.push_back(slice);
    if (slice->time_ms >= until_ms) break;
    point = slice->last;
  }
  return log;
}

std::vector<Head> Contents::Heads() const {
  std::vector<Head> heads;
  for (const Base& base : bases_) {
    const std::vector<const Slice*> log = LogAfter(base.point);
    const Head head =
        log.empty() ? Head{base.point, base.time_ms} : Head{log.back()->last, log.back()->time_ms};
    // One that has passed the base is either this log, or one that a force has undone.
    if (!heads.empty() && heads.back().point.position >= base.point.position) heads.pop_back();
    if (!heads.empty() && !heads.back().next_base) heads.back().next_base = base.point.position;
    heads.push_back(head);
  }
  return heads;
}

std::vector<Range> Contents::Ranges() const {
  std::vector<Range> ranges;
  std::vector<bool> followed(slices_.size());
  for (const Base& base : bases_) {
    Range range{base.time_ms + 1};
    // From a slice that an earlier base has reached, the rest is in a range already.
    for (const Slice* slice = Next(base.point); slice != nullptr; slice = Next(slice->last)) {
      range.latest_ms = std::max(range.latest_ms, slice->time_ms);
      if (followed[slice - slices_.data()]) break;
      followed[slice - slices_.data()] = true;
    }
    if (range.latest_ms < range.earliest_ms) continue;
    if (ranges.empty() || range.earliest_ms > ranges.back().latest_ms + 1) ranges.push_back(range);
    ranges.back().latest_ms = std::max(ranges.back().latest_ms, range.latest_ms);
  }
  return ranges;
}

std::vector<Range> Contents::Gaps() const {
  std::vector<Range> gaps;
  const std::vector<Range> ranges = Ranges();
  if (ranges.empty()) return gaps;
  if (const Range first{bases_.front().time_ms + 1, ranges.front().earliest_ms - 1};
      first.earliest_ms <= first.latest_ms) {
    gaps.push_back(first);
  }
  for (size_t i = 1; i < ranges.size(); ++i) {
    gaps.push_back({ranges[i - 1].latest_ms + 1, ranges[i].earliest_ms - 1});
  }
  const int64_t saved_ms = std::ranges::max(slices_, {}, &Slice::time_ms).time_ms;
  if (saved_ms > ranges.back().latest_ms) gaps.push_back({ranges.back().latest_ms + 1, saved_ms});
  return gaps;
}

std::vector<const Base*> Contents::BasesFor(int64_t time_ms) const {
  std::vector<const Base*> found;
  for (const Base& base : bases_) {
    if (base.time_ms >= time_ms) break;
    const std::vector<const Slice*> log = LogAfter(base.point, time_ms);
    if (!log.empty() && log.back()->time_ms >= time_ms) found.insert(found.begin(), &base);
  }
  return found;
}

int64_t Contents::GoBack(int64_t from_ms, int64_t by_ms) const {
  std::vector<int64_t> times = {bases_.front().time_ms};
  for (const Slice& slice : slices_) {
    if (slice.time_ms < from_ms) times.push_back(slice.time_ms);
  }
  std::ranges::sort(times, std::greater());
  for (const int64_t time_ms : times) {
    const int64_t step_ms = std::min(from_ms - time_ms, kLongestStepMs);
    if (by_ms <= step_ms) break;
    by_ms -= step_ms;
    from_ms = time_ms;
  }
  return from_ms - by_ms;
}

Contents::Expired Contents::ExpiredAfter(int64_t keep_ms) const {
  Expired expired;
  const std::vector<Range> ranges = Ranges();
  if (ranges.empty()) return expired;
  const int64_t cutoff_ms = GoBack(ranges.back().latest_ms, keep_ms);
  size_t oldest = 0;
  for (; oldest + 1 < bases_.size() && bases_[oldest + 1].time_ms < cutoff_ms; ++oldest) {
    expired.bases.push_back(&bases_[oldest]);
  }
  std::vector<bool> needed(slices_.size());
  for (size_t i = oldest; i < bases_.size(); ++i) {
    for (const Slice* slice = Next(bases_[i].point);
         slice != nullptr && !needed[slice - slices_.data()]; slice = Next(slice->last)) {
      needed[slice - slices_.data()] = true;
    }
  }
  // A later slice stays even if no base leads to it: what it lacks may yet be put back.
  expired.before_ms = std::min(cutoff_ms, bases_[oldest].time_ms);
  for (size_t i = 0; i < slices_.size(); ++i) {
    if (!needed[i] && slices_[i].time_ms < expired.before_ms) expired.slices.push_back(&slices_[i]);
  }
  return expired;
}

}  // namespace underway::archive
