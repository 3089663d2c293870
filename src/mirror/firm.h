// What the move of one firm finds of it in the source, so that it passes over nothing in silence.
#pragma once

#include <string>
#include <vector>

#include "mirror/plan.h"

namespace underway::mirror {

// One for each collection whose documents cannot name the firm, unless the control leaves it.
std::vector<Obstacle> CheckKeys(Link& source, const Control& control);

struct Reach {
  std::optional<Obstacle> obstacle;  // If there is nothing to move.
  std::string note;                  // Of the collections that give nothing, if any.
};
// For any mirror. It may read whole collections.
Reach FindReach(Link& source, const Control& control);

}  // namespace underway::mirror
