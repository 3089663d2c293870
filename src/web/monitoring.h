// What monitoring asks of one member: /healthz, /readyz and /metrics.
#pragma once

#include "member/member.h"
#include "web/http.h"

namespace underway::web {

// Metrics name collections, so with `require_login` they need a user who may read `admin`. The two
// probes tell nothing but the member's state, and need none.
Server::Handler Monitoring(member::Member& member, bool require_login);

}  // namespace underway::web
