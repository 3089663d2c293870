// Adds up numbers of any types.
//
// Invariant: the result depends on which numbers were added and not on their order. Integers,
// doubles and decimals are each summed exactly, and rounded only when the result is read.
#pragma once

#include <cstdint>

#include "bson/decimal.h"
#include "bson/value.h"
#include "expr/number.h"
#include "expr/wide_number.h"

namespace underway::expr {

class Sum {
 public:
  // Ignores what is not a number.
  void Add(bson::Value value) { Count<1>(value); }
  // Takes back a value that was added.
  void Remove(bson::Value value) { Count<-1>(value); }
  void Merge(const Sum& other);

  // Has the widest type that was added, or a wider one if it would overflow.
  Number Total() const;
  // There must be at least one number.
  Number Average() const;

  int64_t count() const { return count_; }
  size_t HeapBytes() const { return doubles_.HeapBytes() + decimals_.HeapBytes(); }

 private:
  template <int kTimes>
  void Count(bson::Value value);
  void CountSpecial(double value, int times);
  double DoubleTotal(int64_t divisor) const;
  bson::Decimal DecimalTotal(int64_t divisor) const;

  __int128 integers_ = 0;
  WideNumber doubles_;   // base 2^32
  WideNumber decimals_;  // base 10
  // How many numbers it has of each kind. A NaN counts as an infinity of both signs.
  int64_t count_ = 0;
  int64_t int64_count_ = 0;
  int64_t double_count_ = 0;
  int64_t decimal_count_ = 0;
  int64_t plus_infinities_ = 0;
  int64_t minus_infinities_ = 0;
};

}  // namespace underway::expr
