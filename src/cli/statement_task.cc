#include "cli/statement_task.h"

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "bson/fields.h"
#include "cli/commands.h"
#include "cli/json_argument.h"
#include "cli/statement_runs.h"
#include "fleet/intents.h"
#include "write/statements/statement_record.h"

namespace underway::cli {
namespace {

using bson::Element;
using bson::Type;
using client::Client;
using client::Command;

constexpr auto kPoll = std::chrono::milliseconds(50);

// {u: operators or a pipeline}
bson::Document UpdateField(const std::string& text) {
  return Command("u", ParseUpdate("the update", text).value()).Finish();
}

bson::View FieldsOf(bson::Value value) {
  return value.is(Type::kDocument) ? value.AsView() : bson::View();
}

// Whether `expression` may read a document above `path`. Setting the path creates those, even if it
// gets no value.
bool ReadsParentOf(bson::Value expression, std::string_view path) {
  if (expression.is(Type::kDocument) || expression.is(Type::kArray)) {
    return std::ranges::any_of(expression.AsView(), [&](const Element& each) {
      return (each.name == "$getField" && path.find('.') != std::string_view::npos) ||
             ReadsParentOf(each.value, path);
    });
  }
  if (!expression.is(Type::kString) || path.find('.') == std::string_view::npos) return false;
  const std::string read = fmt::format("{}.", expression.AsString());
  return std::ranges::any_of(std::array{"$", "$$ROOT.", "$$CURRENT."}, [&](const char* root) {
    return read != "$." && fmt::format("{}{}", root, path).starts_with(read);
  });
}

// Whether a second run leaves alone what the first has changed.
bool BearsRepeating(bson::View filter, bson::Value update) {
  const auto must_be_missing = [&](const Element& field) {
    const bson::Value exists = FieldsOf(filter[field.name])["$exists"];
    return !exists.missing() && !IsTruthy(exists);
  };
  if (update.is(Type::kArray)) {
    // An expression may give no value, so one field cannot vouch for the others.
    const bson::View fields = FieldsOf(FieldsOf(update.AsView().front().value)["$set"]);
    const auto is_read = [&](const Element& field) {
      return ReadsParentOf(fields.AsDocument(), field.name);
    };
    return update.AsView().Count() == 1 && !fields.empty() &&
           std::ranges::all_of(fields, must_be_missing) && std::ranges::none_of(fields, is_read);
  }
  // A positional path can pick another element the second time.
  const auto is_plain = [](const Element& field) {
    return field.name.find('$') == std::string_view::npos;
  };
  const auto marks = [&](const Element& field) {
    return is_plain(field) && must_be_missing(field);
  };
  const auto is_idempotent = [&](const Element& change) {
    constexpr std::string_view kNames[] = {"$set", "$unset",    "$rename", "$min",
                                           "$max", "$addToSet", "$pull",   "$pullAll"};
    return std::ranges::count(kNames, change.name) != 0 &&
           std::ranges::all_of(FieldsOf(change.value), is_plain);
  };
  const bson::View changes = FieldsOf(update);
  return std::ranges::any_of(FieldsOf(changes["$set"]), marks) ||
         (!changes.empty() && std::ranges::all_of(changes, is_idempotent));
}

std::optional<int64_t> RunningJob(Client& client, const std::string& ns, uint64_t digest) {
  const bson::Document listing = client.Run("admin", Command("listJobs", 1).Finish());
  for (const Element& entry : ToArray(Field(listing.view(), "jobs"))) {
    const bson::View job = ToDocument(entry);
    if (ToString(Field(job, "ns")) == ns &&
        bson::ExactInteger(job["digest"]) == static_cast<int64_t>(digest)) {
      return ToInteger(Field(job, "id"));
    }
  }
  return std::nullopt;
}

// The leader refuses a statement that a listing of jobs has overtaken, and then expects it again,
// at once and in the same session.
bson::Document Send(Client client, const std::string& leader, std::string_view database,
                    bson::View command) {
  try {
    return client.RunOn(leader, database, command);
  } catch (const Error& error) {
    if (error.code() != Code::kExceededTimeLimit ||
        !std::string_view(error.what()).ends_with("It has changed nothing: send it again")) {
      throw;
    }
    return client.RunOn(leader, database, command);
  }
}

}  // namespace

void DeleteTask::AddTo(CLI::App& command) {
  command.add_option("collection", ns_, "DATABASE.COLLECTION")->required();
  command.add_option("filter", filter_, "Which documents, as JSON")->required();
  AddRateLimit(command, docs_per_second_);
}

void UpdateTask::AddTo(CLI::App& command) {
  DeleteTask::AddTo(command);
  command.add_option("update", update_.emplace(), "Operators or a pipeline, as JSON")->required();
}

void DeleteTask::Check() const {
  ParseNamespace(ns_);
  const bson::Document filter = ParseFilter("the filter", filter_);
  if (!update_ || BearsRepeating(filter, UpdateField(*update_)["u"])) return;
  throw CLI::ValidationError(
      R"(a second run could change a document twice: have the update $set a field for which the )"
      R"(filter has {"$exists": false}. A pipeline must be one $set, of such fields alone, )"
      R"(and must not read the parent of a dotted one)");
}

fleet::Intent DeleteTask::Intent() const {
  return fleet::ToRun(ns_, ParseFilter("the filter", filter_),
                      update_ ? UpdateField(*update_) : bson::Document(), docs_per_second_);
}

bson::Document DeleteTask::Run(Client& client, const TaskObserver& observer, bool wait) const {
  const client::Namespace ns = ParseNamespace(ns_);
  RequireCollection(client, ns);
  const bson::Document filter = ParseFilter("the filter", filter_);
  const bson::Document update = update_ ? UpdateField(*update_) : bson::Document();
  bson::Builder builder = Command(update_ ? "update" : "delete", ns.collection);
  if (docs_per_second_ != 0) builder.Add("docsPerSecond", docs_per_second_);
  builder.Add("comment", write::kRunAsJob).OpenArray(update_ ? "updates" : "deletes");
  builder.PushOpen().Add("q", filter.view());
  update_ ? builder.AddAll(update).Add("multi", true) : builder.Add("limit", 0);
  const bson::Document command = builder.Close().Close().Finish();
  const uint64_t digest = write::StatementDigest({.filter = filter, .update = update["u"]}, {});

  // The reply comes only at the end, so a second client waits for it. A job outlives that client.
  std::optional<int64_t> id;
  int64_t changed = 0;
  bool joins = false;
  std::optional<StatementRuns> runs;
  client.Retry([&] {
    // A second run would undo what others have written since the first.
    if (const std::optional<bson::Document> run = runs ? runs->Find() : std::nullopt) {
      changed = ToInteger(Field(*run, "docsChanged"));
      if (!IsTruthy((*run)["atomic"])) id = ToInteger(Field(*run, "id"));
      return;
    }
    id = RunningJob(client, ns_, digest);
    joins = id.has_value();
    if (joins) return;
    if (!runs) runs.emplace(client, ns_, digest);
    std::packaged_task<bson::Document(std::stop_token)> send(
        [&, leader = client.Leader(), topology = client.topology()](const std::stop_token& stop) {
          return Send(Client(topology, stop), leader, ns.database, command);
        });
    std::future<bson::Document> sent = send.get_future();
    const std::jthread sender(std::move(send));
    while (!id && sent.wait_for(kPoll) != std::future_status::ready) {
      id = RunningJob(client, ns_, digest);
    }
    if (!id) changed = ToInteger(Field(sent.get(), update_ ? "nModified" : "n"));
  });

  bson::Builder entry = Command("ns", ns_);
  if (!id) {
    observer.say(fmt::format("{} {} documents at once.", update_ ? "Updated" : "Deleted", changed));
    return OnlyJob(entry.Add("done", true).Finish());
  }
  observer.say(
      fmt::format("Job {} changes {}. It goes on if this command is interrupted.", *id, ns_));
  try {
    if (joins && docs_per_second_ != 0) client::ControlJob(client, *id, "limit", docs_per_second_);
  } catch (const Error& error) {
    if (error.code() != Code::kIllegalOperation || RunningJob(client, ns_, digest) == id) {
      Fail(error.code(), "job {} was already running, and goes on without this limit: {}", *id,
           error.what());
    }
  }
  return OnlyJob(wait ? FollowJob(client, ns_, *id, observer)
                      : entry.Add("id", *id).Add("done", false).Finish());
}

void AddStatements(CLI::App& app) {
  Add<TaskCommand<UpdateTask>>(app, "update", "Update many documents, as a job if need be");
  Add<TaskCommand<DeleteTask>>(app, "delete", "Delete many documents, as a job if need be");
}

}  // namespace underway::cli
