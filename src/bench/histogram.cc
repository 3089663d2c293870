#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace underway::bench {
namespace {

constexpr int kPrecisionBits = 6;

size_t BucketOf(uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecisionBits - 1);
  return (static_cast<size_t>(shift) << kPrecisionBits) + (value >> shift);
}

uint64_t GreatestIn(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  return ((bucket - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::Add(uint64_t micros) {
  const size_t bucket = BucketOf(micros);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++count_;
  max_ = std::max(max_, micros);
}

void Histogram::Merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

uint64_t Histogram::Percentile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t i = 0; i < buckets_.size(); ++i) {
    seen += buckets_[i];
    if (seen >= rank) return std::min(GreatestIn(i), max_);
  }
  return 0;
}

std::vector<std::pair<uint64_t, uint32_t>> Histogram::Buckets() const {
  std::vector<std::pair<uint64_t, uint32_t>> used;
  for (size_t i = 0; i < buckets_.size(); ++i) {
    if (buckets_[i] > 0) used.emplace_back(std::min(GreatestIn(i), max_), buckets_[i]);
  }
  return used;
}

}  // namespace underway::bench
