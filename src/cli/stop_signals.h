// For the commands that run until they are stopped.
#pragma once

#include <chrono>
#include <csignal>
#include <optional>

namespace underway::cli {

enum class OnHangUp { kDie, kReloadCertificates };

// Holds SIGINT and SIGTERM back. Make it before any thread, so that all inherit the mask.
// From then on, any other signal that ends the process is logged first, if it can be caught.
class StopSignals {
 public:
  explicit StopSignals(OnHangUp on_hang_up = OnHangUp::kDie);

  // Returns the signal. Certificates are reloaded only during these waits.
  int Wait() const;
  bool CameWithin(std::chrono::milliseconds time) const { return TakeWithin(time).has_value(); }
  // The same, and logs which signal came, and from where.
  bool LogsStopWithin(std::chrono::milliseconds time) const;

 private:
  std::optional<siginfo_t> TakeWithin(std::chrono::milliseconds time) const;

  sigset_t signals_;
};

}  // namespace underway::cli
