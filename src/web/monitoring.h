// What monitoring asks of one member: /healthz, /readyz and /metrics.
#pragma once

#include "member/member.h"
#include "member/users.h"
#include "web/http.h"

namespace underway::web {

// Metrics name collections, so given `users` they need one who may read `admin`. The two
// probes tell nothing but the member's state, and need none.
Server::Handler Monitoring(member::Member& member, member::Users* users);

}  // namespace underway::web
