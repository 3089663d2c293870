// What cores have done since the machine started, from /proc/stat. All zero if it cannot be read.
#pragma once

#include <sched.h>

#include "runtime/token_bucket.h"

namespace underway::runtime {

struct CoreTimes {
  static CoreTimes OfMachine();
  static CoreTimes Of(const cpu_set_t& cores);

  Seconds idle{};
  Seconds stolen{};  // They had work, and the hypervisor ran something else.
};

}  // namespace underway::runtime
