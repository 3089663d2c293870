#include "base/metrics.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <mutex>
#include <numeric>
#include <vector>

namespace underway::metrics {
namespace {

std::mutex registry_mutex;

std::vector<const Metric*>& Registry() {
  static std::vector<const Metric*> all;
  return all;
}

}  // namespace

Histogram read_latency("underway_read_seconds", "Time to answer a short read.");
Histogram write_latency("underway_write_seconds", "Time to acknowledge a short write.");
Histogram request_wait("underway_request_wait_seconds",
                       "Time in the socket, of a sample of requests.");
Histogram log_sync_time("underway_log_sync_seconds", "Time to write and sync a group of entries.");
Counter log_bytes("underway_log_written_bytes_total", "Bytes written to the log.");
Counter table_reads("underway_table_reads_total", "Reads that requests sent to the disk.");
Histogram table_read_time("underway_table_read_seconds", "Time of a request's read from the disk.");
Gauge apply_lag_micros("underway_apply_lag_microseconds", "Age of the oldest entry not applied.");

Metric::Metric(const char* name, const char* help) : name_(name), help_(help) {
  const std::lock_guard lock(registry_mutex);
  Registry().push_back(this);
}

size_t Metric::Shard() {
  static std::atomic<size_t> next = 0;
  thread_local const size_t shard = next++ % kShards;
  return shard;
}

void Metric::RenderHeader(std::string& out, const char* type) const {
  out += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help_, type);
}

int64_t Counter::value() const {
  int64_t sum = 0;
  for (const Cell& cell : cells_) sum += cell.value.load(std::memory_order_relaxed);
  return sum;
}

void Counter::Render(std::string& out) const {
  RenderHeader(out, "counter");
  out += fmt::format("{} {}\n", name_, value());
}

void Gauge::Render(std::string& out) const {
  RenderHeader(out, "gauge");
  out += fmt::format("{} {}\n", name_, value());
}

size_t Distribution::BucketOf(int64_t micros) {
  const auto value = static_cast<uint64_t>(std::max<int64_t>(micros, 0));
  if (value < 8) return value;
  const size_t shift = std::bit_width(value) - 4;
  return std::min(shift * 8 + (value >> shift), kBuckets - 1);
}

int64_t Distribution::UpperMicros(size_t bucket) {
  return static_cast<int64_t>(bucket < 8 ? bucket + 1 : (bucket % 8 + 9) << (bucket / 8 - 1));
}

int64_t Distribution::Count() const { return std::reduce(counts.begin(), counts.end()); }

int64_t Distribution::QuantileMicros(double fraction) const {
  auto left = static_cast<int64_t>(std::ceil(fraction * static_cast<double>(Count())));
  for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
    left -= counts[bucket];
    if (counts[bucket] > 0 && left <= 0) return UpperMicros(bucket);
  }
  return 0;
}

Distribution Distribution::operator-(const Distribution& earlier) const {
  Distribution between{.sum_micros = sum_micros - earlier.sum_micros};
  std::ranges::transform(counts, earlier.counts, between.counts.begin(), std::minus());
  return between;
}

void Histogram::Record(Clock::duration elapsed) {
  const int64_t micros = std::chrono::duration_cast<std::chrono::microseconds>(elapsed).count();
  Cell& cell = cells_[Shard()];
  cell.counts[Distribution::BucketOf(micros)].fetch_add(1, std::memory_order_relaxed);
  cell.sum_micros.fetch_add(micros, std::memory_order_relaxed);
}

Distribution Histogram::Read() const {
  Distribution all;
  for (const Cell& cell : cells_) {
    for (size_t i = 0; i < all.counts.size(); ++i) {
      all.counts[i] += cell.counts[i].load(std::memory_order_relaxed);
    }
    all.sum_micros += cell.sum_micros.load(std::memory_order_relaxed);
  }
  return all;
}

void Histogram::Render(std::string& out) const {
  RenderHeader(out, "histogram");
  const Distribution all = Read();
  int64_t below = 0;
  for (size_t bucket = 0; bucket < all.counts.size(); ++bucket) {
    below += all.counts[bucket];
    if (bucket % 8 != 7 || bucket + 1 == all.counts.size()) continue;  // One line a doubling.
    out += fmt::format("{}_bucket{{le=\"{}\"}} {}\n", name_,
                       static_cast<double>(Distribution::UpperMicros(bucket)) / 1e6, below);
  }
  out += fmt::format("{0}_bucket{{le=\"+Inf\"}} {1}\n{0}_sum {2}\n{0}_count {1}\n", name_, below,
                     static_cast<double>(all.sum_micros) / 1e6);
}

std::string RenderAll() {
  const std::lock_guard lock(registry_mutex);
  std::string out;
  for (const Metric* metric : Registry()) metric->Render(out);
  return out;
}

}  // namespace underway::metrics
