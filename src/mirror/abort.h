// Giving a mirror up, and deleting the copies that are no longer needed.
//
// Invariant: a copy is deleted only under a write block that has stood since it was made or left
// behind, or else with the operator's consent.
#pragma once

#include <functional>
#include <string>

#include "mirror/state.h"

namespace underway::mirror {

struct AbortOptions {
  bool discard = false;  // Forget the mirror, and delete its copy.
  bool forget = false;   // Forget it, and keep the copy.
  bool accept_data_loss = false;
};

// Ends `run`, and leaves the writes with the source, which may be gone for good and is connected
// only if it is needed. Returns what to tell the operator.
std::string Abort(const std::function<Set()>& connect_source, Link& target,
                  const AbortOptions& options);

// Drops the records of an unfinished mirror that has lost its target, and no data.
void ForgetLapsed(Link& target, const std::string& id);

// Deletes a firm from the set that it has left, and returns how many documents that were.
int64_t RemoveFirm(Link& source, Link& target, const Scope& scope);

}  // namespace underway::mirror
