// A small child process that makes a killed member's connections close promptly. That is how the
// other members and the drivers learn of its end.
//
// The kernel closes a process's sockets only once its last thread has run to its end, and its
// memory has been freed. On busy cores a thread in the idle class can wait seconds for the first,
// and a large cache takes as long for the second. So the sentinel moves the threads to the usual
// class, and shares the memory until the sockets are closed. It holds no socket or lock, and the
// member works without it.
#pragma once

#include <sys/types.h>

namespace underway::cli {

class Sentinel {
 public:
  // On the main thread, while the process has no other.
  Sentinel();
  ~Sentinel();
  Sentinel(const Sentinel&) = delete;
  Sentinel& operator=(const Sentinel&) = delete;

 private:
  pid_t child_ = -1;
};

}  // namespace underway::cli
