#include "mirror/route.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "bson/fields.h"

namespace underway::mirror {
namespace {

using bson::Field;

bson::Document Hello(Link& link, const std::string& address) {
  return link.RunOn(address, "admin", Command("hello", 1).Finish());
}

std::string ProcessOf(bson::View hello) {
  return Hex(ToDocument(Field(hello, "topologyVersion"))["processId"].bytes());
}

// The first row of a stage that reports on one member, among those that match.
std::optional<bson::Document> Report(Link& link, const std::string& address, const Namespace& ns,
                                     std::string_view stage, bson::View filter) {
  bson::Builder command =
      ns.collection.empty() ? Command("aggregate", 1) : Command("aggregate", ns.collection);
  command.Add("cursor", bson::View()).OpenArray("pipeline");
  command.PushOpen().Open(stage).Add("allUsers", true);
  if (stage == "$currentOp") command.Add("idleConnections", true);
  command.Close().Close().Push(Command("$match", filter).Finish()).Close();
  std::optional<bson::Document> found;
  link.ForEachOn(address, ns.database, command.Finish(),
                 [&](bson::View row) { found.emplace(row); });
  return found;
}

// A member notes each session as it arrives, and later moves that note to a collection. So the
// request is over once its connection has closed, or is idle after its arrival.
bool IsOverOn(Link& link, const std::string& address, const Route& route) {
  const std::string uuid = absl::HexStringToBytes(route.session);
  const bson::Document session =
      Command("_id.id", bson::Binary{uuid, client::kUuidSubtype}).Finish();
  const bool arrived =
      Report(link, address, {"admin"}, "$listLocalSessions", session) ||
      Report(link, address, {"config", "system.sessions"}, "$listSessions", session);
  const auto connection = Report(link, address, {"admin"}, "$currentOp",
                                 Command("connectionId", route.connection).Finish());
  return !connection || (arrived && !bson::IsTruthy((*connection)["active"]));
}

}  // namespace

Route NewRoute(Link& link) {
  const bson::Document hello = link.Run("admin", Command("hello", 1).Finish());
  return {Hex(RandomBytes(16)), ProcessOf(hello), ToInteger(Field(hello, "connectionId"))};
}

bson::Document SendOn(Link& link, const Route& route, std::string_view database, bson::View command,
                      bool& ended) {
  const std::string leader = link.Leader();
  const bson::Document hello = Hello(link, leader);
  if (ProcessOf(hello) != route.process ||
      client::NumberIn(hello, "connectionId") != route.connection) {
    ended = true;
    Fail(Code::kHostUnreachable, "the connection to the set {} has changed", link.set().name);
  }
  return link.SendOnce(leader, absl::HexStringToBytes(route.session), database, command, ended);
}

bool IsInFlight(Link& link, const Route& route) {
  bool in_flight = false;
  link.Retry([&] {
    const std::string leader = link.Leader();
    in_flight = std::ranges::any_of(link.topology()->Current().servers, [&](const auto& server) {
      return (server.address == leader || server.serves()) &&
             ProcessOf(Hello(link, server.address)) == route.process &&
             !IsOverOn(link, server.address, route);
    });
  });
  return in_flight;
}

}  // namespace underway::mirror
