// MongoDB cannot fence a change of its catalog or its users, so one that was never answered may
// still take effect, whoever has the mirror by then.
//
// Invariant: each such request is recorded in the target before its sender checks that it still has
// the mirror, and is then sent once. Its record stays until it can no longer take effect, and no
// finish passes while there is one.
#pragma once

#include <optional>
#include <string>

#include "mirror/link.h"

namespace underway::mirror {

// `check` throws unless this process may still write.
void SendRecorded(Link& target, std::string_view database, bson::View command,
                  const std::function<void()>& check);

struct LateChanges {
  bool ended = false;                  // Some are over, so what was listed before may be untrue.
  std::optional<std::string> pending;  // Describes one that may yet take effect.
};
// Deletes the records of those that are over. With Underway there are none.
LateChanges SweepLateChanges(Link& target);
void ForgetLateChanges(Link& target);

}  // namespace underway::mirror
