#include "fleet/perform.h"

#include <set>

#include "bson/compare.h"
#include "bson/fields.h"
#include "collation/spec.h"

namespace underway::fleet {
namespace {

using client::Client;
using client::Command;
using client::Namespace;
using Kind = Change::Kind;

// Unless it has ended.
void AbortJob(Client& client, int64_t id) try {
  client::ControlJob(client, id, "abort");
} catch (const Error& error) {
  if (error.code() != Code::kIllegalOperation && error.code() != Code::kNoSuchKey) throw;
}

class Performer {
 public:
  Performer(Client& client, int64_t rate, const ShowJob& show)
      : client_(client), rate_(rate), show_(show) {}

  void Run(std::span<const Change> rest) {
    while (!rest.empty()) {
      const auto is_other = [&](const Change& change) {
        return change.kind != Kind::kBuild || change.ns != rest.front().ns;
      };
      const size_t builds = std::ranges::find_if(rest, is_other) - rest.begin();
      ns_ = Namespace::Parse(rest.front().ns);
      builds > 0 ? Build(rest.first(builds)) : Make(rest.front());
      rest = rest.subspan(std::max<size_t>(builds, 1));
    }
  }

 private:
  void Make(const Change& change) {
    if (change.job != 0) AbortJob(client_, change.job);
    if (change.kind == Kind::kCreate) {
      Create(change);
    } else if (change.kind == Kind::kMigrate) {
      Await(client::StartMigration(client_, ns_, change.format.version, change.format.cluster_by,
                                   rate_));
    } else if (change.kind == Kind::kOptions) {
      SetOptions(change.fields, change.previous);
    } else if (change.kind == Kind::kView || change.kind == Kind::kDropView) {
      SetView(change.fields, change.previous);
    } else if (change.kind == Kind::kReplace && change.index) {
      Await(client::StartReplacement(client_, ns_, Definition(*change.index, change.inherited),
                                     rate_, client::Replace::kIfDifferent));
    } else if (change.kind == Kind::kAlter && change.index && change.old) {
      const auto expiry = change.index->expire_after_seconds;
      Alter(change.old->name, change.index->hidden,
            expiry == change.old->expire_after_seconds ? std::nullopt : expiry);
    } else if (change.kind == Kind::kHide && change.old) {
      Alter(change.old->name, true, std::nullopt);
    } else if ((change.kind == Kind::kClear || change.kind == Kind::kDrop) && change.old) {
      client_.Change(ns_.database,
                     Command("dropIndexes", ns_.collection).Add("index", change.old->name).Finish(),
                     [](const Error& error) { return error.code() == Code::kIndexNotFound; });
    }
  }

  void Create(const Change& change) {
    bson::Builder command = Command("create", ns_.collection);
    command.Add("storageFormat", change.format.version);
    if (!change.format.cluster_by.empty()) command.Add("clusterBy", change.format.cluster_by);
    if (change.inherited != nullptr) command.Add("collation", collation::SpecOf(change.inherited));
    client_.Run(ns_.database, command.Finish());
  }

  void Build(std::span<const Change> builds) {
    bson::Builder command = Command("createIndexes", ns_.collection);
    std::vector<bson::Document> definitions;
    command.Add("wait", false).Add("docsPerSecond", rate_).OpenArray("indexes");
    for (const Change& build : builds) {
      if (!build.index) continue;
      command.Push(definitions.emplace_back(Definition(*build.index, build.inherited)).view());
    }
    if (builds.size() > 1) client_.Run(ns_.database, command.Close().Finish());
    std::set<std::optional<int64_t>> jobs;  // Several, if an earlier run began some of them.
    for (const bson::Document& definition : definitions) {
      jobs.insert(client::StartBuild(client_, ns_, definition, rate_));
    }
    for (const std::optional<int64_t>& job : jobs) Await(job);
  }

  void Alter(const std::string& name, bool hidden, std::optional<int64_t> expiry) {
    bson::Builder command = Command("collMod", ns_.collection);
    command.Open("index").Add("name", name).Add("hidden", hidden);
    if (expiry) command.Add("expireAfterSeconds", *expiry);
    client_.Run(ns_.database, command.Close().Finish());
  }

  void SetOptions(bson::View wanted, bson::View old) {
    bson::Builder command = Command("collMod", ns_.collection);
    for (const auto& [name, by_default] : ResetOptions()) {
      if (bson::Compare(wanted[name], old[name]) == 0) continue;
      command.Add(name, wanted[name].missing() ? by_default : wanted[name]);
    }
    client_.Run(ns_.database, command.Finish());
  }

  void SetView(bson::View wanted, bson::View old) {
    bson::Builder list = Command("listCollections", 1);
    list.Add("nameOnly", true).Open("filter").Add("name", ns_.collection).Add("type", "view");
    bool exists = false;  // As a view, so that no collection can be dropped in its place.
    client_.ForEach(ns_.database, list.Close().Finish(), [&](bson::View) { exists = true; });
    if (exists && (wanted.empty() || bson::Compare(wanted["collation"], old["collation"]) != 0)) {
      client_.Run(ns_.database, Command("drop", ns_.collection).Finish());
      exists = false;
    }
    if (wanted.empty()) return;
    bson::Builder command = Command(exists ? "collMod" : "create", ns_.collection);
    command.Add("viewOn", wanted["viewOn"]).Add("pipeline", wanted["pipeline"]);
    if (!exists) command.Add("collation", wanted["collation"]);
    client_.Change(ns_.database, command.Finish(),
                   [](const Error& error) { return error.code() == Code::kNamespaceExists; });
  }

  void Await(std::optional<int64_t> id) {
    if (id)
      client::AwaitJob(client_, *id, [&](const client::SetJobs& members) { show_(*id, members); });
  }

  Client& client_;
  const int64_t rate_;
  const ShowJob& show_;
  Namespace ns_;
};

}  // namespace

void Perform(Client& client, const Changes& changes, int64_t docs_per_second, const ShowJob& show) {
  Performer(client, docs_per_second, show).Run(changes);
}

}  // namespace underway::fleet
