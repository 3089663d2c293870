#include "auth/dumped_user.h"

#include <algorithm>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"

namespace underway::auth {

namespace {

using bson::Field;

constexpr size_t kIdBytes = 16;
constexpr size_t kMaxExtrasBytes = 4 << 10;  // Every member holds all users in memory.

// MongoDB's built-in roles that Underway lacks.
constexpr std::string_view kInactiveRoles[] = {"dbAdmin", "userAdmin", "enableSharding"};
constexpr std::string_view kInactiveRolesOfAdmin[] = {
    "clusterAdmin",          "clusterManager",
    "hostManager",           "restore",
    "dbAdminAnyDatabase",    "userAdminAnyDatabase",
    "directShardOperations", "searchCoordinator",
    "__queryableBackup",     "__system"};

bool IsInactive(bson::View role) {
  const std::string_view name = ToString(Field(role, "role"));
  return std::ranges::count(kInactiveRoles, name) != 0 ||
         (ToString(Field(role, "db")) == kAdminDatabase &&
          std::ranges::count(kInactiveRolesOfAdmin, name) != 0);
}

bson::View ArrayOf(bson::View dumped, std::string_view name) {
  return bson::Optional(dumped, name, bson::ToArray).value_or(bson::View());
}

bson::View CustomDataOf(bson::View dumped) {
  return bson::Optional(dumped, "customData", bson::ToDocument).value_or(bson::View());
}

std::string AsVersion4(std::string id) {
  id[6] = static_cast<char>((id[6] & 0x0f) | 0x40);
  id[8] = static_cast<char>((id[8] & 0x3f) | 0x80);
  return id;
}

}  // namespace

std::string RandomUserId() { return AsVersion4(RandomBytes(kIdBytes)); }

bool IsOfMongoDb(bson::View dumped) {
  const bson::Value credentials = dumped["credentials"];
  return credentials.is(bson::Type::kDocument) && !credentials.AsView()["SCRAM-SHA-1"].missing();
}

bool IsMarkedAsOwn(bson::View dumped, const Role& role) {
  return std::ranges::any_of(ArrayOf(dumped, kOwnRolesField), [&](const bson::Element& element) {
    const bson::View marked = ToDocument(element);
    return ToString(Field(marked, "role")) == role.name &&
           ToString(Field(marked, "db")) == role.database;
  });
}

bool LooksLikeEarlierRelease(bson::View dumped) {
  const std::string id(bson::Optional(dumped, "userId", bson::ToBinary).value_or(""));
  return dumped[kOwnRolesField].missing() && id.size() == kIdBytes && id != AsVersion4(id);
}

bool IsInMongoDb(const Role& role) {
  return role.name != "admin" && role.name != "archive" && role.name != "readWriteDocuments";
}

void RefuseCustomRoles(const User& of_mongodb) {
  for (const Role& role : of_mongodb.roles) {
    if (IsInMongoDb(role)) continue;
    Fail(Code::kRoleNotFound, "{}@{} is a custom role, and Underway's role of that name is another",
         role.name, role.database);
  }
}

bson::Document Dump(const User& user) {
  constexpr uint8_t kUuid = 4;
  const Credential& credential = user.credential;
  bson::Builder out;
  out.Add("_id", User::Id(user.database, user.name)).Add("userId", bson::Binary{user.uuid, kUuid});
  out.Add("user", user.name).Add("db", user.database).Open("credentials").Open(kMechanism);
  out.Add("iterationCount", credential.iterations).Add("salt", Base64(credential.salt));
  out.Add("storedKey", Base64(credential.stored_key));
  out.Add("serverKey", Base64(credential.server_key)).Close().Close().OpenArray("roles");
  for (const Role& role : user.roles) {
    out.PushOpen().Add("role", role.name).Add("db", role.database).Close();
  }
  out.Close();
  // The id of an earlier release would pass for a proof of that, even after a move to MongoDB.
  const bool has_own_roles = !std::ranges::all_of(user.roles, IsInMongoDb);
  if (has_own_roles || (user.uuid.size() == kIdBytes && user.uuid != AsVersion4(user.uuid))) {
    out.OpenArray(kOwnRolesField);
    for (const Role& role : user.roles) {
      if (!IsInMongoDb(role))
        out.PushOpen().Add("role", role.name).Add("db", role.database).Close();
    }
    out.Close();
  }
  // Inactive roles stay apart from the others, or a copy in MongoDB would have more rights.
  for (const bson::Element& field : user.extras.view()) out.Add(field);
  return out.Finish();
}

User FromDump(bson::View dumped) {
  if (!CustomDataOf(dumped).empty()) Fail(Code::kNotImplemented, "it has customData");
  if (!ArrayOf(dumped, "authenticationRestrictions").empty()) {
    Fail(Code::kNotImplemented, "authenticationRestrictions are not supported");
  }
  const auto secrets =
      bson::Optional(ToDocument(Field(dumped, "credentials")), kMechanism, bson::ToDocument);
  if (!secrets) Fail(Code::kNotImplemented, "it has no password for {}", kMechanism);
  const auto text = [&](std::string_view name) { return ToString(Field(*secrets, name)); };
  User user{.database = std::string(ToString(Field(dumped, "db"))),
            .name = std::string(ToString(Field(dumped, "user"))),
            .credential = Credential::Parse(ToInteger(Field(*secrets, "iterationCount")),
                                            text("salt"), text("storedKey"), text("serverKey"))};
  for (const bson::Element& element : ToArray(Field(dumped, "roles"))) {
    const bson::View role = ToDocument(element);
    user.roles.emplace_back(ToString(Field(role, "role")), ToString(Field(role, "db")));
  }
  if (IsOfMongoDb(dumped)) RefuseCustomRoles(user);
  return user;
}

User FromDumpWithExtras(bson::View dumped) {
  bson::Builder rest, inactive, extras;
  for (const bson::Element& field : dumped) {
    if (field.name != "roles" && field.name != "customData") rest.Add(field);
  }
  rest.OpenArray("roles");
  for (const bson::Element& role : ToArray(Field(dumped, "roles"))) {
    (IsInactive(ToDocument(role)) ? inactive : rest).Push(role.value);
  }
  for (const bson::Element& role : ArrayOf(dumped, kInactiveRolesField)) inactive.Push(role.value);
  User user = FromDump(rest.Close().Finish());
  const bson::Document roles = inactive.Finish();
  if (!roles.view().empty()) extras.Add(kInactiveRolesField, roles.view().AsArray());
  if (!CustomDataOf(dumped).empty()) extras.Add("customData", CustomDataOf(dumped));
  user.extras = extras.Finish();
  if (user.extras.bytes().size() > kMaxExtrasBytes) {
    Fail(Code::kBadValue, "its customData and inactive roles take over {} KiB",
         kMaxExtrasBytes >> 10);
  }
  return user;
}

}  // namespace underway::auth
