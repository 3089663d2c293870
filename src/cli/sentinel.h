// A small child process that makes a killed member end promptly.
//
// A process's sockets close only when its last thread has run to its end, and on busy cores a
// thread in the idle class can wait seconds for that. Meanwhile nobody learns that the member is
// dead. So when the member's main thread ends, the sentinel moves the others to the usual class.
// It holds no file, socket or lock, and the member works without it.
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
  pid_t child_;
};

}  // namespace underway::cli
