// What cores have done since the machine started, from /proc/stat. All zero if it cannot be read.
#pragma once

#include "runtime/token_bucket.h"

namespace underway::runtime {

struct CoreTimes {
  static CoreTimes OfMachine();

  Seconds stolen{};  // They had work, and the hypervisor ran something else.
};

}  // namespace underway::runtime
