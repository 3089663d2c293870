// `underway mirror run`: the one process that writes to the target. It copies, follows, and does
// what `finish` asks of it through the control record.
#pragma once

#include <functional>
#include <stop_token>
#include <string_view>

#include "mirror/plan.h"

namespace underway::mirror {

// Both may be called on any thread.
struct Display {
  std::function<void(const Status&)> show;
  std::function<void(std::string_view)> say;
};

// Returns true once the mirror has finished, or false once it is told to stop. It waits for as long
// as either set has no leader, and throws any other failure that lasts.
bool Run(const Set& source, const Set& target, const Plan& plan, const Options& options,
         const Display& display, const std::stop_token& stop);

}  // namespace underway::mirror
