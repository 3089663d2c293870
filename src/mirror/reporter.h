// Shows the status of `run` and saves it in the target, several times a second. Thread-safe.
#pragma once

#include <mutex>
#include <thread>

#include "mirror/run.h"

namespace underway::mirror {

class Reporter {
 public:
  Reporter(const Set& target, std::string id, Display display);

  // It adds the time left and the lag: the target is as the source was at `as_of_ms`.
  void Report(Status status, int64_t as_of_ms);

 private:
  void Run(const Set& target, const std::stop_token& stop);

  const std::string id_;
  const Display display_;
  std::mutex mutex_;
  Status status_{.activity = "starting"};
  int64_t as_of_ms_ = WallMillis();
  Clock::time_point began_;  // The present activity, with this many documents done.
  int64_t done_then_ = 0;
  std::jthread thread_;
};

}  // namespace underway::mirror
