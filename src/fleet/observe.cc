#include "fleet/observe.h"

#include <atomic>
#include <thread>

#include "bson/fields.h"
#include "catalog/unfinished_output.h"
#include "catalog/write_block.h"
#include "collation/spec.h"
#include "index/spec.h"

namespace underway::fleet {
namespace {

using client::Client;
using client::Command;
using client::Namespace;
using Jobs = std::map<int64_t, bson::View>;

std::vector<std::string> DatabasesIn(Client& client, const std::string& scope) {
  if (!scope.empty()) return {scope.substr(0, scope.find('.'))};
  std::vector<std::string> names;
  const auto reply =
      client.Run("admin", Command("listDatabases", 1).Add("nameOnly", true).Finish());
  for (const bson::Element& database : ToArray(Field(reply, "databases"))) {
    const std::string_view name = ToString(Field(bson::ToDocument(database), "name"));
    if (catalog::Scope().Covers(name)) names.emplace_back(name);
  }
  return names;
}

bson::Document IndexStatisticsCommand(const Namespace& ns) {
  bson::Builder command = Command("aggregate", ns.collection);
  command.OpenArray("pipeline").PushOpen().Open("$indexStats").Close().Close().Close();
  return command.Open("cursor").Close().Finish();
}

// The leader lists an index before its successor.
void AddIndex(bson::View row, const Jobs& jobs, Collection& collection) {
  const bson::View spec = bson::ToDocument(Field(row, "spec"));
  Index index{.spec = index::ParseSpec(spec, true), .prepared = IsTruthy(spec["prepareUnique"])};
  if (index.spec.name == "_id_") return;
  const int64_t id = bson::ExactInteger(row["jobId"]).value_or(0);
  const auto job = jobs.find(id);
  const bool building = IsTruthy(row["building"]);
  if (building || job != jobs.end()) index.job = id;
  index.committed = !building || (job != jobs.end() && IsTruthy(job->second["committed"]));
  (collection.indexes.contains(index.spec.name) ? collection.successors : collection.indexes)
      .emplace(index.spec.name, index);
}

Collection ObserveCollection(Client& client, const Namespace& ns, bson::View row,
                             const Jobs& jobs) {
  const bson::View options = bson::ToDocument(Field(row, "options"));
  const bson::View info = bson::ToDocument(Field(row, "info"));
  Collection collection{
      .format = {static_cast<int>(ToInteger(Field(info, "storageFormat"))),
                 std::string(Optional(info, "clusterBy", bson::ToString).value_or(""))},
      .collator =
          collation::Parse(Optional(options, "collation", bson::ToDocument).value_or(bson::View())),
      .options = OptionsIn(bson::Builder().AddAll(options).AddAll(info).Finish())};
  for (const auto& [id, job] : jobs) {
    if (client::IsOf(job, "migration", ns)) collection.migration = id;
  }
  client.ForEach(ns.database, IndexStatisticsCommand(ns),
                 [&](bson::View index) { AddIndex(index, jobs, collection); });
  return collection;
}

Schema ObserveOnce(Client& client, const std::string& scope) {
  client::SetJobs members = client::ListJobs(client, true);
  std::erase_if(members, [](const client::MemberJobs& member) { return !member.server.votes; });
  const Jobs jobs = client::JobsById(members, false);
  bson::Builder list = Command("listCollections", 1);
  if (scope.find('.') != std::string::npos) {
    list.Open("filter").Add("name", Namespace::Parse(scope).collection).Close();
  }
  const bson::Document command = list.Finish();
  Schema schema;
  for (const std::string& database : DatabasesIn(client, scope)) {
    std::vector<bson::Document> rows;
    client.ForEach(database, command, [&](bson::View row) { rows.emplace_back(row); });
    for (const bson::Document& row : rows) {
      const Namespace ns{database, std::string(ToString(Field(row, "name")))};
      if (ToString(Field(row, "type")) == "view") {
        schema.views[ns.Full()] = ViewIn(bson::ToDocument(Field(row, "options")));
      } else if (!catalog::UnfinishedOutput::Parse(ns.collection) &&
                 !bson::ToDocument(Field(row, "info"))["storageFormat"].missing()) {
        schema.collections[ns.Full()] = ObserveCollection(client, ns, row, jobs);
      }
    }
  }
  return schema;
}

}  // namespace

Schema ObserveSchema(Client& client, const std::string& scope) {
  client.Leader();
  Schema schema;
  client.Retry([&] { schema = ObserveOnce(client, scope); });
  return schema;
}

Readings TakeReadings(Client& client) {
  Readings readings;
  for (const client::Server& server : client.topology()->Current().Members()) {
    if (!server.answers()) continue;
    try {
      readings[server.address] =
          Reading::Of(client.RunOn(server.address, "admin", Command("serverStatus", 1).Finish()));
    } catch (const Error& error) {
      if (!client::MayRetry(error)) throw;
    }
  }
  return readings;
}

std::vector<bson::Document> IndexStatistics(Client& client, const std::string& address,
                                            const Namespace& ns) {
  std::vector<bson::Document> rows;
  client.ForEachOn(address, ns.database, IndexStatisticsCommand(ns),
                   [&](bson::View row) { rows.emplace_back(row); });
  return rows;
}

std::vector<std::optional<Error>> ForEachSet(const std::vector<client::Uri>& sets,
                                             const std::function<void(size_t, Client&)>& work,
                                             size_t width) {
  std::vector<std::optional<Error>> failures(sets.size());
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(std::min(width, sets.size()));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = next++; i < sets.size(); i = next++) {
        try {
          Client client(sets[i]);
          work(i, client);
        } catch (const Error& error) {
          failures[i] = error;
        }
      }
    });
  }
  threads.clear();
  return failures;
}

}  // namespace underway::fleet
