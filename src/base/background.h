// Runs a thread only on cores that nothing else wants (SCHED_IDLE).
//
// The kernel then treats its core as free when it places a woken thread, and preempts it at once.
//
// Invariant: it cannot starve, nor hold a lock for long while it waits for a core: a watcher gives
// it back its usual class for a while if it gets too little. A process that may not do that (it
// needs CAP_SYS_NICE, or an RLIMIT_NICE of 20) never leaves the usual class.
#pragma once

#include <sys/types.h>

namespace underway {

class Background {
 public:
  // Whether this process may return from the idle class.
  static bool Available();

  // Ends the calling thread's, if it has one. A new thread or program would inherit the class.
  static void Leave();

  // The threads of one kind leave the idle class together.
  enum Kind {
    kJob,     // Once one of them gets under a tenth of a core.
    kUpkeep,  // Under 40%, since writes stall if flushes and compactions fall behind.
  };

  // For the calling thread, which must outlive it. Inside another it does nothing.
  explicit Background(Kind kind);
  ~Background();
  Background(const Background&) = delete;
  Background& operator=(const Background&) = delete;

 private:
  const pid_t thread_;  // 0 if it does nothing.
};

}  // namespace underway
