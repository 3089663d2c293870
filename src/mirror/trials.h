// Learns what the target accepts by asking it, with an empty collection that it drops again.
#pragma once

#include <vector>

#include "mirror/plan.h"
#include "mirror/schema.h"

namespace underway::mirror {

// Adds an obstacle for each option, view and index of `originals` that the target refuses.
void TryDefinitions(Link& source, Link& target, const Listing& originals,
                    std::vector<Obstacle>& obstacles);

// For a fresh mirror: what the target has under an original's name, and the mirror may not replace.
void CheckNames(const Listing& originals, const Listing& copies, std::vector<Obstacle>& obstacles);

}  // namespace underway::mirror
