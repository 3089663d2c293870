// Follows one set for the dashboard, on a thread of its own, so that a silent set delays no other.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "base/metrics.h"
#include "cli/status.h"

namespace underway::cli {

class SetWatcher {
 public:
  explicit SetWatcher(client::Uri uri);

  // The set's status, with `name`, `health` and `latency`. Thread-safe.
  bson::Document Describe() const;

 private:
  struct Latency {
    metrics::Distribution reads, writes;
  };
  // The p99 of the member that was slowest, or 0 without traffic.
  struct Sample {
    Clock::time_point at;
    int64_t read_micros = 0;
    int64_t write_micros = 0;
  };

  void Watch(const std::stop_token& stop);
  Sample Measure(client::Client& client, const SetStatus& status);
  void Publish(bson::Document status, Sample sample);

  const client::Uri uri_;
  std::map<std::string, Latency> last_readings_;

  mutable std::mutex mutex_;
  bson::Document status_;
  Clock::time_point status_at_;
  std::deque<Sample> samples_;

  std::jthread thread_;
};

}  // namespace underway::cli
