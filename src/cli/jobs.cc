// `underway jobs list|watch|explain|pause|resume|abort|limit`.
#include <CLI/CLI.hpp>

#include "bson/fields.h"
#include "cli/commands.h"
#include "cli/explanation.h"
#include "cli/status.h"
#include "cli/tasks.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;

struct List : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_flag("--all", all, "Also the jobs that have finished or were aborted");
    SetOptions::AddTo(command);
  }

  bool Run() const {
    Client client(Uri());
    const bson::Document earlier = AskLeader(client);  // A request that ends later leaves a job.
    const client::SetJobs members = client::ListJobs(client, true);
    const bool whole = !earlier.view().empty() && client.topology()->Current().leader.has_value();
    bson::Builder result = Command("ok", whole);
    DescribeJobs(result, members, all);
    std::string text = JobsText(members, all);
    if (const auto open = bson::Optional(earlier, "openRequests", bson::ToArray)) {
      result.Add("openRequests", earlier["openRequests"]);
      for (const bson::Element& each : *open) {
        const bson::View request = bson::ToDocument(each);
        text +=
            fmt::format("Open request: {} of {}\n", bson::ToString(bson::Field(request, "kind")),
                        bson::ToString(bson::Field(request, "ns")));
      }
    }
    if (!whole) text += "No leader is in reach, so there may be other jobs.\n";
    Print(result.Finish(), text.empty() ? "No jobs are running.\n" : text);
    return whole;
  }

  // Empty if no leader answers.
  bson::Document AskLeader(Client& client) const try {
    for (const client::Server& server : client.topology()->Settled().Members()) {
      if (server.role != client::Role::kLeader) continue;
      return client.RunOn(server.address, "admin", Command("listJobs", 1).Add("all", all).Finish());
    }
    return {};
  } catch (const Error& error) {
    if (!client::MayRetry(error)) throw;
    return {};
  }

  bool all = false;
};

struct Watch : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("id", id, "The job; by default each unfinished one in turn")
        ->check(CLI::PositiveNumber)
        ->default_str("");
    SetOptions::AddTo(command);
  }

  bool Run() const {
    Client client(Uri());
    client.Leader();  // A member that was away has not heard of every job.
    const client::SetJobs members = client::ListJobs(client, true);
    auto jobs = client::JobsById(members, id != 0);
    if (id != 0) {
      std::erase_if(jobs, [&](const auto& job) { return job.first != id; });
      if (jobs.empty()) Fail(Code::kNoSuchKey, "no member knows a job {}", id);
    }
    return ReportTask(*this, [&](const TaskObserver& observer) {
      if (jobs.empty()) observer.say("No jobs are running.");
      bson::Builder result;
      result.OpenArray("jobs");
      for (const auto& [number, job] : jobs) {
        observer.say(JobTitle(job));
        const std::string ns(bson::ToString(bson::Field(job, "ns")));
        result.Push(FollowJob(client, ns, number, observer, job).view());
      }
      return result.Close().Finish();
    });
  }

  int64_t id = 0;
};

struct Explain : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("id", id, "The job, as `jobs list --all` numbers it")
        ->required()
        ->check(CLI::PositiveNumber)
        ->default_str("");
    SetOptions::AddTo(command);
  }

  bool Run() const {
    Client client(Uri());
    const client::SetJobs members = client::ListJobs(client, true, id);
    const auto jobs = client::JobsById(members, true);
    if (!jobs.contains(id)) Fail(Code::kNoSuchKey, "no member knows a job {}", id);
    const std::string last = WhyLast(members, id);
    if (last.empty()) {
      Fail(Code::kNoSuchKey, "no member in reach has timed job {}; only builds and migrations are",
           id);
    }
    bson::Builder result = Command("ok", true);
    DescribeParts(result.Add("id", id).Add("last", last), members, id);
    Print(result.Finish(), fmt::format("{}\n{}\n{}\n", Printable(JobTitle(jobs.at(id))),
                                       TimeTable(members, id), last));
    return true;
  }

  int64_t id = 0;
};

class Control : public SetOptions {
 public:
  Control(std::string action, std::string outcome)
      : action_(std::move(action)), outcome_(std::move(outcome)) {}

  void AddTo(CLI::App& command) {
    command.add_option("id", id_, "The job, as `jobs list` numbers it")->required();
    if (action_ == "limit") {
      command.add_option("rate", rate_, "Documents a second on each member; 0 is unlimited")
          ->required()
          ->check(CLI::NonNegativeNumber);
    }
    SetOptions::AddTo(command);
  }

  bool Run() const {
    Client client(Uri());
    client::ControlJob(client, id_, action_, rate_);
    return PrintDone(fmt::format("Job {} {}.", id_, outcome_));
  }

 private:
  std::string action_;
  std::string outcome_;
  int64_t id_ = 0;
  int64_t rate_ = 0;
};

}  // namespace

void AddJobs(CLI::App& app) {
  CLI::App& jobs =
      AddSubcommand(app, "jobs", "See and steer index builds, migrations and large statements");
  Add<List>(jobs, "list", "Show each job's progress on each member");
  Add<Watch>(jobs, "watch", "Follow jobs to their end; fails if one aborts");
  Add<Explain>(jobs, "explain", "Show where a job's time went on each member, beside the limit");
  Add(jobs, "pause", "Pause a job on every member", Control("pause", "is paused"));
  Add(jobs, "resume", "Resume a paused job", Control("resume", "is resumed"));
  Add(jobs, "abort", "Abort a job, and discard its work", Control("abort", "is aborted"));
  Add(jobs, "limit", "Change a job's rate limit", Control("limit", "has its new limit"));
}

}  // namespace underway::cli
