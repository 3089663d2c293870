// What a filter says about the keys of one indexed field.
//
// Invariant: a document that matches the node has a key within the bounds. If they are exact, a
// document that has such a key also matches. Both follow from the invariants of index/keys.h.
#pragma once

#include <optional>
#include <string_view>

#include "filter/node.h"
#include "index/keys.h"
#include "query/intervals.h"

namespace underway::query {

// Limits on the work of planning. Past them bounds are wider, which costs only speed.
inline constexpr size_t kMaxConjuncts = 63;
inline constexpr size_t kMaxIntervals = 250'000;

// The memory that one candidate's bounds may still take. Every index that a query could use has
// bounds of its own, so each gets a share of what the request has left, and none can exhaust that.
class Room {
 public:
  // Bounds can decide the order of results. Where they do not, there is less room while the member
  // is short of memory.
  explicit Room(bool shrinks = false) : shrinks_(shrinks) {}

  // Call before making `count` intervals from values of `bytes` in all. False if they do not fit.
  bool Take(size_t count, size_t bytes);

 private:
  bool shrinks_;
  size_t taken_ = 0;
};

struct Bounds {
  Intervals intervals;
  bool exact = false;
};

// Nothing if the node does not narrow the field, whose keys are made with `collator`.
// Without `inner_arrays`, its path meets at most one array in any document.
std::optional<Bounds> BoundsOf(const filter::Node& node, const index::KeyField& field,
                               bool multikey, Room& room,
                               const collation::Collator* collator = nullptr,
                               bool inner_arrays = true);

// Different elements of an array may meet two conditions, so on a multikey field their bounds
// cannot be intersected. This tells whether `a` is the better one to keep.
bool LooksNarrower(const Intervals& a, const Intervals& b);

// Whether it is an equality whose bounds are one short point, on any index.
bool IsPlainEquality(const filter::Node& node);

bool ContainsNull(const Intervals& intervals);

// True only if every document that matches `given` matches `wanted`.
bool Implies(const filter::Node& given, const filter::Node& wanted);

}  // namespace underway::query
