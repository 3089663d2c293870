#include "command/audit.h"

#include "base/audit_log.h"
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

// The names of indexes, between commas.
std::string NamesIn(bson::Value value) {
  if (!value.is(bson::Type::kArray)) return NameIn(value);
  std::string names;
  size_t count = 0;
  for (const bson::Element& each : value.AsView()) {
    if (count++ > 0) names += ", ";
    if (count > kMaxNames) return names + "...";
    names +=
        NameIn(each.value.is(bson::Type::kDocument) ? each.value.AsView()["name"] : each.value);
  }
  return names;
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
                   {"to", NameIn(body["to"])},
                   {"action", NameIn(body["action"])},
                   {"indexes", NamesIn(body["indexes"]) + NamesIn(body["index"])},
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
