// For the commands that run until they are stopped.
#pragma once

#include <chrono>
#include <csignal>

namespace underway::cli {

// Holds SIGINT and SIGTERM back. Make it before any thread, so that all inherit the mask.
class StopSignals {
 public:
  StopSignals();

  // Returns the signal.
  int Wait() const;
  bool CameWithin(std::chrono::milliseconds time) const;

 private:
  sigset_t signals_;
};

}  // namespace underway::cli
