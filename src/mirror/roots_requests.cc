#include "mirror/roots_requests.h"

#include <set>
#include <thread>

#include "bson/fields.h"
#include "bson/json.h"
#include "mirror/writers.h"

namespace underway::mirror {
namespace {

using namespace std::chrono_literals;
using bson::Field;

constexpr auto kPollInterval = 5ms;
constexpr auto kLongestWithConsent = 1s;  // Enough for a member that keeps up.

// The login's requests, but for those that are known to write no documents. On a follower, also
// anybody's pipelines that write, since it may have learnt only just now that a user has lost root.
bson::Document ListCommand(const client::Uri& uri, const Member& member) {
  static const bson::Document kHasOutput = bson::FromJson(R"({"$or": [
    {"command.pipeline.$merge": {"$exists": true}},
    {"command.pipeline.$out": {"$exists": true}},
    {"cursor.originatingCommand.pipeline.$merge": {"$exists": true}},
    {"cursor.originatingCommand.pipeline.$out": {"$exists": true}}]})");
  static const bson::Document kIsNoRead = bson::FromJson(R"({"$nor": [
      {"op": "getmore"},
      {"command.aggregate": {"$exists": true}}, {"command.find": {"$exists": true}},
      {"command.count": {"$exists": true}}, {"command.distinct": {"$exists": true}},
      {"command.explain": {"$exists": true}}, {"command.out.inline": {"$exists": true}},
      {"command.validate": {"$exists": true}}, {"command.dbHash": {"$exists": true}},
      {"command.dataSize": {"$exists": true}},
      {"command.hello": {"$exists": true}}, {"command.isMaster": {"$exists": true}},
      {"command.ismaster": {"$exists": true}},
      {"command.setUserWriteBlockMode": {"$exists": true}}]})");
  bson::Builder own;
  own.Open("effectiveUsers").Open("$elemMatch").Add("user", uri.user).Add("db", uri.auth_database);
  own.Close().Close().OpenArray("$or").Push(kHasOutput).Push(kIsNoRead).Close();
  bson::Builder list = Command("aggregate", 1);
  list.Add("cursor", bson::View()).OpenArray("pipeline");
  list.PushOpen().Open("$currentOp").Add("allUsers", true).Close().Close();
  list.PushOpen().Open("$match").Add("active", true).Open("opid").Add("$exists", true).Close();
  list.OpenArray("$or").Push(own.Finish());
  if (!member.is_leader) list.Push(kHasOutput);
  list.Close().Close().Close();
  return list.PushOpen().Open("$project").Add("opid", 1).Close().Close().Close().Finish();
}

// A place in MongoDB's oplog.
struct OpTime {
  // A later time of an earlier term may be on a branch that is yet to be rolled back.
  bool Includes(const OpTime& other) const { return term >= other.term && time >= other.time; }

  int64_t term = 0;
  uint64_t time = 0;
};

OpTime LastApplied(bson::View hello) {
  const bson::View last = ToDocument(Field(ToDocument(Field(hello, "lastWrite")), "opTime"));
  return {ToInteger(Field(last, "t")),
          last["ts"].is(bson::Type::kTimestamp) ? last["ts"].AsTimestamp() : 0};
}

struct Progress {
  bool is_done() const { return has_applied && requests.empty(); }

  std::optional<client::Client> own_client;  // For a member that is apart.
  bool has_applied = false;
  std::set<int64_t> requests;  // Still running, of those that may have begun before that.
};

// False if it did not answer.
bool Look(Link& mongodb, const Member& member, const OpTime& goal, Progress& progress) try {
  if (!member.topology) return false;
  if (member.is_apart && !progress.own_client) progress.own_client.emplace(member.topology);
  client::Client& client = progress.own_client ? *progress.own_client : mongodb;
  const bson::Document hello = client.RunOn(member.address, "admin", Command("hello", 1).Finish());
  const bool has_applied = LastApplied(hello).Includes(goal);
  std::set<int64_t> requests;
  client.ForEachOn(member.address, "admin", ListCommand(mongodb.topology()->uri(), member),
                   [&](bson::View request) {
                     const int64_t id = ToInteger(Field(request, "opid"));
                     if (!progress.has_applied || progress.requests.contains(id))
                       requests.insert(id);
                   });
  progress.requests = std::move(requests);
  progress.has_applied |= has_applied;
  return true;
} catch (const Error&) {  // A member that lags may not even know the user.
  return false;
}

}  // namespace

std::optional<std::string> AwaitRootsRequests(Link& mongodb, Members& members, bool consents,
                                              Deadline deadline) {
  const uint64_t time = mongodb.CommittedTime();
  const OpTime goal{LastApplied(mongodb.Run("admin", Command("hello", 1).Finish())).term, time};
  const Deadline excused_at =
      consents ? std::min(deadline, Clock::now() + kLongestWithConsent) : kNoDeadline;
  for (std::map<std::string, Progress> all;; std::this_thread::sleep_for(kPollInterval)) {
    const Deadline now = Clock::now();
    std::optional<std::string> why;
    for (const Member& member : members.Dial(mongodb)) {
      Progress& progress = all[member.host];
      if (progress.is_done()) continue;
      if (Look(mongodb, member, goal, progress) && progress.has_applied) {
        if (progress.is_done()) continue;
        why = fmt::format(
            "a {} is still running on {}, with the opid {}, and MongoDB's block might not stop "
            "it. Let it end",
            member.is_leader ? "request under the mirror's login"
                             : "$merge, a $out or a request under the mirror's login",
            member.host, *progress.requests.begin());
      } else if (member.is_leader || (progress.has_applied && !progress.requests.empty())) {
        why = fmt::format(
            "the member {} does not answer, and may still run a request that MongoDB's block "
            "would not stop",
            member.host);
      } else if (!why && now < excused_at) {
        why = fmt::format(
            "the member {} lags or does not answer, so a $merge there could be cut short, or pass "
            "MongoDB's block. Let it catch up. If no application runs a $merge there, give "
            "--accept {}",
            member.host, kUncheckedMembers);
      }
    }
    if (!why || now >= deadline) return why;
  }
}

std::vector<std::string> UncheckableMembers(Link& mongodb) {
  std::vector<std::string> hosts;
  for (const Member& member : Members().Dial(mongodb)) {
    if (member.is_delayed || (member.is_apart && !member.topology)) hosts.push_back(member.host);
  }
  return hosts;
}

}  // namespace underway::mirror
