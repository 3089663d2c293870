#include "cli/stop_signals.h"

#include "base/error.h"
#include "base/logging.h"
#include "tls/config.h"

namespace underway::cli {
namespace {

void ReloadCertificates() try {
  const bool any = tls::Config::ReloadAll();
  LogInfo("SIGHUP: {}", any ? "reloaded the certificates" : "there is no certificate to reload");
} catch (const Error& error) {
  LogError("SIGHUP: the certificates stay as they were: {}", error.what());
}

}  // namespace

StopSignals::StopSignals(OnHangUp on_hang_up) {
  sigemptyset(&signals_);
  sigaddset(&signals_, SIGINT);
  sigaddset(&signals_, SIGTERM);
  if (on_hang_up == OnHangUp::kReloadCertificates) sigaddset(&signals_, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

int StopSignals::Wait() const {
  int signal = 0;
  while (sigwait(&signals_, &signal) == 0 && signal == SIGHUP) ReloadCertificates();
  return signal;
}

bool StopSignals::CameWithin(std::chrono::milliseconds time) const {
  const timespec wait{time.count() / 1000, time.count() % 1000 * 1'000'000};
  const int signal = sigtimedwait(&signals_, nullptr, &wait);
  if (signal == SIGHUP) ReloadCertificates();
  return signal > 0 && signal != SIGHUP;
}

}  // namespace underway::cli
