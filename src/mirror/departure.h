// A departure is the block that a finished mirror leaves in its source. Its name alone links that
// mirror to a repeat, a way back or a removal.
#pragma once

#include "mirror/state.h"

namespace underway::mirror {

// The block of `outward`, which has passed, if `old_set` has refused writes ever since. `consents`
// may vouch for a block that release 0.6.0 set on MongoDB, if the oplog no longer can.
std::optional<WriteBlock> FindDeparture(Link& old_set, Link& new_set, const Control& outward,
                                        const Consents& consents = {});

struct Reversed {
  Control outward;
  WriteBlock departure;
};
// The finished mirror that one of `scope` from `source` to `target` would be the way back of.
std::optional<Reversed> FindReversed(Link& source, Link& target, const Scope& scope,
                                     const Consents& consents);

}  // namespace underway::mirror
