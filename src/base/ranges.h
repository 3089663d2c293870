// Sets of keys, as the ranges that a phase has yet to do or that a run was made from.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace underway {

// The keys from `begin` up to, but not including, `end`.
struct Range {
  std::string begin;
  std::string end;

  bool empty() const { return begin >= end; }
  bool operator==(const Range&) const = default;
};

// The least key greater than `key`.
inline std::string Successor(std::string_view key) { return std::string(key) + '\0'; }

// Invariant: its ranges are sorted, not empty, and neither overlap nor touch.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(Range range) { Add(std::move(range)); }

  void Add(Range range);
  void Add(const RangeSet& other);
  void Remove(const Range& range);
  void Remove(const RangeSet& other);

  bool Overlaps(const Range& range) const;
  // The same keys, in order, cut again at each of the sorted `cuts`.
  std::vector<Range> CutAt(const std::vector<std::string>& cuts) const;

  bool empty() const { return ranges_.empty(); }
  const std::vector<Range>& ranges() const { return ranges_; }
  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<Range> ranges_;
};

}  // namespace underway
