// Sends a workload to a set, from a few threads that each drive many connections.
//
// Open loop: operations are due at fixed times whatever the set does, and latency counts from the
// time due. Closed loop: each session sends its next operation when the last is answered.
// A retryable failure is retried, with the same transaction number, and the time counts.
#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "bench/overflow.h"
#include "bench/workload.h"

namespace underway::bench {

struct TrafficOptions {
  Mix mix;
  double rate = 0;  // Operations a second, from all parts together. Zero means closed loop.
  int threads = 2;
  // Operations in flight at most. In an open loop, reads and writes get half each, so that a stall
  // of one does not hold up the other.
  int sessions = 256;
  // If not zero, a thread's sessions share one connection to each member, as behind a proxy, and
  // what they send within this many microseconds leaves together.
  int multiplex_micros = 0;
  std::string read_from;  // The only member to read from, if any.
};

class Traffic {
 public:
  // Connects to every member that serves, and begins, though not before `start_at`.
  Traffic(client::Client& client, SharedState& shared, const TrafficOptions& options,
          std::chrono::sys_seconds start_at);
  ~Traffic();

  // Begins no more operations, and returns once those in flight have ended.
  void Stop();

  // As TrafficOptions::rate, from now on.
  void SetRate(double rate) { rate_ = rate; }
  double rate() const { return rate_; }
  // The longest that an operation has waited for a free session, since the last call.
  Seconds TakeTimeBehind() { return behind_.exchange({}); }

  const Timeline& timeline() const { return *timeline_; }
  // The operations that were due but not sent when the traffic stopped or changed its rate.
  uint64_t unsent() const { return unsent_; }

 private:
  class Worker;

  void OnWriteAcknowledged(Deadline now, uint64_t operation_time);
  void ProbeApplyLag();
  void ProbeStolenTime();

  const std::shared_ptr<const client::Topology> topology_;
  std::unique_ptr<Timeline> timeline_;
  std::atomic<double> rate_;
  std::atomic<Clock::duration> behind_{};
  std::atomic<bool> stopping_ = false;
  std::atomic<Deadline> last_write_;
  std::atomic<uint64_t> acknowledged_time_ = 0;
  std::atomic<uint64_t> unsent_ = 0;
  std::array<Overflow, 2> overflow_;  // By Direction.
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::thread> threads_;
};

}  // namespace underway::bench
