// A mutex for sections of about a microsecond. It tries for a few before it sleeps, since sleeping
// costs both the waiter and the holder a system call that is longer than the section.
//
// Sleepers gather when a holder loses its core, and all of them wake when it lets go. Woken one by
// one, each would wait for a core in turn while the lock stood free.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

namespace underway {

template <class Mutex>
class Spinning {
 public:
  void lock() {
    while (!Spin()) {
      // Whoever lets go after this try sees the flag.
      sleepers_.exchange(1);
      if (mutex_.try_lock()) return;
      Futex(FUTEX_WAIT_PRIVATE, 1);
    }
  }

  void unlock() {
    mutex_.unlock();
    if (sleepers_.exchange(0) != 0) Futex(FUTEX_WAKE_PRIVATE, INT_MAX);
  }

 private:
  static constexpr int kTries = 40;
  static constexpr int kPausesPerTry = 16;

  // std::atomic's own wait yields first, which on a busy core costs a whole time slice.
  void Futex(int operation, int value) {
    syscall(SYS_futex, &sleepers_, operation, value, nullptr);
  }

  bool Spin() {
    for (int tries = 0; tries < kTries; ++tries) {
      if (mutex_.try_lock()) return true;
#ifdef __x86_64__
      for (int i = 0; i < kPausesPerTry; ++i) __builtin_ia32_pause();
#endif
    }
    return false;
  }

  Mutex mutex_;
  std::atomic<int> sleepers_ = 0;
};

}  // namespace underway
