// The covariance of pairs of numbers, and so the variance of single ones.
//
// Invariant: each number is taken as a double, and all sums are exact. So the result depends only
// on which pairs are in it, and not on their order or on pairs that were removed.
#pragma once

#include <cstdint>
#include <optional>

#include "expr/wide_number.h"

namespace underway::expr {

class Moments {
 public:
  // `times` is 1, or -1 to remove a pair that was added.
  void Add(double x, double y, int times = 1);
  void Merge(const Moments& other);

  // Of a sample, or else of a population. Nothing if there are too few pairs.
  std::optional<double> Covariance(bool sample) const;
  // Its square root, for pairs of equal numbers.
  std::optional<double> Deviation(bool sample) const;

  size_t HeapBytes() const { return x_.HeapBytes() + y_.HeapBytes() + products_.HeapBytes(); }

 private:
  std::optional<long double> Compute(bool sample) const;

  WideNumber x_, y_, products_;  // base 2^32
  int64_t count_ = 0;
  int64_t not_finite_ = 0;
};

}  // namespace underway::expr
