#include "mirror/login.h"

#include <algorithm>

#include "auth/dumped_user.h"
#include "bson/fields.h"

namespace underway::mirror {
namespace {

using bson::Field;

constexpr std::string_view kMark = "underwayMirror";
constexpr std::string_view kRoot = "root";
// It goes with the stand-in, so that dropping that role locks nobody out.
constexpr std::string_view kSpareKey = "userAdminAnyDatabase";
constexpr std::string_view kBypass = "bypassWriteBlockingMode";
constexpr Code kRoleExists{51002};

using Roles = std::vector<bson::Document>;

bson::Document Role(std::string_view name) {
  return Command("role", name).Add("db", "admin").Finish();
}

auto Is(std::string_view name) {
  return [name](bson::View role) {
    return ToString(Field(role, "role")) == name && ToString(Field(role, "db")) == "admin";
  };
}

Roles RolesOf(bson::View user) {
  Roles roles;
  for (const bson::Element& role : ToArray(Field(user, "roles")))
    roles.emplace_back(ToDocument(role));
  return roles;
}

Roles UnblockedRoles(bson::View user) {
  Roles roles = RolesOf(user);
  if (std::ranges::none_of(roles, Is(kRootsStandIn))) return roles;
  const bson::Value mark = user[kMark];
  if (mark.is(bson::Type::kDocument) && bson::IsTruthy(mark.AsView()["spareKey"]))
    std::erase_if(roles, Is(kSpareKey));
  std::erase_if(roles, Is(kRoot));
  std::ranges::replace_if(roles, Is(kRootsStandIn), Role(kRoot));
  return roles;
}

bson::Builder& AddRoles(bson::Builder& out, std::string_view field, const Roles& roles) {
  out.OpenArray(field);
  for (const bson::Document& role : roles) out.Push(role);
  return out.Close();
}

bson::Document AskPrivileges(const Roles& roles) {
  bson::Builder ask;
  return AddRoles(ask, "rolesInfo", roles).Add("showPrivileges", true).Finish();
}

// With those that the roles inherit.
std::vector<bson::Document> PrivilegesIn(bson::View reply) {
  std::vector<bson::Document> privileges;
  for (const bson::Element& role : ToArray(Field(reply, "roles"))) {
    for (const bson::Element& each : ToArray(Field(ToDocument(role), "inheritedPrivileges")))
      privileges.emplace_back(ToDocument(each));
  }
  return privileges;
}

// The right `internal` lets a request ask to pass. The role is never dropped, since another
// mirror's login may be about to take it.
void DefineStandIn(Link& link) {
  bson::Builder builder;
  builder.OpenArray("privileges");
  for (const bson::View privilege : PrivilegesIn(link.Run("admin", AskPrivileges({Role(kRoot)})))) {
    builder.PushOpen().Add(Field(privilege, "resource")).OpenArray("actions");
    for (const bson::Element& action : ToArray(Field(privilege, "actions")))
      builder.Push(ToString(action) == kBypass ? "internal" : ToString(action));
    builder.Close().Close();
  }
  builder.Close().OpenArray("roles").Close().Open("writeConcern").Add("w", "majority").Close();
  const bson::Document definition = builder.Finish();
  try {
    link.Run("admin", Command("createRole", kRootsStandIn).AddAll(definition).Finish());
  } catch (const Error& error) {
    if (error.code() != kRoleExists) throw;
    link.Run("admin", Command("updateRole", kRootsStandIn).AddAll(definition).Finish());
  }
}

// None for a login that may not read them, which has neither role.
std::vector<bson::Document> FindUsers(Link& link, bson::View filter) try {
  std::vector<bson::Document> users;
  if (!LogsInToMongoDb(link)) return users;
  link.Retry([&] {
    users.clear();
    link.ForEach("admin", Command("find", "system.users").Add("filter", filter).Finish(),
                 [&](bson::View user) { users.emplace_back(user); });
  });
  return users;
} catch (const Error& error) {
  if (error.code() != Code::kUnauthorized) throw;
  return {};
}

// False if its roles or its mark have changed since it was read.
bool SetRoles(Link& link, bson::View user, const Roles& roles, bson::View mark) {
  bson::Builder update = Command("update", "system.users");
  update.OpenArray("updates").PushOpen().Open("q").Add("_id", user["_id"]);
  update.Add("roles", user["roles"]);
  user[kMark].missing() ? update.Open(kMark).Add("$exists", false).Close()
                        : update.Add(kMark, user[kMark]);
  AddRoles(update.Close().Open("u").Open("$set"), "roles", roles);
  mark.empty() ? update.Close().Open("$unset").Add(kMark, 1) : update.Add(kMark, mark);
  const bson::Document reply = link.Write("admin", update.Close().Close().Close().Close().Finish());
  // A request of that user may have read the old roles while the write was under way.
  link.Run("admin", Command("invalidateUserCache", 1).Finish());
  return client::NumberIn(reply, "n") == 1;
}

bool HasRoot(bson::View user) { return std::ranges::any_of(UnblockedRoles(user), Is(kRoot)); }

struct Blocked {
  Roles roles;
  bson::Document mark;
};

Blocked Exchange(Link& link, bson::View user) {
  DefineStandIn(link);
  Roles roles = UnblockedRoles(user);
  std::ranges::replace_if(roles, Is(kRoot), Role(kRootsStandIn));
  const bool needs_key = std::ranges::none_of(roles, Is(kSpareKey));
  if (needs_key) roles.push_back(Role(kSpareKey));
  return {std::move(roles),
          Command("nonce", Hex(RandomBytes(8))).Add("spareKey", needs_key).Finish()};
}

bson::Builder WithRoles(bson::View user, const Roles& roles) {
  bson::Builder out;
  for (const bson::Element& field : user) {
    if (field.name != "roles" && field.name != kMark) out.Add(field);
  }
  AddRoles(out, "roles", roles);
  return out;
}

// Only a role of `admin` can have a right on the whole set, or inherit one.
Roles RolesThatMayPass(const Link& link, bson::View user) {
  Roles roles = RolesOf(user);
  std::erase_if(roles, [](bson::View role) { return ToString(Field(role, "db")) != "admin"; });
  if (ToString(Field(user, "_id")) == LoginOf(link)) std::erase_if(roles, Is(kRoot));
  return roles;
}

// By the privileges in a reply, since a custom role can grant or inherit that one.
bool GrantsBypass(bson::View reply) {
  return std::ranges::any_of(PrivilegesIn(reply), [](bson::View privilege) {
    return std::ranges::any_of(ToArray(Field(privilege, "actions")), [](const bson::Element& each) {
      return ToString(each) == kBypass || ToString(each) == "anyAction";
    });
  });
}

}  // namespace

std::string LoginOf(const Link& link) {
  return auth::User::Id(link.topology()->uri().auth_database, link.topology()->uri().user);
}

bool LogsInToMongoDb(const Link& link) {
  return !link.set().is_underway && !link.topology()->uri().user.empty();
}

void BlockLogin(Link& link) {
  while (true) {
    const auto users = FindUsers(link, Command("_id", LoginOf(link)).Finish());
    if (users.empty() || !HasRoot(users.front())) return;
    const Blocked blocked = Exchange(link, users.front());
    if (SetRoles(link, users.front(), blocked.roles, blocked.mark)) return;
  }
}

// Without a login, UnblockLogins would not undo it.
bson::Document AsBlocked(Link& link, bson::View user) {
  const auto passes = [](bson::View stored) {
    return std::ranges::any_of(RolesOf(stored), Is(kRoot));
  };
  if (!HasRoot(user) || link.topology()->uri().user.empty() ||
      std::ranges::any_of(FindUsers(link, Command("_id", user["_id"]).Finish()), passes))
    return bson::Document(user);
  const Blocked blocked = Exchange(link, user);
  return WithRoles(user, blocked.roles).Add(kMark, blocked.mark).Finish();
}

void UnblockLogins(Link& link, const std::function<bool()>& may) {
  bson::Builder filter;
  filter.Open("roles").Add("$elemMatch", Role(kRootsStandIn)).Close();
  const std::vector<bson::Document> users = FindUsers(link, filter.Finish());
  if (users.empty() || !may()) return;
  for (const bson::Document& user : users) SetRoles(link, user, UnblockedRoles(user), {});
}

bson::Document AsUnblocked(bson::View user) {
  return WithRoles(user, UnblockedRoles(user)).Finish();
}

bool PassesBlock(Link& mongodb, bson::View user) {
  const Roles roles = RolesThatMayPass(mongodb, user);
  return !roles.empty() && GrantsBypass(mongodb.Run("admin", AskPrivileges(roles)));
}

std::vector<std::string> UnblockedUsersOn(Link& mongodb, const Member& follower) {
  std::vector<std::string> ids;
  TryFollower(mongodb, follower, [&](client::Client& client) {
    const auto judge = [&](bson::View stored) {
      const bson::Document user = AsUnblocked(stored);
      const Roles roles = RolesThatMayPass(mongodb, user);
      if (!roles.empty() &&
          GrantsBypass(client.RunOn(follower.address, "admin", AskPrivileges(roles))))
        ids.emplace_back(ToString(Field(user, "_id")));
    };
    client.ForEachOn(follower.address, "admin", Command("find", "system.users").Finish(), judge);
  });
  return ids;
}

}  // namespace underway::mirror
