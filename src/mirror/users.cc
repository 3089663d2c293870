#include "mirror/users.h"

#include <algorithm>
#include <map>

#include "auth/dumped_user.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "mirror/state.h"

namespace underway::mirror {
namespace {

using bson::Field;

std::string LoginOf(const Link& link) {
  return auth::User::Id(link.topology()->uri().auth_database, link.topology()->uri().user);
}

std::map<std::string, bson::Document> ListUsers(Link& link, bson::View filter = {}) {
  std::map<std::string, bson::Document> users;
  link.ForEach("admin", Command("find", "system.users").Add("filter", filter).Finish(),
               [&](bson::View user) { users.emplace(ToString(Field(user, "_id")), user); });
  return users;
}

// With one database, its own users and those whose roles are all on it.
bool Belongs(bson::View user, const Scope& scope) {
  const auto on_it = [&](bson::View each) { return ToString(Field(each, "db")) == scope.database; };
  const bson::View roles = ToArray(Field(user, "roles"));
  return scope.database.empty() || on_it(user) ||
         (!roles.empty() && std::ranges::all_of(roles, on_it, bson::ToDocument));
}

// What both kinds of set keep of a user. Throws if that would change its rights.
bson::Document Portable(bson::View listed, const Set& target) {
  auth::User user = auth::FromDump(listed);
  for (auth::Role& role : user.roles) {
    if (role.name == "admin" && !target.is_underway)
      role.name = role.every_database ? "root" : "dbOwner";
  }
  bson::Builder out;
  for (const bson::Element& field : auth::Dump(user)) {
    if (field.name != "userId") out.Add(field);
  }
  return out.Finish();
}

// MongoDB would store a role that it lacks, which then grants nothing.
void CheckRoles(Link& target, bson::View user) {
  if (target.set().is_underway) return;
  for (const bson::Element& role : ToArray(Field(user, "roles"))) {
    const bson::Document reply = target.Run("admin", Command("rolesInfo", role.value).Finish());
    if (ToArray(Field(reply, "roles")).empty()) {
      Fail(Code::kRoleNotFound, "the target lacks the role {}", bson::ToJson(role.value));
    }
  }
}

// By its privileges, since a custom role can grant or inherit that one.
bool PassesBlock(Link& mongodb, bson::View user) {
  bson::Builder ask;
  ask.Open("usersInfo").Add("user", user["user"]).Add("db", user["db"]).Close();
  const bson::Document reply = mongodb.Run("admin", ask.Add("showPrivileges", true).Finish());
  for (const bson::Element& found : ToArray(Field(reply, "users"))) {
    for (const bson::Element& right : ToArray(Field(ToDocument(found), "inheritedPrivileges"))) {
      for (const bson::Element& action : ToArray(Field(ToDocument(right), "actions"))) {
        const std::string_view name = ToString(action);
        if (name == "bypassWriteBlockingMode" || name == "anyAction") return true;
      }
    }
  }
  return false;
}

void DropUser(Link& target, const std::string& id) {
  const Namespace user = Namespace::Parse(id);
  bson::Builder drop = Command("dropUser", user.collection);
  target.Change(user.database, drop);
}

}  // namespace

UserSteps PlanUsers(Link& source, Link& target, const Scope& scope,
                    const std::set<std::string>& owned) {
  UserSteps steps;
  auto copies = ListUsers(target);
  const auto is_own = [&](const std::string& id) {
    return owned.contains(id) && id != LoginOf(target);
  };
  for (const auto& [id, listed] : ListUsers(source)) {
    if (!Belongs(listed, scope)) continue;
    const auto copy = copies.extract(id);
    if (copy && !is_own(id)) {
      steps.kept.push_back(id);
      continue;
    }
    try {
      bson::Document user = Portable(listed, target.set());
      if (copy && Portable(copy.mapped(), target.set()) == user) continue;
      CheckRoles(target, user);
      if (copy) steps.drop.push_back(id);
      steps.create.push_back(std::move(user));
    } catch (const Error& error) {
      if (client::MayRetry(error)) throw;
      steps.refused.push_back(fmt::format("the user {} cannot be copied: {}", id, error.what()));
    }
  }
  for (const auto& [id, copy] : copies) {
    if (is_own(id)) steps.drop.push_back(id);
  }
  return steps;
}

// Servers take a password's hash only from a collection, as mongorestore gives it.
void MatchUsers(Link& source, Link& target, const Scope& scope, std::set<std::string>& owned,
                const std::function<void()>& save) {
  const UserSteps steps = PlanUsers(source, target, scope, owned);
  if (!steps.refused.empty()) throw Halt("{}. Change it, or use --no-users", steps.refused.front());
  if (!steps.drop.empty()) source.CheckIdentity();
  for (const std::string& id : steps.drop) {
    DropUser(target, id);
    owned.erase(id);
  }
  if (steps.create.empty()) return;
  std::string documents;
  for (const bson::Document& user : steps.create) {
    owned.emplace(ToString(Field(user, "_id")));
    bson::Builder with_id;
    with_id.AddAll(user).Add("userId", bson::Binary{RandomBytes(16), client::kUuidSubtype});
    documents.append(with_id.FinishBytes());
  }
  save();
  const Namespace staging{"admin", OwnCollection("users")};
  target.Drop(staging);
  client::ThrowIfFailed(target.WriteEach("insert", staging, {"documents", documents}));
  target.Change("admin", Command("_mergeAuthzCollections", 1)
                             .Add("tempUsersCollection", staging.Full())
                             .Add("db", ""));
  target.Drop(staging);
}

void DropUsers(Link& target, const std::set<std::string>& ids) {
  for (const auto& [id, user] : ListUsers(target)) {
    if (ids.contains(id) && id != LoginOf(target)) DropUser(target, id);
  }
}

std::vector<std::string> UnblockedUsers(Link& source) {
  std::vector<std::string> ids;
  if (source.set().is_underway) return ids;
  for (const auto& [id, user] : ListUsers(source)) {
    if (id != LoginOf(source) && PassesBlock(source, user)) ids.push_back(id);
  }
  return ids;
}

}  // namespace underway::mirror
