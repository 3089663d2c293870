// Attends to traffic that runs for hours: records how it goes, and lets an operator steer it.
//
// Invariant: what the progress file holds is complete up to its last line, however the run ends.
#pragma once

#include <condition_variable>
#include <fstream>
#include <string>
#include <thread>

#include "bench/traffic.h"

namespace underway::bench {

// Either may be empty.
struct SupervisorFiles {
  std::string rate;      // Holds a new TrafficOptions::rate, or "stop". Anything else is no change.
  std::string progress;  // Appended to: a line of JSON for every ten seconds.
};

class Supervisor {
 public:
  Supervisor(Traffic& traffic, const Tally& tally, SupervisorFiles files);
  ~Supervisor() { Stop(); }

  // Waits until `time`, or until the rate file has said "stop". Returns the earlier of the two.
  Deadline Await(Deadline time) const;
  // Writes the last line.
  void Stop();

 private:
  void Run();
  void Steer();
  void Record(Deadline to);

  Traffic& traffic_;
  const Tally& tally_;
  const SupervisorFiles files_;
  std::ofstream progress_;
  Deadline recorded_;
  uint64_t checked_ = 0;
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  bool told_to_stop_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace underway::bench
