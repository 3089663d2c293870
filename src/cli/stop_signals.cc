#include "cli/stop_signals.h"

#include <poll.h>
#include <unistd.h>

#include <cstring>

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

// The logger takes locks, so this formats the line itself. It does not wait for a full pipe.
void LogAndDie(int signal, siginfo_t* info, void* /*context*/) {
  const pid_t sender = info->si_code <= SI_USER ? info->si_pid : 0;
  char line[128];
  const auto made = fmt::format_to_n(
      line, sizeof line, R"({{"level":"error","message":"ended by SIG{} from process {}"}}{})",
      sigabbrev_np(signal), sender, '\n');
  pollfd stream{STDERR_FILENO, POLLOUT, 0};
  if (poll(&stream, 1, 0) == 1) std::ignore = write(STDERR_FILENO, line, made.out - line);
  raise(signal);  // Its default action is back.
}

// One that is ignored, as under nohup, or that a sanitizer handles, stays so.
void LogFatalSignals() {
  for (const int signal :
       {SIGHUP, SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGUSR1, SIGSEGV, SIGUSR2,
        SIGALRM, SIGSTKFLT, SIGXCPU, SIGXFSZ, SIGVTALRM, SIGPROF, SIGIO, SIGPWR, SIGSYS}) {
    struct sigaction action{};
    if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_sigaction = LogAndDie;
    action.sa_flags = static_cast<int>(SA_SIGINFO | SA_RESETHAND);
    sigaction(signal, &action, nullptr);
  }
}

}  // namespace

StopSignals::StopSignals(OnHangUp on_hang_up) {
  sigemptyset(&signals_);
  sigaddset(&signals_, SIGINT);
  sigaddset(&signals_, SIGTERM);
  if (on_hang_up == OnHangUp::kReloadCertificates) sigaddset(&signals_, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  LogFatalSignals();
}

int StopSignals::Wait() const {
  int signal = 0;
  while (sigwait(&signals_, &signal) == 0 && signal == SIGHUP) ReloadCertificates();
  return signal;
}

std::optional<siginfo_t> StopSignals::TakeWithin(std::chrono::milliseconds time) const {
  const timespec wait{time.count() / 1000, time.count() % 1000 * 1'000'000};
  siginfo_t info{};
  const int signal = sigtimedwait(&signals_, &info, &wait);
  if (signal == SIGHUP) ReloadCertificates();
  return signal > 0 && signal != SIGHUP ? std::optional(info) : std::nullopt;
}

bool StopSignals::LogsStopWithin(std::chrono::milliseconds time) const {
  const std::optional<siginfo_t> info = TakeWithin(time);
  if (info)
    LogInfo("stopping on SIG{} from process {}", sigabbrev_np(info->si_signo), info->si_pid);
  return info.has_value();
}

}  // namespace underway::cli
