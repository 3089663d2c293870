#include "mirror/long_writes.h"

#include "bson/fields.h"
#include "bson/json.h"

namespace underway::mirror {

std::vector<std::shared_ptr<const client::Topology>> LongWrites::Topologies(Link& source) {
  constexpr auto kRedialPause = std::chrono::minutes(1);  // A failure may take seconds.
  const bool may_dial = Clock::now() >= dial_at_;
  std::vector topologies = {source.topology()};
  client::Uri uri = source.topology()->uri();
  if (std::exchange(uri.direct, true)) return topologies;
  const bson::Document reply = source.Run("admin", Command("replSetGetConfig", 1).Finish());
  const bson::View config = ToDocument(bson::Field(reply, "config"));
  for (const bson::Element& each : ToArray(bson::Field(config, "members"))) {
    const bson::View member = ToDocument(each);
    if (!bson::IsTruthy(member["hidden"])) continue;
    uri.hosts = {std::string(ToString(bson::Field(member, "host")))};
    auto& topology = hidden_[uri.hosts.front()];
    try {
      if (!topology && may_dial) topology = std::make_shared<client::Topology>(uri);
    } catch (const Error&) {  // It may be down, or out of this machine's reach.
      dial_at_ = Clock::now() + kRedialPause;
    }
    if (topology) topologies.push_back(topology);
  }
  return topologies;
}

// A $merge shows as one short write after another, so only its id tells that it is long. A busy set
// always has some write under way, and those that begin after the last look cannot be awaited.
bool LongWrites::AreRunning(Link& source) {
  constexpr auto kLongWrite = std::chrono::milliseconds(500);
  static const bson::Document kList = bson::FromJson(R"({
    "aggregate": 1, "cursor": {}, "pipeline": [
      {"$currentOp": {"allUsers": true}},
      {"$match": {"$or": [
        {"command.createIndexes": {"$exists": true}},
        {"active": true, "client": {"$exists": true},
         "transaction.parameters.autocommit": {"$exists": false}, "$or": [
          {"op": {"$in": ["insert", "update", "remove"]}},
          {"command.out": {"$exists": true}, "command.out.inline": {"$exists": false}},
          {"command.pipeline.$merge": {"$exists": true}},
          {"command.pipeline.$out": {"$exists": true}},
          {"cursor.originatingCommand.pipeline.$merge": {"$exists": true}},
          {"cursor.originatingCommand.pipeline.$out": {"$exists": true}}]}]}},
      {"$project": {"opid": 1, "builds": "$command.createIndexes"}}]})");
  if (source.set().is_underway) return false;
  if (Clock::now() < look_at_) return true;
  const bool is_first = seen_.empty() || Clock::now() > look_at_ + 10 * kLongWrite;
  Operations running;
  bool is_long = false;
  const auto note = [&](const std::string& member, bson::View operation) {
    const std::pair id(member, ToInteger(bson::Field(operation, "opid")));
    running.insert(id);
    is_long |= is_first || seen_.contains(id) || !operation["builds"].missing();
  };
  // A follower runs a pipeline itself, and sends only short writes to the leader.
  for (const auto& topology : Topologies(source)) {
    client::Client hidden(topology);
    client::Client& members = topology == source.topology() ? source : hidden;
    const client::TopologyView view = topology->Current();
    for (const client::Server& server : view.servers) {
      if (server.role != client::Role::kFollower) continue;
      try {
        members.ForEachOn(server.address, "admin", kList, [&](bson::View operation) {
          if (operation["builds"].missing()) note(server.address, operation);
        });
      } catch (const Error& error) {
        // A delayed member may not know the user yet.
        if (!client::MayRetry(error) && error.code() != Code::kAuthenticationFailed) throw;
      }
    }
  }
  source.ForEach("admin", kList, [&](bson::View operation) { note("", operation); });
  seen_ = is_long ? std::move(running) : Operations();
  if (is_long) look_at_ = Clock::now() + kLongWrite;
  return is_long;
}

}  // namespace underway::mirror
