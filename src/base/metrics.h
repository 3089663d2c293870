// Process-wide measurements. Define each once, with static lifetime; it registers itself.
// Updates take no lock, and threads rarely share a cache line.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string>

#include "base/types.h"

namespace underway::metrics {

class Metric {
 public:
  Metric(const char* name, const char* help);
  virtual ~Metric() = default;
  // Appends Prometheus text.
  virtual void Render(std::string& out) const = 0;

 protected:
  static constexpr size_t kShards = 16;
  static size_t Shard();
  void RenderHeader(std::string& out, const char* type) const;

  const char* name_;
  const char* help_;
};

class Counter : public Metric {
 public:
  using Metric::Metric;
  void Add(int64_t amount = 1) {
    cells_[Shard()].value.fetch_add(amount, std::memory_order_relaxed);
  }
  int64_t value() const;
  void Render(std::string& out) const override;

 private:
  struct alignas(64) Cell {
    std::atomic<int64_t> value = 0;
  };
  std::array<Cell, kShards> cells_;
};

class Gauge : public Metric {
 public:
  using Metric::Metric;
  void Set(int64_t value) { value_.store(value, std::memory_order_relaxed); }
  int64_t value() const { return value_.load(std::memory_order_relaxed); }
  void Render(std::string& out) const override;

 private:
  std::atomic<int64_t> value_ = 0;
};

// Durations counted in buckets, eight to each doubling. The difference of two readings of a
// Histogram is the distribution between them.
struct Distribution {
  static constexpr size_t kBuckets = 224;  // Up to about 18 minutes.
  static size_t BucketOf(int64_t micros);
  static int64_t UpperMicros(size_t bucket);

  int64_t Count() const;
  // The upper edge of the bucket that holds this fraction of the samples; 0 without samples.
  int64_t QuantileMicros(double fraction) const;
  Distribution operator-(const Distribution& earlier) const;

  std::array<int64_t, kBuckets> counts{};
  int64_t sum_micros = 0;
};

class Histogram : public Metric {
 public:
  using Metric::Metric;
  void Record(Clock::duration elapsed);
  Distribution Read() const;
  void Render(std::string& out) const override;

 private:
  struct alignas(64) Cell {
    std::array<std::atomic<int64_t>, Distribution::kBuckets> counts{};
    std::atomic<int64_t> sum_micros = 0;
  };
  std::array<Cell, kShards> cells_;
};

std::string RenderAll();

extern Histogram read_latency;   // Of short reads, from arrival to reply.
extern Histogram write_latency;  // Of short writes, likewise.
extern Histogram request_wait;   // In the socket, of a sample of requests.
extern Histogram log_sync_time;
extern Counter log_bytes;
extern Counter table_reads;
extern Histogram table_read_time;  // Of those that went to the disk, outside background work.
extern Gauge apply_lag_micros;     // How long the oldest committed entry has waited for apply.

}  // namespace underway::metrics
