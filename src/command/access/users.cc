#include "command/access/users.h"

#include <algorithm>
#include <map>

#include "auth/dumped_user.h"
#include "base/coding.h"
#include "base/logging.h"
#include "bson/json.h"
#include "command/access/audit.h"
#include "command/access/key_proof.h"
#include "command/access/roles.h"
#include "command/access/trusted_collections.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "member/member.h"
#include "store/snapshot.h"
#include "tls/relays.h"

namespace underway::command {
namespace {

using auth::kMaxUsers;
using auth::Level;
using auth::Role;
using auth::User;

constexpr std::chrono::seconds kFollowersPatience{5};
constexpr std::chrono::milliseconds kFollowersSlice{100};
constexpr int64_t kMaxDumpedBytes = 16 << 20;
constexpr size_t kMaxRoles = 256;
constexpr size_t kMaxNameBytes = 256;
// By staging users under this name, an operator says that a dump's roles are Underway's.
constexpr std::string_view kStagedFromUnderway = "tempusers_of_underway";
constexpr std::string_view kRestoreWithoutUsers =
    "mongorestore now ends before it builds any index: run it again with --drop and without the "
    "users, as by --nsExclude='admin.system.*'";

bool IsRoot(const User& user) { return user.LevelOn(auth::kAdminDatabase) == Level::kAdmin; }

void AddRole(std::vector<Role>& roles, Role role) {
  if (std::ranges::count(roles, role) == 0) roles.push_back(std::move(role));
  if (roles.size() > kMaxRoles) Fail(Code::kBadValue, "a user has at most {} roles", kMaxRoles);
}

std::vector<Role> ParseRoles(const Call& call) {
  std::vector<Role> roles;
  for (const bson::Element& element : ToArray(call.arguments()["roles"])) {
    if (element.value.is(bson::Type::kString)) {
      AddRole(roles, {element.value.AsString(), call.request().database});
      continue;
    }
    const Arguments role("roles", ToDocument(element), {"role", "db"});
    CheckDatabaseName(ToString(role["db"]));
    AddRole(roles, {ToString(role["role"]), ToString(role["db"])});
  }
  return roles;
}

auth::Credential ParsePassword(const Arguments& arguments) {
  if (!arguments.Flag("digestPassword", true)) Unsupported("digestPassword: false");
  for (const bson::Element& mechanism : arguments.Array("mechanisms")) {
    if (ToString(mechanism) != auth::kMechanism) Unsupported(ToString(mechanism));
  }
  return auth::Credential::FromPassword(ToString(arguments["pwd"]));
}

// Whoever controls a user holds its roles, so the caller must administer all that they reach.
void RequireControl(const Call& call, const User& user) {
  call.Require(Level::kAdmin, user.database);
  for (const Role& role : user.roles) call.Require(Level::kAdmin, role.database);
}

User NamedUser(Call& call) {
  const std::string_view name = ToString(call.request().body.front());
  std::optional<User> user = FindUser(call, call.request().database, name);
  if (!user) Fail(Code::kUserNotFound, "there is no user {}@{}", name, call.request().database);
  return std::move(*user);
}

// Followers judge requests by their own copies of the users. One that does not apply the change in
// this time is no longer advertised to drivers.
void AwaitFollowers(Call& call, Deadline give_up) {
  const auto serves = [](const replica::MemberStatus& member) {
    return member.reachable && member.state == replica::State::kSecondary;
  };
  replica::Replica& replica = call.member().replica();
  const auto next = [give_up](Call& call, const std::optional<Error>& error) {
    const bool again = error && error->code() == Code::kExceededTimeLimit && Clock::now() < give_up;
    again ? AwaitFollowers(call, give_up) : AwaitWriteConcern(call);
  };
  replica.AwaitAppliedBy(1 + std::ranges::count_if(replica.status().members, serves),
                         call.position(), Clock::now() + kFollowersSlice,
                         call.Await<std::optional<Error>>(next));
}

bson::Document RecordOf(const Call& call, const User& user) {
  AuditRoles(call, user);
  return user.Encode();
}

void ChangeUsers(Call& call, catalog::Change change) {
  ChangeCatalog(call, std::move(change), [](Call& call, const catalog::Applied& /*applied*/) {
    call.set_may_have_effect(true);
    AwaitFollowers(call, Clock::now() + kFollowersPatience);
  });
}

// A missing `after` drops the user.
catalog::SetUser Replacement(Call& call, const User& before, const std::optional<User>& after) {
  RequireControl(call, before);
  if (after) RequireControl(call, *after);
  if (before.uuid == call.owner() && IsRoot(before) && !(after && IsRoot(*after))) {
    Fail(Code::kIllegalOperation, "only another administrator can drop or demote this one");
  }
  catalog::SetUser change{.id = User::Id(before.database, before.name),
                          .expected = before.Encode()};
  if (after) change.record = RecordOf(call, *after);
  if (!after) AuditDrop(call, before);
  return change;
}

void Replace(Call& call, const User& before, const std::optional<User>& after) {
  ChangeUsers(call, Replacement(call, before, after));
}

void CheckUserName(std::string_view name) {
  if (!IsName(name) || name.size() > kMaxNameBytes) {
    Fail(Code::kBadValue, "a user's name is text of 1 to {} bytes", kMaxNameBytes);
  }
}

void CheckUserCount(size_t count) {
  if (count > kMaxUsers) Fail(Code::kIllegalOperation, "a set has at most {} users", kMaxUsers);
}

void AddUser(Call& call, bool first) {
  User user{.database = std::string(call.request().database),
            .name = std::string(ToString(call.request().body.front())),
            .uuid = auth::RandomUserId(),
            .roles = ParseRoles(call)};
  const size_t users = call.snapshot()->catalog().users.size();
  if (!first) RequireControl(call, user);
  if (first && !IsRoot(user)) {
    Fail(Code::kUnauthorized, "the first user must have the role admin on the database admin");
  }
  CheckUserName(user.name);
  CheckUserCount(users + 1);
  user.credential = ParsePassword(call.arguments());
  const std::string id = User::Id(user.database, user.name);
  ChangeUsers(call,
              catalog::SetUser{.id = id, .record = RecordOf(call, user), .only_if_first = first});
}

[[noreturn]] void AskForKey() {
  Fail(Code::kUnauthorized,
       "the first user needs the members' key: use `underway user create` with --key-file");
}

// The member's own account can read the key, but a proxy under it speaks for others.
void AddFirstUser(Call& call) {
  if (call.arguments().Has("keyProof")) {
    RequireKeyProof(call);
    return AddUser(call, /*first=*/true);
  }
  const std::optional<ino_t> socket = call.client().connection().SocketOfOwnAccount();
  if (!socket) AskForKey();
  std::set<std::string> ports;
  for (const replica::MemberStatus& member : call.member().replica().status().members) {
    ports.insert(member.id.substr(member.id.rfind(':') + 1));
  }
  const auto next = call.Await<bool>([](Call& call, bool may_relay) {
    if (may_relay) AskForKey();
    AddUser(call, /*first=*/true);
  });
  call.service().parse_pool().Post([=] { next(tls::MayRelay(*socket, ports)); });
}

void CreateUser(Call& call) {
  const bool first =
      call.service().options().require_login && call.snapshot()->catalog().users.empty();
  first ? AddFirstUser(call) : AddUser(call, /*first=*/false);
}

void UpdateUser(Call& call) {
  const Arguments& arguments = call.arguments();
  if (!arguments.Has("pwd") && !arguments.Has("roles")) {
    Fail(Code::kBadValue, "updateUser needs pwd or roles");
  }
  const User before = NamedUser(call);
  User after = before;
  if (arguments.Has("roles")) after.roles = ParseRoles(call);
  if (arguments.Has("pwd")) after.credential = ParsePassword(arguments);
  Replace(call, before, after);
}

void GrantRoles(Call& call) {
  const User before = NamedUser(call);
  User after = before;
  for (Role& role : ParseRoles(call)) AddRole(after.roles, std::move(role));
  Replace(call, before, after);
}

void RevokeRoles(Call& call) {
  const User before = NamedUser(call);
  User after = before;
  for (const Role& role : ParseRoles(call)) {
    std::erase_if(after.roles, [&](const Role& held) {  // Under any of its names.
      return held.database == role.database && held.level == role.level &&
             held.every_database == role.every_database;
    });
  }
  Replace(call, before, after);
}

void DropUser(Call& call) { Replace(call, NamedUser(call), std::nullopt); }

// A dump does not say who made it. This is what its restore shows.
struct Origin {
  std::string database;      // Empty for all.
  bool lists_roles = false;  // The custom roles of that database are staged too.
  bool vouched_for = false;  // See kStagedFromUnderway.
  bool is_mongodbs = false;  // One of its users proves that.
};

// MongoDB keeps the ids and marks of users that came from Underway, so neither is a proof. An id
// alone counts only in a dump of everything, where MongoDB's custom roles would be listed.
bool IsOwnRole(bson::View dumped, const Role& role, const Origin& origin) {
  if (origin.vouched_for) return true;
  return !origin.is_mongodbs &&
         (auth::IsMarkedAsOwn(dumped, role) ||
          (origin.database.empty() && auth::LooksLikeEarlierRelease(dumped)));
}

void RefuseUnlistedRoles(bson::View dumped, const User& user, const Origin& origin) {
  for (const Role& role : user.roles) {
    const bool listed =
        origin.lists_roles && (origin.database.empty() || role.database == origin.database);
    if (listed || auth::IsInMongoDb(role) || IsOwnRole(dumped, role, origin)) continue;
    Fail(Code::kRoleNotFound,
         "{}@{} may be a custom role of MongoDB, and Underway's role of that name is another. If "
         "this is a dump of Underway, restore it with --tempUsersColl={}",
         role.name, role.database, kStagedFromUnderway);
  }
}

User CheckedFromDump(bson::View dumped, const Origin& origin) try {
  User user = auth::FromDumpWithExtras(dumped);
  RefuseUnlistedRoles(dumped, user, origin);
  CheckDatabaseName(user.database);
  CheckUserName(user.name);
  for (Role& role : std::exchange(user.roles, {})) {
    CheckDatabaseName(role.database);
    AddRole(user.roles, std::move(role));
  }
  return user;
} catch (const Error& error) {
  Fail(error.code(), "no user was restored, because of the user {}: {}",
       bson::ToJson(dumped["_id"]), error.what());
}

// Visits what the collection holds for `database`, or for all if that is empty.
void ForEachDumped(const store::CollectionView* collection, std::string_view database,
                   const std::function<void(bson::View)>& visit) {
  if (collection == nullptr) return;
  if (collection->bytes() > kMaxDumpedBytes) {
    Fail(Code::kBadValue, "a dump's users may take {} MiB", kMaxDumpedBytes >> 20);
  }
  for (store::Cursor cursor = collection->ScanDocuments(); cursor.Valid(); cursor.Next()) {
    const bson::View dumped = cursor.document();
    if (database.empty() || ToString(bson::Field(dumped, "db")) == database) visit(dumped);
  }
}

struct DumpedUsers {
  std::map<std::string, User> by_id;
  std::optional<Error> error;
};

DumpedUsers ReadDumped(const store::CollectionView* users, const store::CollectionView* roles,
                       bson::View given, Origin origin) try {
  ForEachDumped(roles, origin.database, [](bson::View role) {
    Unsupported(fmt::format("restoring the custom role {}", bson::ToJson(role["_id"])));
  });
  DumpedUsers dumped;
  const auto add = [&](bson::View document) {
    const User user = CheckedFromDump(document, origin);
    if (!user.extras[auth::kInactiveRolesField].missing()) {
      LogWarning("the dumped user {} has roles that grant nothing here: usersInfo lists them",
                 User::Id(user.database, user.name));
    }
    dumped.by_id[User::Id(user.database, user.name)] = user;
    CheckUserCount(dumped.by_id.size());
  };
  ForEachDumped(users, "", [&](bson::View user) { origin.is_mongodbs |= auth::IsOfMongoDb(user); });
  ForEachDumped(users, origin.database, add);
  origin.lists_roles = true;  // A mirror has judged those that it gives.
  for (const bson::Element& user : given) add(ToDocument(user));
  return dumped;
} catch (const Error& error) {
  return {.error = error};
}

// That none are staged does not show that the dump has none.
void RequireEmptyDump(Call& call) {
  if (call.service().users().staged().NoneSinceListing(call.member().replica().WritableTerm(),
                                                       call.client().connection().peer().number)) {
    return;
  }
  Fail(Code::kConflictingOperationInProgress,
       "no user was dropped: none is staged, but another restore may have dropped this one's. "
       "Repeat "
       "it, and restore users one dump at a time");
}

void CheckNoneLost(Call& call, const DumpedUsers& dumped, std::string_view database) {
  for (const std::string& id : call.service().users().staged().Take(database)) {
    if (dumped.error || dumped.by_id.contains(id)) continue;
    Fail(Code::kConflictingOperationInProgress,
         "no user was restored, because another restore has dropped the staged user {}. Repeat "
         "this one, and restore users one dump at a time",
         id);
  }
}

// All are checked before any is changed. With `drop` they replace those that exist, though the
// caller is never dropped.
void MergeUsers(Call& call, DumpedUsers dumped) {
  const std::string_view database = ToString(call.arguments()["db"]);
  if (call.arguments().Has("tempUsersCollection")) CheckNoneLost(call, dumped, database);
  if (dumped.error && call.arguments().Has("users")) throw Error(*dumped.error);
  if (dumped.error)
    Fail(dumped.error->code(), "{}. {}", dumped.error->what(), kRestoreWithoutUsers);
  const bool has_none = dumped.by_id.empty();
  const bool only_roles =
      has_none &&
      call.arguments().Optional("tempUsersCollection", bson::ToString).value_or("").empty();
  const bool drop = call.arguments().Flag("drop") && !only_roles;
  std::vector<catalog::SetUser> changes;
  std::string caller;
  size_t kept = 0;
  for (const auto& [id, record] : call.snapshot()->catalog().users) {
    const User before = User::Decode(record);
    if (before.uuid == call.owner()) caller = id;
    std::optional<User> after;
    if (auto found = dumped.by_id.extract(id)) {
      after = std::move(found.mapped());
      after->uuid = before.uuid;
    }
    const bool replaced =
        after ? drop || call.arguments().Has("users")
              : drop && (database.empty() || before.database == database) && id != caller;
    if (replaced) changes.push_back(Replacement(call, before, after));
    if (!replaced || after) ++kept;
  }
  CheckUserCount(kept + dumped.by_id.size());
  for (auto& [id, user] : dumped.by_id) {
    user.uuid = auth::RandomUserId();
    changes.push_back({.id = id, .record = RecordOf(call, user)});
  }
  if (changes.empty()) return;
  if (has_none) RequireEmptyDump(call);
  ChangeUsers(call, catalog::SetUsers{std::move(changes)});
}

// mongorestore puts a dump's users and roles into two collections, and then sends this. A mirror
// gives `users` instead, which are added or changed in place.
void RestoreUsers(Call& call) {
  const auto name_in = [&](std::string_view field) {
    return call.arguments().Optional(field, bson::ToString).value_or("");
  };
  const auto named = [&](std::string_view field) {
    const std::string_view ns = name_in(field);
    if (!ns.empty() && !IsTrusted(ns)) {
      Fail(Code::kInvalidNamespace,
           "lesser roles can write to {}: use a name in admin that begins with tempusers or "
           "temproles",
           ns);
    }
    return call.snapshot()->Find(ns);
  };
  const Origin origin{
      .database = std::string(ToString(call.arguments()["db"])),
      .lists_roles = !name_in("tempRolesCollection").empty(),
      .vouched_for =
          name_in("tempUsersCollection").starts_with(fmt::format("admin.{}", kStagedFromUnderway))};
  const auto read = [snapshot = call.snapshot(), users = named("tempUsersCollection"),
                     roles = named("tempRolesCollection"),
                     given = bson::Document(call.arguments().Array("users")),
                     origin] { return ReadDumped(users, roles, given, origin); };
  call.service().parse_pool().Post(
      [read, next = call.Await<DumpedUsers>(MergeUsers)] { next(read()); });
}

// Whether usersInfo's first field asks for `user`.
bool Selects(const bson::Element& which, std::string_view database, const User& user) {
  switch (which.value.type()) {
    case bson::Type::kString:
      return user.database == database && user.name == which.value.AsString();
    case bson::Type::kArray:
      return std::ranges::any_of(which.value.AsView(), [&](const bson::Element& element) {
        return Selects(element, database, user);
      });
    case bson::Type::kDocument: {
      const Arguments fields("usersInfo", which.value.AsView(), {"user", "db", "forAllDBs"});
      return fields.Flag("forAllDBs") ||
             (user.database == ToString(fields["db"]) && user.name == ToString(fields["user"]));
    }
    default:
      return ToBool(which) && user.database == database;
  }
}

// A user sees itself, and the users of the databases that it administers.
void UsersInfo(Call& call) {
  if (call.arguments().Flag("showCredentials")) Unsupported("showCredentials");
  if (call.op().is_inline()) return call.RunIn(call.service().status_pool(), UsersInfo);
  bson::Builder& reply = call.reply().OpenArray("users");
  for (const auto& [id, record] : call.snapshot()->catalog().users) {
    call.op().Check();
    const User user = User::Decode(record);
    if (user.uuid != call.owner() && !call.Allows(Level::kAdmin, user.database)) continue;
    if (!Selects(call.request().body.front(), call.request().database, user)) continue;
    reply.PushOpen().Add("_id", id).Add("userId", bson::Binary{user.uuid, kUuidSubtype});
    AddRoles(reply.Add("user", user.name).Add("db", user.database), "roles", user.roles);
    for (const bson::Element& field : user.extras.view()) reply.Add(field);
    if (call.arguments().Flag("showPrivileges")) {
      AddRoles(reply, "inheritedRoles", user.roles);
      AddPrivileges(reply, "inheritedPrivileges", user.roles);
    }
    reply.OpenArray("mechanisms").Push(auth::kMechanism).Close().Close();
  }
  reply.Close();
}

// One with no name and no role if there is none.
User UserIn(const catalog::Catalog& catalog, const std::string& id) {
  const auto found = catalog.users.find(id);
  return found != catalog.users.end() ? User::Decode(found->second) : User();
}

}  // namespace

std::optional<User> FindUser(Call& call, std::string_view database, std::string_view name) {
  const auto record = call.service().users().Find(User::Id(database, name));
  return record ? std::optional(User::Decode(*record)) : std::nullopt;
}

Error StaleUsersError() {
  return {Code::kNotPrimaryOrSecondary,
          "this member is out of touch with a leader, so its users may be out of date. To read its "
          "data, log in as __system on the database local, with the members' key as the password"};
}

write::Precondition CallerKeepsRights(const Call& call) {
  if (call.user() == nullptr || !call.service().options().require_login) return nullptr;
  return [caller = *call.user()](const catalog::Catalog& catalog) {
    const User now = UserIn(catalog, User::Id(caller.database, caller.name));
    const auto kept = [&](const Role& role) { return std::ranges::count(now.roles, role) != 0; };
    if (now.uuid != caller.uuid || !std::ranges::all_of(caller.roles, kept)) {
      Fail(Code::kUnauthorized, "{} was dropped or lost a role while this command waited",
           caller.name);
    }
  };
}

std::shared_ptr<const write::Caller> CallerOf(const Call& call) {
  if (call.user() == nullptr || call.required().empty()) return nullptr;
  const std::string id = User::Id(call.user()->database, call.user()->name);
  auto authorize = [id, user = call.shared_user(),
                    rights = call.required()](const catalog::Catalog& catalog) {
    const User now = UserIn(catalog, id);
    const auto kept = [&](const auto& right) {
      return Includes(now.LevelOn(right.second), right.first);
    };
    if (now.uuid != user->uuid || !std::ranges::all_of(rights, kept)) {
      Fail(Code::kUnauthorized, "the user was dropped or lost a right while this write waited");
    }
  };
  const auto exists = [](const catalog::Catalog& catalog, std::string_view uuid) {
    for (const auto& [name, record] : catalog.users) {
      if (User::Decode(record).uuid == uuid) return true;
    }
    return false;
  };
  return std::make_shared<const write::Caller>(write::Caller::NameOf(id), call.authorized_at(),
                                               std::move(authorize), exists);
}

std::vector<Command> UserCommands() {
  const std::vector<std::string_view> fields = {"pwd", "roles", "mechanisms", "digestPassword"};
  std::vector<std::string_view> create_fields = fields;
  create_fields.emplace_back("keyProof");
  return {
      {"createUser", CreateUser, Kind::kChange, Need::kNothing, create_fields, "", kSecret},
      {"updateUser", UpdateUser, Kind::kChange, Need::kAdmin, fields, "", kSecret},
      {"grantRolesToUser", GrantRoles, Kind::kChange, Need::kAdmin, {"roles"}},
      {"revokeRolesFromUser", RevokeRoles, Kind::kChange, Need::kAdmin, {"roles"}},
      {"dropUser", DropUser, Kind::kChange, Need::kAdmin},
      {"_mergeAuthzCollections",
       RestoreUsers,
       Kind::kChange,
       Need::kAdmin,
       {"tempUsersCollection", "tempRolesCollection", "users", "db", "drop"},
       "",
       kOnAdmin},
      {"rolesInfo", RolesInfo, Kind::kLocal, Need::kLogin, {"showPrivileges", "showBuiltinRoles"}},
      {"usersInfo", UsersInfo, Kind::kRead, Need::kLogin, {"showCredentials", "showPrivileges"}},
  };
}

}  // namespace underway::command
