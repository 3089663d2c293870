// Measures a set's traffic before and after its changes, for brake.h to judge.
//
// Each stretch goes on until it holds enough requests, within a bound. So a slow machine makes a
// soak longer, and not blind.
#pragma once

#include <deque>
#include <functional>

#include "client/client.h"
#include "fleet/brake.h"

namespace underway::fleet {

class Soak {
 public:
  Soak(client::Client& client, double seconds);

  // The length of the baseline. While a set waits for its turn, call Note this often.
  Clock::duration window() const { return window_; }
  void Note();
  // The traffic of the last window or two. It waits for one to pass, unless the set falls silent:
  // for a second, or if `patient` for longer.
  Traffic Baseline(bool patient);

  // Ends early at harm. `check` is called before each slice, and may throw.
  Verdict Watch(const Traffic& baseline, const std::function<void()>& check);

 private:
  struct Sample {
    Clock::time_point at;
    Readings readings;
  };

  Sample Take();

  client::Client& client_;
  const Clock::duration length_;
  const Clock::duration window_;
  const Clock::duration spare_;  // By which the baseline may grow, and so may the soak.
  std::deque<Sample> notes_;     // The last two.
};

}  // namespace underway::fleet
