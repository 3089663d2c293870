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
  void Add(bson::Value value);
  void Merge(const Sum& other);

  // Has the widest type that was added, or a wider one if it would overflow.
  Number Total() const;
  // There must be at least one number.
  Number Average() const;

  int64_t count() const { return count_; }
  size_t HeapBytes() const { return doubles_.HeapBytes() + decimals_.HeapBytes(); }

 private:
  void AddDouble(double value);
  void AddDecimal(bson::Decimal value);
  double DoubleTotal(int64_t divisor) const;
  bson::Decimal DecimalTotal(int64_t divisor) const;

  __int128 integers_ = 0;
  WideNumber doubles_;   // base 2^32
  WideNumber decimals_;  // base 10
  double special_ = 0;   // the sum of infinities and NaNs, of either type
  int64_t count_ = 0;
  bool has_int64_ = false;
  bool has_double_ = false;
  bool has_decimal_ = false;
};

}  // namespace underway::expr
