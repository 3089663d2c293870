// `underway demo`: the main job on a local set, with crashes.
#include <CLI/CLI.hpp>
#include <algorithm>

#include "bench/report.h"
#include "cli/bench.h"
#include "cli/commands.h"
#include "cli/local_set.h"
#include "cli/options.h"

namespace underway::cli {
namespace {

using namespace std::chrono_literals;
using client::NumberIn;

// Kills members at planned points of the jobs, restarts them, and sees whether they resume.
class FaultInjector {
 public:
  struct Crash {
    std::string_view job_kind;
    client::Role role;
    double percent;
  };

  FaultInjector(LocalSet& set, ProgressDisplay& display, std::vector<Crash> plan)
      : set_(set), display_(display), plan_(std::move(plan)) {}

  void OnProgress(int64_t id, const client::SetJobs& members) {
    set_.ThrowIfAnyEnded();
    display_.ShowJob(id, members);
    for (const client::MemberJobs& member : members) {
      const bson::View job = member.Find(id);
      if (job.empty()) continue;
      if (member.server.address == victim_) return Examine(id, job);
      if (victim_.empty() && IsDue(member, job)) return Strike(member, job);
    }
  }

  bool AllResumed() const { return resumed_ == plan_.size(); }

 private:
  bool IsDue(const client::MemberJobs& member, bson::View job) const {
    if (struck_ == plan_.size() || client::PhaseOf(job) == "done") return false;
    const Crash& crash = plan_[struck_];
    return job["kind"].AsString() == crash.job_kind && member.server.role == crash.role &&
           NumberIn(job, "percent") >= crash.percent;
  }

  void Strike(const client::MemberJobs& member, bson::View job) {
    ++struck_;
    victim_ = member.server.address;
    resumes_before_ = NumberIn(job, "resumes");
    percent_before_ = NumberIn(job, "percent");
    display_.Say(fmt::format(">> SIGKILL for the {} {}, at {:.0f}%", RoleName(member.server.role),
                             victim_, percent_before_));
    set_.Kill(victim_);
    std::this_thread::sleep_for(2s);
    display_.Say(">> Restarting " + victim_);
    set_.Start(victim_);
    set_.AwaitHealthy();
  }

  void Examine(int64_t id, bson::View job) {
    if (NumberIn(job, "resumes") <= resumes_before_) return;
    display_.Say(fmt::format(
        ">> {} resumed from its checkpoint. It was killed at {:.0f}%, is now at {:.0f}%, and "
        "redoes {:.0f} of {:.0f} documents",
        victim_, percent_before_, NumberIn(job, "percent"), NumberIn(job, "docsRedone"),
        NumberIn(job, "docsTotal")));
    ++resumed_;
    victim_.clear();
    if (AllResumed() || plan_[struck_].job_kind != job["kind"].AsString()) LiftLimit(id);
  }

  void LiftLimit(int64_t id) {
    display_.Say(">> Lifting the rate limit");
    client::Client client(client::Uri::Parse(set_.uri()));
    client::ControlJob(client, id, "limit", 0);
  }

  LocalSet& set_;
  ProgressDisplay& display_;
  const std::vector<Crash> plan_;
  size_t struck_ = 0;
  size_t resumed_ = 0;
  std::string victim_;  // Restarted, and not yet seen to resume.
  double resumes_before_ = 0;
  double percent_before_ = 0;
};

class Demo {
 public:
  void AddTo(CLI::App& command) {
    local_.AddTo(command);
    command.add_option("--documents", documents_, "Invoices to load")
        ->check(CLI::Range(1000, 100'000'000));
    command.add_option("--rate", rate_, "Operations a second")->check(CLI::Range(10, 1'000'000));
    command.add_option("--scan-seconds", scan_seconds_, "Slow each job's scan to last this long")
        ->check(CLI::Range(1, 3600));
    command.add_flag("--build-only", build_only_, "Leave out the migration");
  }

  bool Run() const {
    if (local_.members < 3) throw CLI::ValidationError("surviving a crash takes 3 members");
    if (std::filesystem::exists(local_.dir) && !std::filesystem::is_empty(local_.dir)) {
      Fail(Code::kInvalidOptions, "{} must be empty or absent", local_.dir.string());
    }
    ProgressDisplay display;
    display.Say(fmt::format("Starting {} members in {}", local_.members, local_.dir.string()));
    LocalSet set(local_);
    set.AwaitHealthy();
    display.Say("The set is at " + set.uri());
    const bool passed = Play(set, display) && set.Stop();
    if (passed) std::filesystem::remove_all(local_.dir);
    PrintText(passed ? "\nThe demo passed.\n" : "\nThe demo FAILED. Its files are kept.\n");
    return passed;
  }

 private:
  bool Play(LocalSet& set, ProgressDisplay& display) const {
    bench::Options options{.dataset = {.documents = documents_},
                           .traffic = {.rate = rate_, .threads = 1, .sessions = 64},
                           .warm_up = 1s,
                           .before = 4s,
                           .jobs = {bench::JobKind::kIndex},
                           .docs_per_second = std::max<int64_t>(1, documents_ / scan_seconds_)};
    std::vector<FaultInjector::Crash> plan = {{"index", client::Role::kFollower, 20},
                                              {"index", client::Role::kLeader, 40}};
    if (!build_only_) {
      options.jobs.push_back(bench::JobKind::kMigration);
      plan.push_back({"migration", client::Role::kFollower, 35});
    }
    FaultInjector injector(set, display, std::move(plan));
    bench::Hooks hooks = ProgressOn(display, options.dataset);
    hooks.job = std::bind_front(&FaultInjector::OnProgress, &injector);

    client::Client client(client::Uri::Parse(set.uri()));
    const bson::Document report = bench::Run(client, options, hooks);
    PrintText(bench::ReportText(report));
    if (!injector.AllResumed()) PrintText("PROBLEM: not every planned crash was seen to resume.\n");
    return report["ok"].AsBool() && injector.AllResumed();
  }

  LocalSet::Options local_{.members = 5, .port = 27117};
  bench::InvoiceId documents_ = 1'000'000;
  double rate_ = 1200;
  int scan_seconds_ = 20;
  bool build_only_ = false;
};

}  // namespace

void AddDemo(CLI::App& app) {
  Add<Demo>(app, "demo", "Build an index and migrate on a local set, under traffic and crashes");
}

}  // namespace underway::cli
