// Sets of values, as ranges of their keys.
//
// Invariant: no whole key is a proper prefix of an edge. So comparing a field's key with an edge
// gives the same result whatever follows the key, and flipping the edges of an interval gives the
// interval of the descending keys. The intervals of a set are sorted, disjoint and not empty.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "bson/compare.h"
#include "bson/value.h"
#include "collation/fwd.h"

namespace underway::query {

// A cut between keys. The keys at or above `key` lie after it.
struct Edge {
  std::string key;
  // For display: the value that the cut lies just before or just after, if there is one.
  bson::Value value;
  bool after = false;

  static Edge Before(bson::Value value, const collation::Collator* collator = nullptr);
  static Edge After(bson::Value value, const collation::Collator* collator = nullptr);
  static Edge Before(bson::Rank rank);
  static Edge After(bson::Rank rank);
  static Edge Lowest() { return {"\x01"}; }
  static Edge Highest() { return {"\xff", {}, true}; }
};

struct Interval {
  Edge begin;
  Edge end;
  bool point = false;  // holds only the key begin.key

  static Interval Point(bson::Value value, const collation::Collator* collator = nullptr);
  static Interval Of(bson::Rank rank) { return {Edge::Before(rank), Edge::After(rank)}; }
  static Interval All() { return {Edge::Lowest(), Edge::Highest()}; }
  static Interval StringsBeginning(std::string_view prefix);
};

using Intervals = absl::InlinedVector<Interval, 1>;

// Makes a set out of intervals that may be in any order, overlap or be empty.
void Normalize(Intervals& intervals);

Intervals Intersect(const Intervals& a, const Intervals& b);
Intervals Complement(const Intervals& set);
// The same values in descending keys.
Intervals Flip(const Intervals& set);

// The first interval that does not lie wholly below `key`.
Intervals::const_iterator FirstNotBelow(const Intervals& set, std::string_view key);
bool Contains(const Intervals& set, std::string_view key);
bool IsSubset(const Intervals& part, const Intervals& whole);
bool AllPoints(const Intervals& set);
inline bool OnePoint(const Intervals& set) { return set.size() == 1 && set.front().point; }

// As explain shows an ascending interval: "[5, 7)".
std::string ToString(const Interval& interval);

}  // namespace underway::query
