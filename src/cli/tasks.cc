#include "cli/tasks.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bson/fields.h"
#include "bson/json.h"
#include "cli/commands.h"
#include "cli/json_argument.h"
#include "cli/terminal.h"
#include "collation/spec.h"
#include "fleet/intents.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;
using client::Namespace;

// Of "firm,due:-1", or a JSON object.
bson::Document ParseKey(const std::string& text) {
  if (CLI::detail::trim_copy(text).find_first_of("{[") == 0) return ParseObject("the key", text);
  bson::Builder key;
  for (std::string field : CLI::detail::split(text, ',')) {
    const size_t colon = std::min(field.rfind(':'), field.size());
    const std::string order =
        CLI::detail::trim_copy(field.substr(std::min(colon + 1, field.size())));
    const bool plain = colon == field.size();
    field = CLI::detail::trim_copy(field.substr(0, colon));
    if (field.empty() || (!plain && order != "1" && order != "-1")) {
      throw CLI::ValidationError("the key must be such as firm,due:-1, or a JSON object");
    }
    key.Add(field, order == "-1" ? -1 : 1);
  }
  return key.Finish();
}

// As drivers name it, so that an application's own createIndex finds the same index.
std::string DefaultName(bson::View key) {
  std::vector<std::string> parts;
  for (const auto& [field, order] : key) {
    const bool text = order.is(bson::Type::kString);
    parts.push_back(
        fmt::format("{}_{}", field, text ? std::string(order.AsString()) : bson::ToJson(order)));
  }
  return fmt::to_string(fmt::join(parts, "_"));
}

bson::Document Pursue(Client& client, const Namespace& ns, std::optional<int64_t> id,
                      std::string_view goal, const TaskObserver& observer, bool wait) {
  bson::Builder entry = Command("ns", ns.Full());
  if (!id) {
    observer.say(fmt::format("{} already has {}", ns.Full(), goal));
    return entry.Add("done", true).Finish();
  }
  observer.say(fmt::format("Job {} gives {} {}. It goes on if this command is interrupted.", *id,
                           ns.Full(), goal));
  if (wait) return FollowJob(client, ns.Full(), *id, observer);
  return entry.Add("id", *id).Add("done", false).Finish();
}

// How many of the first collections migrate together. Small ones share their flushes. A large one
// goes alone, which bounds the extra space.
size_t GroupSize(Client& client, std::span<const Namespace> collections) {
  constexpr size_t kMaxCollections = 32;
  constexpr double kMaxBytes = 64 << 20;
  double bytes = 0;
  size_t size = 0;
  for (; collections.size() > 1 && size < std::min(collections.size(), kMaxCollections); ++size) {
    const Namespace& ns = collections[size];
    try {
      bytes += client::NumberIn(
          client.Run(ns.database, Command("collStats", ns.collection).Finish()), "size");
    } catch (const Error& error) {
      if (error.code() != Code::kNamespaceNotFound) throw;
    }
    if (bytes > kMaxBytes) break;
  }
  return std::max<size_t>(size, 1);
}

bool Exists(Client& client, const Namespace& ns) {
  bson::Builder list = Command("listCollections", 1);
  list.Add("nameOnly", true).Open("filter").Add("name", ns.collection).Close();
  bool found = false;
  client.ForEach(ns.database, list.Finish(), [&](bson::View /*row*/) { found = true; });
  return found;
}

// Whether that is why its migration failed. One that has been made again counts as a later one.
bool WasDropped(Client& client, const Namespace& ns, const Error& error) {
  if (error.code() == Code::kNamespaceNotFound) return true;
  if (error.code() != Code::kIndexBuildAborted && error.code() != Code::kNoSuchKey) return false;
  return std::string_view(error.what()).ends_with("the collection was dropped") ||
         !Exists(client, ns);
}

// The collections that have another format. Unless the command waits, a running job is enough.
std::vector<Namespace> Unmigrated(Client& client, const std::string& scope, int format,
                                  std::string_view cluster_by, bool wait) {
  const client::SetJobs members = wait ? client::SetJobs() : client::ListJobs(client, false);
  const auto running = client::JobsById(members, false);
  std::vector<Namespace> collections;
  try {
    collections = CollectionsIn(client, scope);
  } catch (const Error& error) {
    if (error.code() != Code::kNamespaceNotFound) throw;
  }
  std::erase_if(collections, [&](const Namespace& ns) {
    const auto is_its = [&](const auto& job) { return client::IsOf(job.second, "migration", ns); };
    if (std::ranges::any_of(running, is_its)) return true;
    try {
      const auto stats = client.Run(ns.database, Command("collStats", ns.collection).Finish());
      return bson::ExactInteger(stats["storageFormat"]) == format &&
             bson::Optional(stats, "clusterBy", bson::ToString).value_or("") == cluster_by;
    } catch (const Error& error) {
      if (error.code() != Code::kNamespaceNotFound) throw;
      return false;  // It may have been renamed, so another listing must follow.
    }
  });
  return collections;
}

bson::Document DefinitionOf(Client& client, const Namespace& ns, std::string_view name) {
  const std::vector<bson::Document> named = client::IndexesNamed(client, ns, name);
  if (named.empty()) Fail(Code::kIndexNotFound, "{} has no index named {}", ns.Full(), name);
  const bson::View spec = bson::ToDocument(bson::Field(named.front(), "spec"));
  bson::Builder out;
  out.AddAll(spec);
  if (spec["collation"].missing()) out.Add("collation", collation::SpecOf(nullptr));
  return out.Finish();
}

// createIndexes takes an index that differs only in this for the one that was asked for.
void RequireVisibility(Client& client, const Namespace& ns, std::string_view name, bool hidden) {
  const std::vector<bson::Document> named = client::IndexesNamed(client, ns, name);
  const auto differs = [&](const bson::Document& row) {
    return IsTruthy(bson::ToDocument(bson::Field(row, "spec"))["hidden"]) != hidden;
  };
  if (named.empty() || !std::ranges::all_of(named, differs)) return;
  Fail(Code::kIndexOptionsConflict, "{} has the index {}, but it is {}: change that with collMod",
       ns.Full(), name, hidden ? "not hidden" : "hidden");
}

// A build of several indexes goes on, and commits, without one that is dropped.
TaskObserver FailIfDropped(TaskObserver observer, std::string name) {
  observer.show = [show = observer.show, name = std::move(name)](int64_t id,
                                                                 const client::SetJobs& members) {
    show(id, members);
    for (const client::MemberJobs& member : members) {
      const std::vector<std::string> names = client::StringsIn(member.Find(id), "indexes");
      if (names.empty() || std::ranges::count(names, name) != 0) continue;
      Fail(Code::kIndexBuildAborted, "the index {} was dropped before job {} had built it", name,
           id);
    }
  };
  return observer;
}

std::string EntryText(bson::View entry) {
  const std::string_view ns = entry["ns"].AsString();
  if (!entry["done"].AsBool())
    return fmt::format("{}: job {} is running", ns, entry["id"].AsInt64());
  std::string text = fmt::format("{}: done", ns);
  for (const std::string& member : client::StringsIn(entry, "unreachable")) {
    text += fmt::format("; {} is unreachable, and will follow when it returns", member);
  }
  for (const std::string& member : client::StringsIn(entry, "behind")) {
    text += fmt::format("; {} has no vote, and is still at work", member);
  }
  return text;
}

}  // namespace

void IndexTask::AddTo(CLI::App& command) {
  command.add_option("collection", ns_, "DATABASE.COLLECTION")->required();
  AddDefinition(command);
  command.add_option("--name", name_,
                     "By default the one that drivers give, such as firm_1_due_-1");
}

void IndexTask::AddDefinition(CLI::App& command) {
  command.add_option("key", key_, R"(Such as firm,due:-1 or '{"firm": 1, "due": -1}')")->required();
  command.add_flag("--unique", unique_, "Refuse duplicates; the build aborts if there are any");
  command.add_flag("--sparse", sparse_, "Leave out documents that lack the fields");
  command.add_flag("--hidden", hidden_, "Keep queries from using it");
  command
      .add_option("--expire-after-seconds", expire_after_seconds_,
                  "Delete each document this long after the date in the index's one field")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--partial", partial_filter_, "Index only what matches this JSON filter");
  command.add_option("--collation", collation_,
                     R"(Such as '{"locale": "en", "strength": 2}'; by default the collection's)");
  AddRateLimit(command, docs_per_second_);
}

bson::Document IndexTask::Definition() const {
  const bson::Document key = ParseKey(key_);
  bson::Builder index = Command("key", key.view());
  index.Add("name", name_.empty() ? DefaultName(key) : name_);
  if (unique_) index.Add("unique", true);
  if (sparse_) index.Add("sparse", true);
  if (hidden_) index.Add("hidden", true);
  if (expire_after_seconds_) index.Add("expireAfterSeconds", *expire_after_seconds_);
  if (!partial_filter_.empty()) {
    index.Add("partialFilterExpression", ParseFilter("--partial", partial_filter_).view());
  }
  if (!collation_.empty()) index.Add("collation", ParseObject("--collation", collation_).view());
  return index.Finish();
}

bson::Document IndexTask::Run(Client& client, const TaskObserver& observer, bool wait) const {
  const bson::Document index = Definition();
  RequireCollection(client, ns());
  const auto id = client::StartBuild(client, ns(), index, docs_per_second_);
  const std::string name(index["name"].AsString());
  RequireVisibility(client, ns(), name, hidden_);
  return OnlyJob(
      Pursue(client, ns(), id, "the index " + name, FailIfDropped(observer, name), wait));
}

fleet::Intent IndexTask::Intent() const {
  return fleet::ToCreate(ns_, Definition(), docs_per_second_);
}

fleet::Intent ReplaceTask::Intent() const {
  return fleet::ToReplace(ns_, name_, key_.empty() ? bson::Document() : Definition(), if_different_,
                          docs_per_second_);
}

void DropTask::AddTo(CLI::App& command) {
  command.add_option("collection", ns_, "DATABASE.COLLECTION")->required();
  command.add_option("name", name_, "The index's name")->required();
}

void DropTask::Check() const {
  if (name_ == "*") throw CLI::ValidationError("name one index: * would drop them all");
  ns();
}

fleet::Intent DropTask::Intent() const { return fleet::ToDrop(ns_, name_); }

void ReplaceTask::AddTo(CLI::App& command) {
  command.add_option("collection", ns_, "DATABASE.COLLECTION")->required();
  command.add_option("name", name_, "The index to replace; the new one takes its name")->required();
  AddDefinition(command);
  CLI::Option* key = command.get_option("key")->required(false);
  key->description(key->get_description() + "; without it, the index is rebuilt as it is");
  for (const char* option :
       {"--unique", "--sparse", "--hidden", "--expire-after-seconds", "--partial", "--collation"}) {
    command.get_option(option)->needs(key);
  }
  command.add_flag("--if-different", if_different_,
                   "Do nothing where the index has this definition; else it is built again");
}

bson::Document ReplaceTask::Run(Client& client, const TaskObserver& observer, bool wait) const {
  if (name_.empty()) Fail(Code::kInvalidOptions, "name the index to replace");
  const bson::Document index = key_.empty() ? DefinitionOf(client, ns(), name_) : Definition();
  if (!index.view()["prepareUnique"].missing()) {
    Fail(Code::kIllegalOperation,
         "{} is prepared to become unique: finish or undo that with collMod first", name_);
  }
  const client::Replace how = if_different_  ? client::Replace::kIfDifferent
                              : key_.empty() ? client::Replace::kAsIs
                                             : client::Replace::kAlways;
  const auto id = client::StartReplacement(client, ns(), index, docs_per_second_, how);
  return OnlyJob(Pursue(client, ns(), id, fmt::format("the new {}", name_), observer, wait));
}

void MigrationTask::AddTo(CLI::App& command) {
  auto* scope = command.add_option("scope", scope_, "DATABASE.COLLECTION, or a whole DATABASE");
  command.add_flag("--all", all_, "Every collection of the set, and those created later")
      ->excludes(scope);
  command.add_option("--to", format_, "The storage format: 1 by _id, 2 clustered")
      ->required()
      ->check(CLI::Range(1, 2));
  command.add_option("--cluster-by", cluster_by_, "For format 2: the field to store together");
  AddRateLimit(command, docs_per_second_);
}

fleet::Intent MigrationTask::Intent() const {
  return fleet::ToMigrate(scope_, {format_, cluster_by_}, docs_per_second_);
}

void MigrationTask::Check() const {
  if (scope_.empty() && !all_) throw CLI::ValidationError("name what to migrate, or give --all");
  CheckScope(scope_);
  if (cluster_by_.empty() == (format_ == 2)) {
    throw CLI::ValidationError("--to 2 needs --cluster-by, and --to 1 takes none");
  }
}

bson::Document MigrationTask::Run(Client& client, const TaskObserver& observer, bool wait) const {
  if (all_) {  // First, so that no collection is created between the listing and this.
    bson::Builder command = Command("setDefaultFormat", format_);
    if (!cluster_by_.empty()) command.Add("clusterBy", cluster_by_);
    client.Run("admin", command.Finish());
  }
  const std::string goal = fmt::format("format {}", format_);
  bson::Builder result;
  result.OpenArray("jobs");
  const auto unless_dropped = [&](const Namespace& ns, const auto& step) {
    try {
      step();
    } catch (const Error& error) {
      if (ns.Full() == scope_ || !WasDropped(client, ns, error)) throw;
      observer.say(fmt::format("{} was dropped meanwhile", ns.Full()));
    }
  };
  const auto migrate = [&](std::span<const Namespace> rest) {
    while (!rest.empty()) {
      const std::span group = rest.first(docs_per_second_ != 0 ? 1 : GroupSize(client, rest));
      rest = rest.subspan(group.size());
      std::vector<std::pair<Namespace, std::optional<int64_t>>> jobs;
      for (const Namespace& ns : group) {
        unless_dropped(ns, [&] {
          jobs.emplace_back(
              ns, client::StartMigration(client, ns, format_, cluster_by_, docs_per_second_));
        });
      }
      for (const auto& job : jobs) {
        unless_dropped(job.first, [&] {
          result.Push(Pursue(client, job.first, job.second, goal, observer, wait).view());
        });
      }
    }
  };
  migrate(CollectionsIn(client, scope_));
  // A rename can move a collection to a name that has had its turn, or was not listed.
  constexpr int kMostPasses = 10;
  for (int pass = 1; scope_.find('.') == std::string::npos; ++pass) {
    const std::vector<Namespace> missed = Unmigrated(client, scope_, format_, cluster_by_, wait);
    if (missed.empty()) break;
    if (pass == kMostPasses) {
      Fail(Code::kConflictingOperationInProgress,
           "collections that lack {} keep appearing, such as {}", goal, missed.front().Full());
    }
    migrate(missed);
  }
  return result.Close().Finish();
}

std::vector<Namespace> CollectionsIn(Client& client, const std::string& scope) {
  if (scope.find('.') != std::string::npos) return {ParseNamespace(scope)};
  std::vector<std::string> databases = {scope};
  if (scope.empty()) {
    databases.clear();
    const auto reply =
        client.Run("admin", Command("listDatabases", 1).Add("nameOnly", true).Finish());
    for (const auto& database : bson::ToArray(bson::Field(reply, "databases"))) {
      databases.emplace_back(bson::ToString(bson::Field(bson::ToDocument(database), "name")));
    }
  }
  std::vector<Namespace> collections;
  const auto list = Command("listCollections", 1).Add("nameOnly", true).Finish();
  for (const std::string& database : databases) {
    client.ForEach(database, list, [&](bson::View row) {
      if (bson::Optional(row, "type", bson::ToString) == "view") return;
      collections.push_back({database, std::string(bson::ToString(bson::Field(row, "name")))});
    });
  }
  if (collections.empty() && !scope.empty()) {
    Fail(Code::kNamespaceNotFound, "the database {} has no collections", scope);
  }
  return collections;
}

bson::Document OnlyJob(bson::View entry) {
  return bson::Builder().OpenArray("jobs").Push(entry).Close().Finish();
}

void RequireCollection(Client& client, const Namespace& ns) {
  if (!Exists(client, ns)) Fail(Code::kNamespaceNotFound, "there is no collection {}", ns.Full());
}

bson::Document FollowJob(Client& client, const std::string& ns, int64_t id,
                         const TaskObserver& observer, bson::View listed) {
  client::SetJobs last;
  client::AwaitJob(
      client, id, [&](const client::SetJobs& members) { observer.show(id, last = members); },
      listed);
  bson::Builder entry = Command("ns", ns);
  entry.Add("id", id).Add("done", true).OpenArray("unreachable");
  for (const client::MemberJobs& member : last) {
    if (member.server.role == client::Role::kUnreachable) entry.Push(member.server.address);
  }
  entry.Close().OpenArray("behind");
  for (const client::MemberJobs& member : last) {
    const bson::View job = member.Find(id);
    if (!member.server.votes && !job.empty() && !client::HasEnded(job)) {
      entry.Push(member.server.address);
    }
  }
  return entry.Close().Finish();
}

bool ReportTask(const CommonOptions& options,
                const std::function<bson::Document(const TaskObserver&)>& task) {
  ProgressDisplay display;
  const bson::Document result = task({std::bind_front(&ProgressDisplay::Say, &display),
                                      std::bind_front(&ProgressDisplay::ShowJob, &display)});
  std::string text;
  for (const auto& entry : result["jobs"].AsView()) {
    text += Printable(EntryText(entry.value.AsView())) + "\n";
  }
  options.Print(Command("ok", true).AddAll(result).Finish(), text);
  return true;
}

void AddMigrate(CLI::App& app) {
  Add<TaskCommand<MigrationTask>>(
      app, "migrate", "Change the storage format, online, and wait for every reachable member");
}

}  // namespace underway::cli
