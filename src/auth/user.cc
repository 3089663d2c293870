#include "auth/user.h"

#include <algorithm>

#include "base/audit_log.h"
#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"

namespace underway::auth {
namespace {

using bson::Field;

constexpr int32_t kRecordVersion = 1;

struct KnownRole {
  std::string_view name;
  Level level;
  bool only_on_admin;  // And then it covers every database.
};

constexpr KnownRole kRoles[] = {
    {"read", Level::kRead, false},
    {"readWrite", Level::kWrite, false},
    {"admin", Level::kAdmin, false},
    {"dbOwner", Level::kAdmin, false},
    {"readAnyDatabase", Level::kRead, true},
    {"readWriteAnyDatabase", Level::kWrite, true},
    {"root", Level::kAdmin, true},
    {"readWriteDocuments", Level::kEdit, false},
    {"clusterMonitor", Level::kMonitor, true},
    {"archive", Level::kArchive, true},
    {"backup", Level::kBackup, true},
};

}  // namespace

Role::Role(std::string_view name, std::string_view database) : name(name), database(database) {
  const KnownRole* known = std::ranges::find(kRoles, name, &KnownRole::name);
  const bool on_admin = database == kAdminDatabase;
  if (known == std::end(kRoles) || (known->only_on_admin && !on_admin)) {
    Fail(Code::kRoleNotFound,
         "there is no role {}@{}; use one such as read, readWrite or admin. rolesInfo with "
         "showBuiltinRoles lists them",
         name, database);
  }
  level = known->level;
  every_database = known->only_on_admin || (on_admin && level == Level::kAdmin);
}

std::vector<Role> Role::AllOf(std::string_view database) {
  std::vector<Role> roles;
  for (const KnownRole& known : kRoles) {
    if (!known.only_on_admin || database == kAdminDatabase)
      roles.emplace_back(known.name, database);
  }
  return roles;
}

std::string User::Id(std::string_view database, std::string_view name) {
  return fmt::format("{}.{}", database, name);
}

User User::Decode(bson::View record) {
  if (ToInteger(Field(record, "version")) > kRecordVersion) {
    Fail(Code::kUnsupportedFormat, "the user was made by a newer release");
  }
  const auto binary = [&](const char* name) { return std::string(ToBinary(Field(record, name))); };
  User user{.database = std::string(ToString(Field(record, "db"))),
            .name = std::string(ToString(Field(record, "user"))),
            .uuid = binary("uuid"),
            .credential = {static_cast<int>(ToInteger(Field(record, "iterations"))), binary("salt"),
                           binary("storedKey"), binary("serverKey")}};
  for (const bson::Element& element : ToArray(Field(record, "roles"))) {
    const bson::View role = ToDocument(element);
    user.roles.emplace_back(ToString(Field(role, "role")), ToString(Field(role, "db")));
  }
  user.extras =
      bson::Document(bson::Optional(record, "extras", bson::ToDocument).value_or(bson::View()));
  return user;
}

bson::Document User::Encode() const {
  bson::Builder record;
  record.Add("version", kRecordVersion).Add("db", database).Add("user", name);
  record.Add("uuid", bson::Binary{uuid}).Add("iterations", credential.iterations);
  record.Add("salt", bson::Binary{credential.salt});
  record.Add("storedKey", bson::Binary{credential.stored_key});
  record.Add("serverKey", bson::Binary{credential.server_key});
  record.OpenArray("roles");
  for (const Role& role : roles) {
    record.PushOpen().Add("role", role.name).Add("db", role.database).Close();
  }
  record.Close();
  if (!extras.view().empty()) record.Add("extras", extras.view());
  return record.Finish();
}

Level User::LevelOn(std::string_view target) const {
  Level level = Level::kNone;
  for (const Role& role : roles) {
    if (role.every_database || role.database == target) level = level | role.level;
  }
  return level;
}

void LogFailedLogin(const User* user, std::string_view address) {
  LogAudit("refused", {{"user", user != nullptr ? User::Id(user->database, user->name) : ""},
                       {"address", address}});
}

}  // namespace underway::auth
