// How one request travels to MongoDB, so that any process can later tell whether it is over.
//
// Invariant: a request is sent once, on the connection that its route names, in a session that no
// other request has.
#pragma once

#include <string>

#include "mirror/link.h"

namespace underway::mirror {

struct Route {
  std::string session;  // In hexadecimal, like the next.
  std::string process;  // The member's.
  int64_t connection = 0;
};

void Fields(Route& route, auto&& field) {
  field("session", route.session);
  field("process", route.process);
  field("connection", route.connection);
}

// For one request, on the link's connection to the leader.
Route NewRoute(Link& link);
// One attempt. Sets `ended` if the member has replied, even with an error, or nothing was sent.
bson::Document SendOn(Link& link, const Route& route, std::string_view database, bson::View command,
                      bool& ended);
// Whether the request is running or may yet arrive. A member that is down must hold nothing up, so
// it is not counted. It could take the request only if it led again.
bool IsInFlight(Link& link, const Route& route);

}  // namespace underway::mirror
