#include "cli/sentinel.h"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstddef>
#include <initializer_list>

// The C library's own name for clone. ThreadSanitizer would take a call of clone for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace underway::cli {
namespace {

// What the sentinel is given.
struct Post {
  pid_t member = 0;
  int death = -1;     // Readable once the member's main thread has ended.
  int lifeline = -1;  // Hangs up once its descriptors are closed, or it has started itself again.
  int threads = -1;   // The directory that lists them.
};

Post post;
alignas(std::max_align_t) char stack[32 << 10];

// It runs in the member's memory, as no thread that the C library or a sanitizer knows of. So it
// makes only bare system calls, and none that can fail, and so set errno, while the member lives.
__attribute__((no_sanitize("address", "thread", "undefined"))) int Watch(void* /*unused*/) {
  syscall(SYS_prctl, PR_SET_NAME, "uw-sentinel");
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGUSR2);
  syscall(SYS_setpgid, 0, 0);  // To outlive a kill of the member's process group.
  syscall(SYS_dup3, post.death, 0, 0);
  syscall(SYS_dup3, post.lifeline, 1, 0);
  syscall(SYS_dup3, post.threads, 2, 0);
  syscall(SYS_close_range, 3, ~0U, 0);
  pollfd ends[] = {{0, POLLIN, 0}, {1, POLLIN, 0}};
  syscall(SYS_ppoll, ends, 2, nullptr, nullptr, 0);

  alignas(dirent64) char entries[4096];
  for (long size; (size = syscall(SYS_getdents64, 2, entries, sizeof entries)) > 0;) {
    for (long at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + at);
      at += entry->d_reclen;
      pid_t thread = 0;
      for (const char* digit = entry->d_name; *digit >= '0'; ++digit) {
        thread = 10 * thread + (*digit - '0');
      }
      const sched_param none{};
      if (thread > 0 && syscall(SYS_tgkill, post.member, thread, 0) == 0) {
        syscall(SYS_sched_setscheduler, thread, SCHED_OTHER, &none);
      }
    }
  }
  timespec patience{.tv_sec = 10, .tv_nsec = 0};
  syscall(SYS_ppoll, &ends[1], 1, &patience, nullptr, 0);
  return 0;
}

}  // namespace

Sentinel::Sentinel() {
  waitpid(-1, nullptr, WNOHANG);  // A member that has started itself again had one before.
  int lifeline[2];
  if (pipe2(lifeline, O_CLOEXEC) != 0) return;
  sigset_t death, all, before;
  sigemptyset(&death);
  sigaddset(&death, SIGUSR2);
  post = {.member = getpid(),
          .death = signalfd(-1, &death, SFD_CLOEXEC),
          .lifeline = lifeline[0],
          .threads = open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  child_ = __clone(Watch, stack + sizeof stack, CLONE_VM | SIGCHLD, nullptr);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  for (const int fd : {post.death, post.lifeline, post.threads}) close(fd);
}

Sentinel::~Sentinel() {
  if (child_ < 0) return;
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
}

}  // namespace underway::cli
