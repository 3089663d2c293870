#include "mirror/members.h"

#include <absl/strings/match.h>

#include "bson/fields.h"

namespace underway::mirror {
namespace {

using bson::Field;

void FindIn(const std::shared_ptr<const client::Topology>& topology, Member& member) {
  const client::TopologyView view = topology->Current();
  for (const client::Server& server : view.servers) {
    if (!server.serves() || !absl::EqualsIgnoreCase(server.address, member.host)) continue;
    member.topology = topology;
    member.address = server.address;
  }
}

std::vector<Member> ListMembers(Link& mongodb) {
  const bson::Document hello = mongodb.Run("admin", Command("hello", 1).Finish());
  const bson::Document reply = mongodb.Run("admin", Command("replSetGetConfig", 1).Finish());
  std::vector<Member> members;
  for (const bson::Element& each : ToArray(Field(ToDocument(Field(reply, "config")), "members"))) {
    const bson::View listed = ToDocument(each);
    if (bson::IsTruthy(listed["arbiterOnly"])) continue;
    Member& member = members.emplace_back();
    member.host = ToString(Field(listed, "host"));
    member.is_delayed = bson::IsTruthy(listed["secondaryDelaySecs"]);
    member.is_leader = member.host == bson::Optional(hello, "me", bson::ToString);
    if (!mongodb.topology()->uri().direct) {
      member.is_apart = member.is_delayed || bson::IsTruthy(listed["hidden"]);
      if (!member.is_apart) FindIn(mongodb.topology(), member);
    } else if (member.is_leader) {
      member.topology = mongodb.topology();
      member.address = mongodb.Leader();
    } else {
      member.is_apart = true;
    }
  }
  return members;
}

}  // namespace

void TryFollower(Link& mongodb, const Member& member,
                 const std::function<void(client::Client&)>& ask) try {
  if (member.is_leader || !member.topology) return;
  client::Client apart(member.topology);
  ask(member.is_apart ? apart : mongodb);
} catch (const Error& error) {
  // A delayed member may not know the user yet, or its password or roles.
  if (!client::MayRetry(error) && error.code() != Code::kAuthenticationFailed &&
      error.code() != Code::kUnauthorized && error.code() != Code::kMechanismUnavailable)
    throw;
}

std::vector<Member> Members::Dial(Link& mongodb) {
  constexpr auto kRedialPause = std::chrono::minutes(1);  // A failure may take seconds.
  const bool may_dial = Clock::now() >= dial_at_;
  std::vector<Member> members = ListMembers(mongodb);
  client::Uri uri = mongodb.topology()->uri();
  uri.direct = true;
  uri.set_name = mongodb.set().name;
  for (Member& member : members) {
    if (!member.is_apart) continue;
    uri.hosts = {member.host};
    auto& topology = apart_[member.host];
    try {
      if (!topology && may_dial) topology = std::make_shared<client::Topology>(uri);
    } catch (const Error&) {  // It may be down, or out of this machine's reach.
      dial_at_ = Clock::now() + kRedialPause;
    }
    if (topology) FindIn(topology, member);
  }
  return members;
}

}  // namespace underway::mirror
