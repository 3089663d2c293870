#include "cli/sentinel.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>

namespace underway::cli {
namespace {

// So that a search for the member's name or arguments finds only the member.
void Rename() {
  constexpr char kName[] = "uw-sentinel";
  prctl(PR_SET_NAME, kName);
  std::ifstream arguments("/proc/self/cmdline");
  const std::string old(std::istreambuf_iterator<char>(arguments), {});
  std::fill_n(program_invocation_name, old.size(), '\0');
  std::string_view(kName).copy(program_invocation_name, old.size());
}

[[noreturn]] void Watch(pid_t member) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  close_range(0, ~0U, 0);
  Rename();
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  int signal = 0;
  if (getppid() == member) sigwait(&signals, &signal);

  std::error_code gone;
  std::filesystem::directory_iterator threads(fmt::format("/proc/{}/task", member), gone);
  for (; threads != end(threads); threads.increment(gone)) {
    const pid_t thread = std::stoi(threads->path().filename());
    const sched_param none{};
    if (tgkill(member, thread, 0) == 0) sched_setscheduler(thread, SCHED_OTHER, &none);
  }
  _exit(0);
}

}  // namespace

Sentinel::Sentinel() {
  waitpid(-1, nullptr, WNOHANG);  // A member that has started itself again had one before.
  const pid_t member = getpid();
  child_ = fork();
  if (child_ == 0) Watch(member);
}

Sentinel::~Sentinel() {
  if (child_ < 0) return;
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
}

}  // namespace underway::cli
