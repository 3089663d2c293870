// For the commands that run until they are stopped.
#pragma once

#include <chrono>
#include <csignal>

namespace underway::cli {

enum class OnHangUp { kDie, kReloadCertificates };

// Holds SIGINT and SIGTERM back. Make it before any thread, so that all inherit the mask.
class StopSignals {
 public:
  explicit StopSignals(OnHangUp on_hang_up = OnHangUp::kDie);

  // Returns the signal. Certificates are reloaded only during these waits.
  int Wait() const;
  bool CameWithin(std::chrono::milliseconds time) const;

 private:
  sigset_t signals_;
};

}  // namespace underway::cli
