// Follows one set for the dashboard, on a thread of its own, so that a silent set delays no other.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "cli/status.h"
#include "client/shapes.h"
#include "fleet/brake.h"
#include "fleet/schema.h"

namespace underway::cli {

class SetWatcher {
 public:
  explicit SetWatcher(client::Uri uri);

  // The set's status, with `name`, `health`, `latency`, `load`, `shapes`, `rollout`, and its
  // `drift` from `wanted`. Thread-safe, like the next.
  bson::Document Describe(const fleet::Schema* wanted) const;
  // Null if it is not known.
  std::shared_ptr<const fleet::Schema> schema() const;

 private:
  struct Reading {
    Clock::time_point at;
    fleet::Reading totals;
    int64_t read_count = 0;
    int64_t write_count = 0;
  };
  // The p99 of the member that was slowest, or 0 without traffic.
  struct Sample {
    Clock::time_point at;
    int64_t read_micros = 0;
    int64_t write_micros = 0;
  };

  void Watch(const std::stop_token& stop);
  void WatchSchema(const std::stop_token& stop);
  // Adds load: [{address, readsPerSecond, writesPerSecond, storedBytes, freeBytes}].
  Sample Measure(client::Client& client, const SetStatus& status, bson::Builder& out);
  void AddShapes(client::Client& client, const SetStatus& status, bson::Builder& out);
  void Publish(std::optional<SetStatus> status, bson::Document details, Sample sample);

  const client::Uri uri_;
  std::map<std::string, Reading> last_readings_;
  std::vector<client::Shape> shapes_;
  Deadline shapes_due_;

  mutable std::mutex mutex_;
  std::shared_ptr<const client::Topology> topology_;
  std::optional<SetStatus> status_;
  bson::Document details_;  // All that is known, if there is no status.
  Clock::time_point status_at_;
  std::deque<Sample> samples_;
  std::shared_ptr<const fleet::Schema> schema_;
  std::string rollout_;

  std::jthread thread_;
  std::jthread schema_thread_;
};

}  // namespace underway::cli
