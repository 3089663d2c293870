#include "mirror/users.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>

#include "auth/dumped_user.h"
#include "bson/fields.h"
#include "mirror/login.h"

namespace underway::mirror {
namespace {

using bson::Field;

std::map<std::string, bson::Document> ListUsers(Link& link) {
  bson::Builder find = Command("find", "system.users");
  find.Open("readConcern").Add("level", "majority").Close();
  std::map<std::string, bson::Document> users;
  link.ForEach("admin", find.Finish(), [&](bson::View user) {
    users.emplace(ToString(Field(user, "_id")),
                  link.set().is_underway ? bson::Document(user) : AsUnblocked(user));
  });
  return users;
}

// With one database, its own users and those whose roles are all on it.
bool Belongs(bson::View user, const Scope& scope) {
  const auto on_it = [&](bson::View each) { return ToString(Field(each, "db")) == scope.database; };
  const bson::View roles = ToArray(Field(user, "roles"));
  return scope.database.empty() || on_it(user) ||
         (!roles.empty() && std::ranges::all_of(roles, on_it, bson::ToDocument));
}

void UseMongoDbsNames(auth::User& user) {
  for (auth::Role& role : user.roles) {
    if (role.name == "admin") role.name = role.every_database ? "root" : "dbOwner";
  }
}

// Throws if the other kind of set would give it other rights.
auth::User Parse(bson::View listed, const Set& set) {
  auth::User user = auth::FromDump(listed);
  if (!set.is_underway) auth::RefuseCustomRoles(user);
  return user;
}

// What both kinds of set keep of a user.
bson::Document Portable(const auth::User& user) {
  bson::Builder out;
  for (const bson::Element& field : auth::Dump(user)) {
    if (field.name != "userId" && field.name != auth::kOwnRolesField) out.Add(field);
  }
  return out.Finish();
}

// It is stored, and is the same in both kinds of set.
uint64_t SumOf(auth::User user) {
  UseMongoDbsNames(user);
  return Checksum(Portable(user).bytes());
}

// Nothing for one that no mirror can have written.
std::optional<uint64_t> SumOf(bson::View listed, const Set& set) try {
  return SumOf(Parse(listed, set));
} catch (const Error&) {
  return std::nullopt;
}

// A user that is dropped and made again has another.
uint64_t IdentityOf(bson::View listed) {
  return Checksum(listed["userId"].bytes(), Checksum(listed["_id"].bytes()));
}

// As the target is to have it. It never has more rights there than in the source.
auth::User CopyOf(const std::string& id, bson::View listed, const Set& source, const Set& target,
                  const Control& control, UserSteps& steps) {
  auth::User user = Parse(listed, source);
  if (!Belongs(listed, control.scope)) {
    std::erase_if(user.roles,
                  [&](const auth::Role& role) { return role.database != control.scope.database; });
  }
  if (target.is_underway) return user;
  UseMongoDbsNames(user);
  std::erase_if(user.roles, [&](const auth::Role& role) {
    if (auth::IsInMongoDb(role)) return false;
    // A way back must carry the drops and the passwords, whatever roles there are.
    if (!control.returns)
      Fail(Code::kRoleNotFound, "the target lacks the role {}@{}", role.name, role.database);
    steps.reduced.push_back(fmt::format("{} without {}@{}", id, role.name, role.database));
    return true;
  });
  return user;
}

// Whether the target's user has a role that no mirror could have given it, on data that stays
// there.
bool ServesOtherData(bson::View copy, const Set& source, const Set& target, const Scope& scope) {
  auth::User user = Parse(copy, target);
  UseMongoDbsNames(user);
  const bool is_cut = !scope.database.empty() && user.database != scope.database;
  return std::ranges::any_of(user.roles, [&](const auth::Role& role) {
    return !scope.Covers(role.database) &&
           (is_cut || (!source.is_underway && !auth::IsInMongoDb(role)));
  });
}

// As documents, since no command on users can be in a transaction. See Link::GuardWrites.
void WriteInMongoDb(Link& target, std::string_view verb, std::string_view statements) {
  client::ThrowIfFailed(
      target.WriteEach(verb, {"admin", "system.users"}, {std::string(verb) + "s", statements}));
}

void DropUser(Link& target, const std::string& id) {
  if (!target.set().is_underway) {
    bson::Builder statement = Command("q", Command("_id", id).Finish());
    return WriteInMongoDb(target, "delete", statement.Add("limit", 1).FinishBytes());
  }
  const Namespace user = Namespace::Parse(id);
  bson::Builder drop = Command("dropUser", user.collection);
  target.Change(user.database, drop);
}

void PutInMongoDb(Link& target, const std::vector<bson::Document>& users) {
  std::string statements;
  for (const bson::Document& user : users) {
    bson::Builder update(std::move(statements));
    update.Open("q").Add("_id", user["_id"]).Close();
    update.Open("u").Add("$set", user);
    update.Open("$setOnInsert")
        .Add("userId", bson::Binary{auth::RandomUserId(), client::kUuidSubtype});
    statements = update.Close().Close().Add("upsert", true).FinishBytes();
  }
  WriteInMongoDb(target, "update", statements);
}

// A user that is changed keeps its UUID, and so its logins.
void Put(Link& target, const std::vector<bson::Document>& users) {
  if (!target.set().is_underway) return PutInMongoDb(target, users);
  bson::Builder merge = Command("_mergeAuthzCollections", 1);
  merge.Add("db", "").OpenArray("users");
  for (const bson::Document& user : users) merge.Push(user);
  target.Change("admin", merge.Close());
}

void Record(UserSteps steps, Contents& contents, const std::function<void()>& save) {
  if (contents.users == steps.owned && contents.user_sums == steps.sums) return;
  const auto exchange = [&] {
    std::swap(contents.users, steps.owned);
    std::swap(contents.user_sums, steps.sums);
  };
  exchange();
  absl::Cleanup undo = exchange;
  save();
  std::move(undo).Cancel();
}

}  // namespace

UserSteps PlanUsers(Link& source, Link& target, const Control& control, const Contents& contents) {
  UserSteps steps;
  const auto copies = ListUsers(target);
  const auto originals = ListUsers(source);
  for (const auto& [id, copy] : copies) {
    if (!contents.users.contains(id) || id == LoginOf(target)) continue;
    const std::optional<uint64_t> sum = SumOf(copy, target.set());
    const bool unchanged = sum && (contents.user_sums.empty() ? Belongs(copy, control.scope)
                                                              : contents.user_sums.contains(*sum));
    if ((control.returns && !unchanged) ||
        (sum && ServesOtherData(copy, source.set(), target.set(), control.scope))) {
      steps.changed.push_back(id);
      continue;
    }
    steps.owned.insert(id);
    if (sum) steps.sums.insert(*sum);
    steps.sums.insert(IdentityOf(copy));
    if (!originals.contains(id)) steps.drop.push_back(id);
  }
  steps.kept = steps.changed;
  size_t count = copies.size() - steps.drop.size();
  for (const auto& [id, listed] : originals) {
    const auto copy = copies.find(id);
    if (!steps.owned.contains(id) && !Belongs(listed, control.scope)) continue;
    if (!steps.owned.contains(id) && copy != copies.end()) {
      if (std::ranges::count(steps.changed, id) == 0) steps.kept.push_back(id);
      continue;
    }
    try {
      const auth::User user = CopyOf(id, listed, source.set(), target.set(), control, steps);
      if (steps.owned.insert(id).second) ++count;
      steps.sums.insert(SumOf(user));
      steps.sums.insert(SumOf(Parse(listed, source.set())));  // For the mirror that goes back.
      const bool is_namesake = copy != copies.end() &&
                               contents.user_sums.contains(IdentityOf(copy->second)) &&
                               !contents.user_sums.contains(IdentityOf(listed));
      if (is_namesake) {
        steps.drop.push_back(id);
      } else {
        steps.sums.insert(IdentityOf(listed));
      }
      if (copy == copies.end() || is_namesake || SumOf(copy->second, target.set()) != SumOf(user))
        steps.put.push_back(Portable(user));
    } catch (const Error& error) {
      steps.refused.push_back(fmt::format("the user {} cannot be copied: {}", id, error.what()));
    }
  }
  if (target.set().is_underway && count > auth::kMaxUsers) {
    steps.refused.push_back(
        fmt::format("the target would have {} users, and takes {}", count, auth::kMaxUsers));
  }
  return steps;
}

std::vector<std::string> MatchUsers(Link& source, Link& target, const Control& control,
                                    Contents& contents, const std::function<void()>& save) {
  UserSteps steps = PlanUsers(source, target, control, contents);
  if (!steps.refused.empty()) throw Halt("{}. Change it, or use --no-users", steps.refused.front());
  Record(steps, contents, save);
  for (const std::string& id : steps.drop) DropUser(target, id);
  if (!steps.put.empty()) {
    if (control.guarded() && !target.set().is_underway) {
      for (bson::Document& user : steps.put) user = AsBlocked(target, user);
    }
    Put(target, steps.put);
    Record(PlanUsers(source, target, control, contents), contents, save);  // The new identities.
  }
  return std::move(steps.changed);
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
    if (PassesBlock(source, user)) ids.push_back(id);
  }
  if (!LogsInToMongoDb(source)) return ids;
  const std::set<std::string> everywhere(ids.begin(), ids.end());
  for (const Member& member : Members().Dial(source)) {
    for (const std::string& id : UnblockedUsersOn(source, member)) {
      if (!everywhere.contains(id))
        ids.push_back(fmt::format("{} (until {} catches up)", id, member.host));
    }
  }
  return ids;
}

}  // namespace underway::mirror
