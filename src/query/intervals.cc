#include "query/intervals.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "bson/json.h"
#include "bson/key.h"
#include "collation/collator.h"

namespace underway::query {
namespace {

Edge FlipEdge(const Edge& edge) {
  std::string key = edge.key;
  bson::Invert(key);
  return {bson::PrefixEnd(key)};
}

std::string EdgeText(const Edge& edge) {
  if (!edge.value.missing()) return bson::ToJson(edge.value);
  if (edge.key == Edge::Lowest().key) return "MinKey";
  if (edge.key == Edge::Highest().key) return "MaxKey";
  // The edge of a type, or of the strings with a prefix.
  if (edge.after) return "inf";
  return edge.key.size() == 1 ? "-inf" : bson::ToJson(bson::DecodeKey(edge.key + '\0').value());
}

}  // namespace

Edge Edge::Before(bson::Value value, const collation::Collator* collator) {
  return {collation::Key(value, collator), value};
}
Edge Edge::After(bson::Value value, const collation::Collator* collator) {
  return {bson::PrefixEnd(collation::Key(value, collator)), value, true};
}
Edge Edge::Before(bson::Rank rank) { return {bson::RankBegin(rank)}; }
Edge Edge::After(bson::Rank rank) { return {bson::RankEnd(rank), {}, true}; }

Interval Interval::Point(bson::Value value, const collation::Collator* collator) {
  Interval interval{Edge::Before(value, collator), {{}, value, true}, true};
  interval.end.key = bson::PrefixEnd(interval.begin.key);
  return interval;
}

Interval Interval::StringsBeginning(std::string_view prefix) {
  const std::string key = bson::StringPrefixKey(prefix);
  return {{key}, {bson::PrefixEnd(key), {}, true}};
}

void Normalize(Intervals& intervals) {
  const auto is_out_of_place = [](const Interval& a, const Interval& b) {
    return a.begin.key >= a.end.key || a.end.key > b.begin.key || b.begin.key >= b.end.key;
  };
  if (intervals.size() > 1 &&
      std::ranges::adjacent_find(intervals, is_out_of_place) == intervals.end())
    return;
  std::ranges::sort(intervals, {},
                    [](const Interval& interval) -> const auto& { return interval.begin.key; });
  Intervals set;
  for (Interval& next : intervals) {
    if (next.begin.key >= next.end.key) continue;
    if (set.empty() || set.back().end.key <= next.begin.key) {
      set.push_back(std::move(next));
      continue;
    }
    set.back().point = set.back().point && next.point;
    if (next.end.key > set.back().end.key) set.back().end = std::move(next.end);
  }
  intervals = std::move(set);
}

Intervals Intersect(const Intervals& a, const Intervals& b) {
  Intervals both;
  for (auto x = a.begin(), y = b.begin(); x != a.end() && y != b.end();) {
    const Edge& begin = x->begin.key < y->begin.key ? y->begin : x->begin;
    const Edge& end = x->end.key < y->end.key ? x->end : y->end;
    if (begin.key < end.key) both.push_back({begin, end, x->point || y->point});
    ++(x->end.key < y->end.key ? x : y);
  }
  return both;
}

Intervals Complement(const Intervals& set) {
  Intervals gaps;
  Edge begin = Edge::Lowest();
  for (const Interval& interval : set) {
    gaps.push_back({std::exchange(begin, interval.end), interval.begin});
  }
  gaps.push_back({std::move(begin), Edge::Highest()});
  Normalize(gaps);
  return gaps;
}

Intervals Flip(const Intervals& set) {
  Intervals flipped;
  for (auto interval = set.rbegin(); interval != set.rend(); ++interval) {
    flipped.push_back({FlipEdge(interval->end), FlipEdge(interval->begin), interval->point});
    if (interval->point) bson::Invert(flipped.back().begin.key = interval->begin.key);
  }
  return flipped;
}

Intervals::const_iterator FirstNotBelow(const Intervals& set, std::string_view key) {
  return std::ranges::partition_point(
      set, [&](const Interval& interval) { return interval.end.key <= key; });
}

bool Contains(const Intervals& set, std::string_view key) {
  const auto* interval = FirstNotBelow(set, key);
  return interval != set.end() && interval->begin.key <= key;
}

bool IsSubset(const Intervals& part, const Intervals& whole) {
  return Intersect(part, Complement(whole)).empty();
}

bool AllPoints(const Intervals& set) { return std::ranges::all_of(set, &Interval::point); }

std::string ToString(const Interval& interval) {
  return fmt::format("{}{}, {}{}", interval.begin.after ? '(' : '[', EdgeText(interval.begin),
                     EdgeText(interval.end), interval.end.after ? ']' : ')');
}

}  // namespace underway::query
