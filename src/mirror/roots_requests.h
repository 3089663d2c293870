// Waits until BlockLogin, and every earlier loss of root, holds for each request in a MongoDB set.
//
// A member decides whether a request passes the block as that request begins, by its own copy of
// the user. A follower's $merge takes that pass to the leader.
#pragma once

#include <optional>
#include <string>

#include "mirror/members.h"

namespace underway::mirror {

// Call it after BlockLogin. It says what may still write as root at `deadline`. With `consents`,
// that is no follower which lags or cannot be asked, unless it has applied the exchange and was
// then seen to run such a request.
std::optional<std::string> AwaitRootsRequests(Link& mongodb, Members& members, bool consents,
                                              Deadline deadline);

// The members for which that wait would be in vain: the delayed, and those apart and out of reach.
std::vector<std::string> UncheckableMembers(Link& mongodb);

}  // namespace underway::mirror
