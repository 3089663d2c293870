#include "command/access/audit.h"

#include "base/audit_log.h"
#include "bson/fields.h"
#include "command/client.h"
#include "command/table.h"

namespace underway::command {
namespace {

constexpr size_t kMaxNameBytes = 256;
constexpr size_t kMaxNames = 256;

bool IsAudited(const Request& request) {
  const Command* command = request.command;
  if (command == nullptr || (command->traits & kRoutine) != 0) return false;
  return command->kind == Kind::kChange || (command->traits & kAudited) != 0;
}

// Empty unless it is a string.
std::string NameIn(bson::Value value) {
  if (!value.is(bson::Type::kString)) return "";
  return std::string(value.AsString().size() > kMaxNameBytes ? "(too long)" : value.AsString());
}

// Of a name, a key, or a document that holds either.
std::string IndexIn(bson::Value value) {
  if (!value.is(bson::Type::kDocument)) return NameIn(value);
  bson::View key = value.AsView();
  if (key["name"].is(bson::Type::kString)) return NameIn(key["name"]);
  for (const bson::Value inner : {key["key"], key["keyPattern"]}) {
    if (inner.is(bson::Type::kDocument)) key = inner.AsView();
  }
  if (key.bytes().size() > kMaxNameBytes) return "(too long)";
  std::string fields;
  for (const bson::Element& field : key)
    fields.append(fields.empty() ? "on " : " and ") += field.name;
  return fields;
}

// The names of indexes, between commas.
std::string NamesIn(bson::Value value) {
  if (!value.is(bson::Type::kArray)) return IndexIn(value);
  std::string names;
  size_t count = 0;
  for (const bson::Element& each : value.AsView()) {
    if (count++ > 0) names += ", ";
    if (count > kMaxNames) return names + "...";
    names += IndexIn(each.value);
  }
  return names;
}

// Where a rename, an $out or a $merge writes.
std::string DestinationIn(bson::View body) {
  bson::Value to = body["to"];
  if (const bson::Value stages = body["pipeline"];
      body.front().name == "aggregate" && stages.is(bson::Type::kArray)) {
    for (const bson::Element& each : stages.AsView()) {
      if (!each.value.is(bson::Type::kDocument)) continue;
      const bson::Element stage = each.value.AsView().front();
      if (stage.name == "$out" || stage.name == "$merge") to = stage.value;
    }
  }
  if (to.is(bson::Type::kDocument) && !to.AsView()["into"].missing()) to = to.AsView()["into"];
  if (!to.is(bson::Type::kDocument)) return NameIn(to);
  const std::string database = NameIn(to.AsView()["db"]);
  return database + (database.empty() ? "" : ".") + NameIn(to.AsView()["coll"]);
}

// Of the job or the operation.
std::string NumberIn(bson::View body) {
  const std::optional<int64_t> number =
      bson::ExactInteger(body.front().name == "killOp" ? body["op"] : body["controlJob"]);
  return number ? std::to_string(*number) : "";
}

// The hosts of a new configuration, between commas.
std::string MembersIn(bson::View body) {
  const bson::Value config = body["replSetReconfig"];
  if (!config.is(bson::Type::kDocument) || !config.AsView()["members"].is(bson::Type::kArray))
    return "";
  bson::Builder hosts;
  for (const bson::Element& each : config.AsView()["members"].AsView()) {
    if (each.value.is(bson::Type::kDocument)) hosts.Push(NameIn(each.value.AsView()["host"]));
  }
  return NamesIn(hosts.Finish().view().AsArray());
}

std::string IdOf(const auth::User* user) {
  return user != nullptr ? auth::User::Id(user->database, user->name) : "";
}

void LogCommand(const Call& call, std::string_view event, const std::optional<Error>& error) {
  const Request& request = call.request();
  const bson::View body = request.body;
  LogAudit(event, {{"user", IdOf(call.user())},
                   {"address", call.client().connection().peer().address},
                   {"command", request.command->name},
                   {"db", request.database},
                   {"target", NameIn(body.front().value)},
                   {"to", DestinationIn(body)},
                   {"action", NameIn(body["action"])},
                   {"indexes", NamesIn(body["indexes"]) + NamesIn(body["index"])},
                   {"id", NumberIn(body)},
                   {"members", MembersIn(body)},
                   {"force", IsTruthy(body["force"]) ? "true" : ""},
                   {"error", error ? CodeName(error->code()) : ""}});
}

}  // namespace

void AuditLogin(const Call& call, const auth::User& user) {
  LogAudit("login",
           {{"user", IdOf(&user)}, {"address", call.client().connection().peer().address}});
}

void AuditRoles(const Call& call, const auth::User& user) {
  std::string roles;
  for (const auth::Role& role : user.roles) {
    roles += fmt::format("{}{}@{}", roles.empty() ? "" : ", ", role.name, role.database);
  }
  LogAudit("roles", {{"user", IdOf(call.user())},
                     {"address", call.client().connection().peer().address},
                     {"target", IdOf(&user)},
                     {"roles", roles}});
}

void AuditDrop(const Call& call, const auth::User& user) {
  LogAudit("drop", {{"user", IdOf(call.user())},
                    {"address", call.client().connection().peer().address},
                    {"target", IdOf(&user)}});
}

void AuditRequest(const Call& call) {
  if (IsAudited(call.request())) LogCommand(call, "asked", std::nullopt);
}

void AuditOutcome(const Call& call, const std::optional<Error>& error) {
  if (error && error->code() == Code::kUnauthorized && call.request().command != nullptr) {
    return LogCommand(call, "denied", std::nullopt);
  }
  if (IsAudited(call.request())) LogCommand(call, error ? "failed" : "done", error);
}

}  // namespace underway::command
