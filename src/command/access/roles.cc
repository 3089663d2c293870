#include "command/access/roles.h"

#include <algorithm>

namespace underway::command {
namespace {

using auth::Level;
using auth::Role;

constexpr size_t kMaxListedRoles = 1000;

// MongoDB's names for what each level adds.
constexpr std::pair<Level, std::string_view> kActions[] = {
    {Level::kMonitor, "collStats"},
    {Level::kMonitor, "dbStats"},
    {Level::kMonitor, "listCollections"},
    {Level::kRead, "listIndexes"},
    {Level::kRead, "changeStream"},
    {Level::kRead, "dbHash"},
    {Level::kRead, "find"},
    {Level::kRead, "validate"},
    {Level::kEdit, "insert"},
    {Level::kEdit, "remove"},
    {Level::kEdit, "update"},
    {Level::kWrite, "createCollection"},
    {Level::kWrite, "createIndex"},
    {Level::kWrite, "dropCollection"},
    {Level::kWrite, "dropIndex"},
    {Level::kWrite, "renameCollectionSameDB"},
    {Level::kAdmin, "bypassDocumentValidation"},
    {Level::kAdmin, "collMod"},
    {Level::kAdmin, "createUser"},
    {Level::kAdmin, "dropDatabase"},
    {Level::kAdmin, "dropUser"},
    {Level::kAdmin, "grantRole"},
    {Level::kAdmin, "revokeRole"},
    {Level::kAdmin, "viewUser"},
};

// A role that does not exist is left out.
void AddNamed(std::vector<Role>& roles, const bson::Element& which, std::string_view database) {
  std::string_view name;
  if (which.value.is(bson::Type::kString)) {
    name = which.value.AsString();
  } else {
    const Arguments role("rolesInfo", ToDocument(which), {"role", "db"});
    name = ToString(role["role"]);
    database = ToString(role["db"]);
    CheckDatabaseName(database);
  }
  std::ranges::copy_if(Role::AllOf(database), std::back_inserter(roles),
                       [&](const Role& role) { return role.name == name; });
}

std::vector<Role> AskedRoles(const Call& call) {
  const bson::Element which = call.request().body.front();
  const std::string_view database = call.request().database;
  std::vector<Role> roles;
  if (which.value.is(bson::Type::kArray)) {
    size_t count = 0;
    for (const bson::Element& each : which.value.AsView()) {
      if (++count > kMaxListedRoles) {
        Fail(Code::kBadValue, "rolesInfo takes at most {} roles", kMaxListedRoles);
      }
      AddNamed(roles, each, database);
    }
  } else if (which.value.is(bson::Type::kString) || which.value.is(bson::Type::kDocument)) {
    AddNamed(roles, which, database);
  } else if (ToBool(which) && call.arguments().Flag("showBuiltinRoles")) {
    roles = Role::AllOf(database);
  }
  return roles;
}

}  // namespace

void AddRoles(bson::Builder& out, std::string_view field, const std::vector<Role>& roles) {
  out.OpenArray(field);
  for (const Role& role : roles)
    out.PushOpen().Add("role", role.name).Add("db", role.database).Close();
  out.Close();
}

void AddPrivileges(bson::Builder& out, std::string_view field, const std::vector<Role>& roles) {
  out.OpenArray(field);
  for (const Role& role : roles) {
    out.PushOpen().Open("resource").Add("db", role.every_database ? "" : role.database);
    out.Add("collection", "").Close().OpenArray("actions");
    for (const auto& [level, action] : kActions) {
      if (Includes(role.level, level)) out.Push(action);
    }
    out.Close().Close();
  }
  out.Close();
}

void RolesInfo(Call& call) {
  const std::vector<Role> roles = AskedRoles(call);
  bson::Builder& reply = call.reply().OpenArray("roles");
  for (const Role& role : roles) {
    reply.PushOpen().Add("role", role.name).Add("db", role.database).Add("isBuiltin", true);
    AddRoles(reply, "roles", {});
    AddRoles(reply, "inheritedRoles", {});
    if (call.arguments().Flag("showPrivileges")) {
      AddPrivileges(reply, "privileges", {role});
      AddPrivileges(reply, "inheritedPrivileges", {role});
    }
    reply.Close();
  }
  reply.Close();
}

}  // namespace underway::command
