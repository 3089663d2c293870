// Percentiles of any number of values, in bounded memory.
//
// Invariant: the result is one of the values, and does not depend on their order. It is exact for
// up to kMaxBuckets different values. Past that, values that differ only in their last bits share a
// bucket, with as few bits dropped as will do, and the least of them stands for all.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "bson/value.h"

namespace underway::expr {

// The argument `p` of $percentile. These throw if the argument is invalid.
std::vector<double> ParseFractions(bson::Value fractions);
void CheckPercentileMethod(bson::Value method);

// Nothing for a value that percentiles ignore.
std::optional<double> PercentileInput(bson::Value value);
// Where that percentile lies among `count` sorted values, of which there is at least one.
int64_t PercentileIndex(double fraction, int64_t count);

class Percentiles {
 public:
  static constexpr size_t kMaxBuckets = 32'768;

  void Add(double value);
  void Merge(const Percentiles& other);

  // Nothing if it is empty.
  std::optional<double> At(double fraction);

  size_t HeapBytes() const { return buckets_.capacity() * sizeof(Bucket); }

 private:
  struct Bucket {
    uint64_t least;  // as bits that order as the doubles do
    int64_t count;
  };

  void Compact();

  std::vector<Bucket> buckets_;
  size_t sorted_ = 0;  // how many of the first buckets are in order, and apart
  int dropped_bits_ = 0;
  uint64_t greatest_ = 0;
  int64_t count_ = 0;
};

}  // namespace underway::expr
