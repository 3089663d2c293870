// `underway fleet`: the commands that ask or steer every set of a file at once.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <set>

#include "bson/fields.h"
#include "cli/advise.h"
#include "cli/commands.h"
#include "cli/status.h"
#include "cli/verify.h"
#include "fleet/changes.h"
#include "fleet/fleet_file.h"
#include "fleet/marks.h"
#include "fleet/observe.h"
#include "fleet/schema_file.h"
#include "fleet/survey.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;
using fleet::SetName;

// What one set has to say.
struct Answer {
  bool ok = true;
  bson::Document fields;
  std::vector<Row> rows;
};

class Answers {
 public:
  explicit Answers(const FleetOptions& options)
      : options_(options), sets_(options.Sets()), answers_(sets_.size()) {}

  size_t size() const { return sets_.size(); }
  std::string name(size_t i) const { return SetName(sets_[i]); }
  Answer& operator[](size_t i) { return answers_[i]; }

  void Ask(const std::function<Answer(size_t, Client&)>& ask, size_t width = SIZE_MAX) {
    const auto failures = fleet::ForEachSet(
        sets_, [&](size_t i, Client& client) { answers_[i] = ask(i, client); }, width);
    for (size_t i = 0; i < size(); ++i) {
      if (const std::optional<Error>& failure = failures[i]) {
        answers_[i] = {
            false, Command("error", failure->what()).Finish(), {{"UNKNOWN", failure->what()}}};
      }
    }
  }

  bool ok() const { return std::ranges::all_of(answers_, &Answer::ok); }

  // {ok, sets: [{name, ok, ...}], ...more}
  bool Print(Row heading, const std::string& last_line = "", bson::View more = {}) const {
    bson::Builder result = Command("ok", ok());
    result.OpenArray("sets");
    std::vector<Row> rows;
    if (!heading.empty()) rows.push_back(std::move(heading));
    for (size_t i = 0; i < size(); ++i) {
      result.PushOpen().Add("name", name(i));
      if (answers_[i].fields["ok"].missing()) result.Add("ok", answers_[i].ok);
      result.AddAll(answers_[i].fields).Close();
      for (Row row : answers_[i].rows) {
        row.insert(row.begin(), name(i));
        rows.push_back(std::move(row));
      }
    }
    options_.Print(result.Close().AddAll(more).Finish(),
                   Table(rows) + (last_line.empty() ? "" : Printable(last_line) + "\n"));
    return ok();
  }

 private:
  const FleetOptions& options_;
  const std::vector<client::Uri> sets_;
  std::vector<Answer> answers_;
};

// Nothing if the user lacks the right, or the leader has gone.
template <class Ask>
auto IfPossible(const Ask& ask) -> std::optional<decltype(ask())> try {
  return ask();
} catch (const Error& error) {
  if (error.code() != Code::kUnauthorized && !client::MayRetry(error)) throw;
  return std::nullopt;
}

std::string RolloutOf(Client& client) {
  if (!client.topology()->Settled().leader) return "";
  return IfPossible([&] { return fleet::ReadMarks(client).Describe(); }).value_or("");
}

struct Status : FleetOptions {
  void AddTo(CLI::App& command) {
    FleetOptions::AddTo(command);
    command
        .add_option(
            "--schema", schema_file,
            "Also fail at drift from this file; by default it shows drift from the first set")
        ->check(CLI::ExistingPath);
  }

  bool Run() const {
    std::optional<fleet::Schema> wanted;
    if (!schema_file.empty()) wanted = fleet::ReadSchema(schema_file);
    Answers answers(*this);
    std::vector<std::optional<fleet::Schema>> schemas(answers.size());
    answers.Ask([&](size_t i, Client& client) {
      const SetStatus status = SetStatus::Of(client);
      if (!status.leader.empty())
        schemas[i] = IfPossible([&] { return WithoutJobs(fleet::ObserveSchema(client)); });
      return Describe(status, RolloutOf(client));
    });
    if (!wanted) wanted = schemas.front();
    for (size_t i = 0; i < answers.size(); ++i) {
      const std::optional<fleet::Schema>& schema = schemas[i];
      const bool known = wanted && schema;
      const auto drift =
          known ? fleet::Texts(fleet::Diff(*wanted, *schema)) : std::vector<std::string>();
      Answer& answer = answers[i];
      if (!schema_file.empty() && (!known || !drift.empty())) answer.ok = false;
      if (!known) continue;
      bson::Builder fields;
      AddStrings(fields.AddAll(answer.fields), "drift", drift);
      answer.fields = fields.Finish();
      answer.rows[0].at(kDriftColumn) =
          drift.empty() ? "none" : fmt::format("{} to change", drift.size());
    }
    return answers.Print(
        {"SET", "STATE", "SERVING", "LEADER", "RELEASE", "FREE DISK", "ARCHIVE", "DRIFT", "JOBS"});
  }

  static Answer Describe(const SetStatus& status, const std::string& rollout) {
    std::vector<std::string> jobs;
    for (const auto& [id, job] : client::JobsById(status.jobs, false)) {
      jobs.push_back(
          fmt::format("{} at {:.0f}%", JobTitle(job), std::floor(MeanPercent(status.jobs, id))));
    }
    if (!rollout.empty()) jobs.push_back("roll-out " + rollout);
    size_t serving = 0;
    std::set<std::string> releases;
    std::set<int64_t> free;
    for (const SetStatus::Member& member : status.members) {
      if (member.server.serves()) ++serving;
      if (!member.release.empty()) releases.insert(member.release);
      if (member.free_bytes) free.insert(*member.free_bytes);
    }
    bson::Builder fields;
    fields.AddAll(status.ToDocument());
    if (!rollout.empty()) fields.Add("rollout", rollout);
    const std::optional<int64_t> age = status.archive_age_seconds;
    return {status.Healthy(),
            fields.Finish(),
            {{std::string(status.Health()), fmt::format("{} of {}", serving, status.members.size()),
              status.leader, fmt::to_string(fmt::join(releases, ", ")),
              free.empty() ? "?" : fleet::ByteSize(*free.begin()),
              age                     ? Duration(static_cast<double>(*age)) + " behind"
              : status.leader.empty() ? "?"
                                      : "none",
              "?", fmt::to_string(fmt::join(jobs, "; "))}}};
  }

  static constexpr size_t kDriftColumn = 6;

  std::string schema_file;
};

struct PrintSchema : FleetOptions {
  bool Run() const {
    Client client(Sets().front());
    PrintText(fleet::PrintSchema(fleet::ObserveSchema(client)));
    return true;
  }
};

struct Diff : FleetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("schema", schema_file, "A file as `fleet schema` prints it")
        ->required()
        ->check(CLI::ExistingPath);
    FleetOptions::AddTo(command);
  }

  bool Run() const {
    const fleet::Schema wanted = fleet::ReadSchema(schema_file);
    Answers answers(*this);
    answers.Ask([&](size_t /*i*/, Client& client) {
      const fleet::Schema present = fleet::ObserveSchema(client);
      const std::vector<std::string> changes = fleet::Texts(fleet::Diff(wanted, present));
      Answer answer{changes.empty()};
      for (const std::string& change : changes) answer.rows.push_back({"differs", change});
      if (changes.empty()) answer.rows.push_back({"same"});
      std::vector<std::string> others;
      for (const auto& [ns, collection] : present.collections) {
        if (wanted.collections.contains(ns) || wanted.views.contains(ns)) continue;
        others.push_back(ns);
        answer.rows.push_back({"note", ns + " is not in the file, and is left alone"});
      }
      bson::Builder fields;
      AddStrings(fields, "changes", changes);
      AddStrings(fields, "otherCollections", others);
      answer.fields = fields.Finish();
      return answer;
    });
    return answers.Print(
        {}, answers.ok() ? "Every set has the schema." : "Not every set has the schema.");
  }

  std::string schema_file;
};

struct ListJobs : FleetOptions {
  bool Run() const {
    Answers answers(*this);
    std::vector<client::SetJobs> jobs(answers.size());
    answers.Ask([&](size_t i, Client& client) {
      jobs[i] = client::ListJobs(client, true);
      Answer answer{client.topology()->Current().leader.has_value()};
      bson::Builder fields;
      DescribeJobs(fields, jobs[i], false);
      if (const std::string rollout = RolloutOf(client); !rollout.empty()) {
        fields.Add("rollout", rollout);
        answer.rows.push_back({"Roll-out " + rollout});
      }
      for (const auto& [id, job] : client::JobsById(jobs[i], false)) {
        Straggler last;
        last.Consider("", jobs[i], id);
        answer.rows.push_back({Bar(MeanPercent(jobs[i], id)), JobTitle(job),
                               fmt::format("last: {}, {}", last.found()["member"].AsString(),
                                           last.found()["reason"].AsString())});
      }
      if (!answer.ok) answer.rows.push_back({"No leader is in reach, so there may be other jobs."});
      if (answer.rows.empty()) answer.rows.push_back({"no jobs"});
      answer.fields = fields.Finish();
      return answer;
    });
    Straggler straggler;
    for (size_t i = 0; i < answers.size(); ++i) {
      for (const auto& [id, job] : client::JobsById(jobs[i], false))
        straggler.Consider(answers.name(i), jobs[i], id);
    }
    return answers.Print({}, straggler.Text(),
                         straggler.found().empty()
                             ? bson::Document()
                             : Command("straggler", straggler.found()).Finish());
  }
};

struct ControlJobs : FleetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("scope", scope,
                       "Only the jobs of this DATABASE.COLLECTION or DATABASE, and no roll-out");
    FleetOptions::AddTo(command);
  }

  bool Run() const {
    CheckScope(scope);
    Answers answers(*this);
    answers.Ask([&](size_t /*i*/, Client& client) {
      Answer answer;
      if (scope.empty() && !SteerRollout(client)) {
        answer.rows.push_back(
            {"Without the right to write to admin, this steers only the jobs that have begun."});
      }
      bson::Builder fields;
      fields.OpenArray("jobs");
      const client::SetJobs members = client::ListJobs(client, true);
      for (const auto& [id, job] : client::JobsById(members, false)) {
        const std::string_view ns = ToString(Field(job, "ns"));
        if (!scope.empty() && ns != scope && ns.substr(0, ns.find('.')) != scope) continue;
        try {
          client::ControlJob(client, id, action);
          fields.Push(id);
          answer.rows.push_back({fmt::format("{} is {}", JobTitle(job), outcome)});
        } catch (const Error& error) {
          if (error.code() != Code::kIllegalOperation) throw;  // It has just committed.
          answer.rows.push_back({fmt::format("{}: {}", JobTitle(job), error.what())});
        }
      }
      if (answer.rows.empty()) answer.rows.push_back({"no jobs"});
      answer.fields = fields.Close().Finish();
      return answer;
    });
    return answers.Print({});
  }

  // So that it neither begins another set after a pause, nor goes on after an abort.
  bool SteerRollout(Client& client) const try {
    if (action == "abort") fleet::AbortRuns(client);
    fleet::SetPaused(client, action == "pause");
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kUnauthorized) throw;
    return false;
  }

  std::string action;
  std::string outcome;
  std::string scope;
};

struct VerifyFleet : FleetOptions {
  void AddTo(CLI::App& command) {
    options.AddTo(command);
    FleetOptions::AddTo(command);
    command.add_option("--parallel", width, "How many sets are checked at once")
        ->check(CLI::PositiveNumber);
  }

  bool Run() const {
    CheckScope(options.scope);
    Answers answers(*this);
    ProgressDisplay display;
    answers.Ask(
        [&](size_t /*i*/, Client& client) {
          const Verification result = options.Check(client, display);
          return Answer{
              result.passed, result.ToDocument(), {result.rows.begin() + 1, result.rows.end()}};
        },
        width);
    return answers.Print({"SET", "COLLECTION", "MEMBER", "POSITION", "RESULT"},
                         answers.ok() ? "Passed." : "FAILED.");
  }

  VerifyOptions options;
  size_t width = 4;
};

}  // namespace

void AddFleet(CLI::App& app) {
  CLI::App& fleet = AddSubcommand(app, "fleet", "Work on many sets: a canary first, then the rest");
  Add<Status>(fleet, "status", "Show every set; fails unless all are healthy");
  Add<PrintSchema>(fleet, "schema", "Print the first set's collections, indexes and views");
  Add<Diff>(fleet, "diff", "Show how each set differs from a schema; fails if any does");
  CLI::App& index = AddSubcommand(fleet, "index", "Indexes on every set");
  AddRollouts(fleet, index);
  Add<VerifyFleet>(index, "verify", "Check every set's indexes against its documents");
  Add<Advise<FleetOptions>>(index, "advise",
                            "List the fleet's costliest queries, and the indexes that no set uses");
  CLI::App& jobs = AddSubcommand(fleet, "jobs", "See and steer a roll-out, and every set's jobs");
  Add<ListJobs>(jobs, "list", "Show each set's jobs, and the straggler with its reason");
  Add(jobs, "pause", "Pause every job, and let no further set begin",
      ControlJobs{{}, "pause", "paused"});
  Add(jobs, "resume", "Resume after a pause", ControlJobs{{}, "resume", "resumed"});
  Add(jobs, "abort", "Abort every job, and end the running roll-out",
      ControlJobs{{}, "abort", "aborted"});
}

}  // namespace underway::cli
