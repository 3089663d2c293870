#include "command/handlers/system_collections.h"

#include "auth/dumped_user.h"
#include "command/cursors/batches.h"
#include "command/handlers/reads.h"
#include "command/handlers/sources.h"
#include "store/snapshot.h"

namespace underway::command {

using Documents = std::vector<bson::Document>;

std::optional<Documents> SystemDocuments(Call& call, std::string_view ns) {
  // mongosh counts it to learn whether there is a set.
  if (ns == "local.system.replset") return Documents{SetConfiguration(call)};
  if (ns == "admin.system.roles") return Documents();
  if (ns == "admin.system.version") {
    bson::Builder version;
    version.Add("_id", "authSchema").Add("currentVersion", auth::kDumpedSchemaVersion);
    return Documents{version.Finish()};
  }
  if (ns != "admin.system.users") return std::nullopt;
  call.Require(auth::Level::kBackup, auth::kAdminDatabase);
  Documents users;
  for (const auto& [id, record] : call.snapshot()->catalog().users) {
    call.op().Tick();
    users.push_back(auth::Dump(auth::User::Decode(record)));
  }
  return users;
}

std::unique_ptr<query::Stream> OpenSystemQuery(Call& call, std::string_view ns) {
  std::optional<Documents> documents = SystemDocuments(call, ns);
  return documents ? QueryOver(StreamOf(std::move(*documents)), call.arguments()) : nullptr;
}

std::unique_ptr<query::Stream> QueryOver(std::unique_ptr<query::Stream> documents,
                                         const Arguments& arguments) {
  bson::Builder stages;
  const auto add_document = [&](std::string_view stage, std::string_view field) {
    const bson::View spec = arguments.Document(field);
    if (!spec.empty()) stages.PushOpen().Add(stage, spec).Close();
  };
  const auto add_count = [&](std::string_view stage, std::string_view field) {
    const int64_t count = arguments.Count(field).value_or(0);
    if (count != 0) stages.PushOpen().Add(stage, count).Close();
  };
  add_document("$match", "filter");
  add_document("$match", "query");
  add_document("$sort", "sort");
  add_count("$skip", "skip");
  add_count("$limit", "limit");
  add_document("$project", "projection");
  return aggregate::Over(std::move(documents), stages.Finish(),
                         {.variables = VariablesOf(arguments)});
}

std::span<const std::string_view> DumpedSystemCollections(Call& call) {
  static constexpr std::string_view kNames[] = {"system.users", "system.version"};
  const bool has_users = !call.snapshot()->catalog().users.empty();
  // Even if it may not read them: its dump then fails, and does not lack the users in silence.
  if (has_users && call.Allows(auth::Level::kRead, auth::kAdminDatabase)) return kNames;
  return {};
}

}  // namespace underway::command
