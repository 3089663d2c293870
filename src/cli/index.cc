// `underway index advise|create|replace|list|drop|verify`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "bson/fields.h"
#include "bson/json.h"
#include "cli/advise.h"
#include "cli/commands.h"
#include "cli/tasks.h"
#include "cli/terminal.h"
#include "cli/verify.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;
using client::Namespace;

class List : public SetOptions {
 public:
  void AddTo(CLI::App& command) {
    command.add_option("collection", ns_, "DATABASE.COLLECTION")->required();
    SetOptions::AddTo(command);
  }

  bool Run() {
    const Namespace ns = ParseNamespace(ns_);
    Client client(Uri());
    client.Run(ns.database, Command("collStats", ns.collection).Finish());  // It must exist.
    const client::SetJobs members = client::ListJobs(client, false);
    for (const client::MemberJobs& member : members) Collect(client, ns, member);

    bson::Builder result = Command("ok", true);
    result.OpenArray("indexes");
    std::vector<Row> rows = {{"NAME", "READY ON", "BUILDING ON", "DEFINITION"}};
    for (const auto& [name, index] : indexes_) {
      result.PushOpen().Add("name", name).AddAll(index.definition);
      AddStrings(result, "readyOn", index.ready_on);
      AddStrings(result, "buildingOn", index.building_on);
      result.Close();
      rows.push_back({name, fmt::format("{} of {}", index.ready_on.size(), members.size()),
                      fmt::to_string(index.building_on.size()),
                      index.definition.empty() ? "" : bson::ToJson(index.definition.view())});
    }
    Print(result.Close().Finish(), Table(rows));
    return true;
  }

 private:
  struct Index {
    bson::Document definition;
    std::vector<std::string> ready_on;
    std::vector<std::string> building_on;
  };

  void Collect(Client& client, const Namespace& ns, const client::MemberJobs& member) {
    const std::string& address = member.server.address;
    for (const bson::Document& job : member.jobs) {
      if (!client::IsOf(job, "index", ns)) continue;
      for (const std::string& name : client::StringsIn(job, "indexes")) {
        indexes_[name].building_on.push_back(address);
      }
    }
    if (!member.server.serves()) return;
    const auto list = Command("listIndexes", ns.collection).Finish();
    client.ForEachOn(address, ns.database, list, [&](bson::View listed) {
      Index& index = indexes_[std::string(bson::ToString(bson::Field(listed, "name")))];
      index.ready_on.push_back(address);
      bson::Builder definition;
      for (const bson::Element& field : listed) {
        if (field.name != "name" && field.name != "v") definition.Add(field);
      }
      index.definition = definition.Finish();
    });
  }

  std::string ns_;
  std::map<std::string, Index> indexes_;
};

struct Drop : SetOptions {
  void AddTo(CLI::App& command) {
    task.AddTo(command);
    AddConsents(command, DropTask::kRisks, consents);
    SetOptions::AddTo(command);
  }

  bool Run() const {
    task.Check();
    const Namespace ns = task.ns();
    Client client(Uri());
    RequireConsents(client, task.Intent(), consents);
    // Otherwise a misspelt name would pass for a drop whose reply was lost.
    const bool existed = !client::IndexesNamed(client, ns, task.name()).empty();
    client.Change(
        ns.database, Command("dropIndexes", ns.collection).Add("index", task.name()).Finish(),
        [&](const Error& error) { return existed && error.code() == Code::kIndexNotFound; });
    return PrintDone(fmt::format("Dropped {} of {}.", task.name(), ns.Full()));
  }

  DropTask task;
  fleet::Consents consents;
};

}  // namespace

void AddIndex(CLI::App& app) {
  CLI::App& index = AddSubcommand(app, "index", "Create, replace, list, drop and verify indexes");
  Add<Advise<SetOptions>>(index, "advise",
                          "List the costliest queries with their indexes, and unused indexes");
  Add<TaskCommand<IndexTask>>(index, "create",
                              "Build an index, online, and wait for every reachable member");
  Add<TaskCommand<ReplaceTask>>(index, "replace",
                                "Build an index anew, and use the old one until it is ready");
  Add<List>(index, "list", "List a collection's indexes, and where each is ready");
  Add<Drop>(index, "drop", "Drop an index, or stop its build");
  Add<Verify>(index, "verify", "Check indexes against documents, and members against each other");
}

}  // namespace underway::cli
