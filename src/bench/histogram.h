// Latencies in microseconds. A percentile is high by at most 1/64; the maximum is exact.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace underway::bench {

class Histogram {
 public:
  void Add(uint64_t micros);
  void Merge(const Histogram& other);

  uint64_t count() const { return count_; }
  uint64_t max() const { return max_; }
  // `fraction` is such as 0.99. An empty histogram gives 0.
  uint64_t Percentile(double fraction) const;
  // The greatest latency and the count of each bucket that is in use, in rising order.
  std::vector<std::pair<uint64_t, uint32_t>> Buckets() const;

 private:
  std::vector<uint32_t> buckets_;
  uint64_t count_ = 0;
  uint64_t max_ = 0;
};

}  // namespace underway::bench
