#include "mirror/long_writes.h"

#include "bson/fields.h"
#include "bson/json.h"

namespace underway::mirror {
namespace {

constexpr auto kLongWrite = std::chrono::milliseconds(500);

}  // namespace

// A $merge shows as one short write after another, so only its id tells that it is long. A busy set
// always has some write under way, and those that begin after the last look cannot be awaited.
bool LongWrites::AreRunning(Link& source, Members& members) {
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
  const Clock::time_point began = Clock::now();
  Operations running;
  bool is_long = false;
  const auto note = [&](const std::string& member, bson::View operation) {
    const std::pair id(member, ToInteger(bson::Field(operation, "opid")));
    running.insert(id);
    is_long |= is_first || seen_.contains(id) || !operation["builds"].missing();
  };
  // A follower runs a pipeline itself, and sends only short writes to the leader.
  for (const Member& member : members.Dial(source)) {
    TryFollower(source, member, [&](client::Client& client) {
      client.ForEachOn(member.address, "admin", kList, [&](bson::View operation) {
        if (operation["builds"].missing()) note(member.address, operation);
      });
    });
  }
  source.ForEach("admin", kList, [&](bson::View operation) { note("", operation); });
  seen_ = is_long ? std::move(running) : Operations();
  if (is_long) look_at_ = Clock::now() + kLongWrite;
  clear_until_ = is_long ? Deadline() : began + kLongWrite;
  return is_long;
}

bool LongWrites::IsOutdated(const Link& source) const {
  return !source.set().is_underway && Clock::now() > clear_until_;
}

}  // namespace underway::mirror
