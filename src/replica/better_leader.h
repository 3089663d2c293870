// Whom a leader should hand over to, while it refuses writes because its majority is far behind.
#pragma once

#include <functional>
#include <optional>

#include "replica/status.h"

namespace underway::replica {

// A follower that is in touch with voters that this leader is not, and with them has a majority
// that needs no member that `lags`. A set that is slow everywhere has none.
std::optional<MemberId> BetterLeader(const Status& status,
                                     const std::function<bool(const MemberStatus&)>& lags);

}  // namespace underway::replica
