#include "base/ranges.h"

#include <algorithm>

namespace underway {

void RangeSet::Add(Range range) {
  if (range.empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &Range::begin);
  if (first != last) {
    if (first->begin < range.begin) range.begin = first->begin;
    if (std::prev(last)->end > range.end) range.end = std::prev(last)->end;
  }
  ranges_.insert(ranges_.erase(first, last), std::move(range));
}

void RangeSet::Add(const RangeSet& other) {
  for (const Range& range : other.ranges_) Add(range);
}

void RangeSet::Remove(const Range& range) {
  if (range.empty()) return;
  const auto first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::lower_bound(ranges_, range.end, {}, &Range::begin);
  if (first == last) return;
  Range before{first->begin, range.begin};
  Range after{range.end, std::prev(last)->end};
  ranges_.erase(first, last);
  Add(std::move(before));
  Add(std::move(after));
}

void RangeSet::Remove(const RangeSet& other) {
  for (const Range& range : other.ranges_) Remove(range);
}

bool RangeSet::Overlaps(const Range& range) const {
  const auto first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  return !range.empty() && first != ranges_.end() && first->begin < range.end;
}

std::vector<Range> RangeSet::CutAt(const std::vector<std::string>& cuts) const {
  std::vector<Range> pieces;
  auto cut = cuts.begin();
  for (Range rest : ranges_) {
    for (; cut != cuts.end() && *cut < rest.end; ++cut) {
      if (*cut <= rest.begin) continue;
      pieces.push_back({std::move(rest.begin), *cut});
      rest.begin = *cut;
    }
    pieces.push_back(std::move(rest));
  }
  return pieces;
}

}  // namespace underway
