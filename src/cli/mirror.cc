// `underway mirror`.
#include "cli/mirror.h"

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "cli/commands.h"
#include "cli/json_argument.h"
#include "cli/options.h"
#include "cli/stop_signals.h"
#include "cli/terminal.h"
#include "mirror/abort.h"
#include "mirror/cutover.h"
#include "mirror/run.h"

namespace underway::cli {
namespace {

using mirror::Link;
using mirror::Plan;
using mirror::Stage;

double Seconds(int64_t ms) { return std::floor(static_cast<double>(ms) / 100) / 10; }

Row ProgressRow(const mirror::Status& status) {
  Row row = {"mirror", status.activity};
  if (const int64_t total = std::max(status.total, status.done); total > 0) {
    row.push_back(Bar(100.0 * static_cast<double>(status.done) / static_cast<double>(total)));
    row.push_back(fmt::format("{} documents", status.done));
  }
  if (status.seconds_left)
    row.push_back(Duration(static_cast<double>(*status.seconds_left)) + " left");
  row.push_back(fmt::format("{} changes, {:.1f} s behind", status.changes, Seconds(status.lag_ms)));
  return row;
}

auto ShowOn(ProgressDisplay& display) {
  return
      [&](const mirror::Status& status) { display.Show({{ProgressRow(status), status.activity}}); };
}

std::string Describe(const Plan& plan) {
  std::string text = ObstaclesText(plan.obstacles);
  for (const std::string& note : plan.notes) text += Printable(note) + "\n";
  if (!plan.obstacles.empty()) return text + fmt::format("Obstacles: {}.", plan.obstacles.size());
  constexpr std::string_view kStarts[] = {
      "There is no obstacle.",
      "This is the way back of a finished mirror, so it needs no second copy.",
      "The mirror goes on from where it was.", "The mirror has finished."};
  return text.append(kStarts[static_cast<size_t>(plan.kind)]);
}

struct TargetOptions : CommonOptions {
  void AddTo(CLI::App& command) {
    command.add_option("--to", to, "The target set's URI")->required();
    CommonOptions::AddTo(command);
  }
  mirror::Set Target() const { return mirror::Set::Connect(WithPassword(client::Uri::Parse(to))); }

  std::string to;
};

struct EndsOptions : TargetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("--from", from, "The source set's URI")->required();
    command
        .add_option("--from-password-file", from_password_file,
                    "Holds the password of the source's user, if that is another")
        ->check(CLI::ExistingPath);
    TargetOptions::AddTo(command);
  }
  mirror::Set Source() const {
    const CommonOptions login{from_password_file.empty() ? password_file : from_password_file};
    return mirror::Set::Connect(login.WithPassword(client::Uri::Parse(from)));
  }

  std::string from;
  std::string from_password_file;
};

struct ScopeOptions : EndsOptions {
  void AddTo(CLI::App& command) {
    EndsOptions::AddTo(command);
    command.add_option("--where", where, R"(Only the documents of one firm, such as {"firm": 42})");
    flags.AddTo(command);
    command.get_option("--key")->needs("--where");
  }
  mirror::Scope Scope() const {
    bson::Document firm = where.empty() ? bson::Document() : ParseObject("--where", where);
    if (!where.empty() && firm.empty()) {
      throw CLI::ValidationError(R"(--where needs one equality, such as {"firm": 42})");
    }
    return flags.Scope(std::move(firm));
  }

  std::string where;
  ScopeFlags flags;
};

struct ConsentOptions : ScopeOptions {
  void AddTo(CLI::App& command) {
    ScopeOptions::AddTo(command);
    command
        .add_option("--accept", consents, "Go on in spite of this risk, which an obstacle names")
        ->delimiter(',')
        ->check(CLI::IsMember({mirror::kBlockingOthers, mirror::kOpeningOthers,
                               mirror::kUnblockedUsers, mirror::kUncheckedMembers,
                               mirror::kUnknownBlock, mirror::kLateLift, mirror::kLateChange}));
  }

  mirror::Consents consents;
};

struct Check : ConsentOptions {
  void AddTo(CLI::App& command) {
    ConsentOptions::AddTo(command);
    command.add_flag("--no-users", no_users, "Copy no users");
  }
  bool Run() const {
    const mirror::Options options{Scope(), !no_users, 0, consents, flags.leaves};
    Link source(Source()), target(Target());
    for (Link* link : {&source, &target}) link->supposed_holds().emplace();
    const Plan plan = MakePlan(source, target, options, /*thorough=*/true);
    bson::Builder result = client::Command("ok", plan.obstacles.empty());
    result.OpenArray("obstacles");
    for (const auto& [problem, remedy] : plan.obstacles) {
      result.PushOpen().Add("problem", problem).Add("remedy", remedy).Close();
    }
    AddStrings(result.Close(), "notes", plan.notes);
    Print(result.Finish(), Describe(plan) + "\n");
    return plan.obstacles.empty();
  }

  bool no_users = false;
};

struct RunMirror : Check {
  void AddTo(CLI::App& command) {
    Check::AddTo(command);
    command
        .add_option(
            "--docs-per-second", docs_per_second,
            "The most documents that the copy or the comparison reads in a second; 0 is unlimited")
        ->check(CLI::NonNegativeNumber);
  }
  bool Run() const {
    const mirror::Options options{Scope(), !no_users, docs_per_second, consents, flags.leaves};
    const StopSignals signals(OnHangUp::kReloadCertificates);
    std::stop_source stop;
    const std::jthread watcher([&](const std::stop_token& ended) {
      while (!ended.stop_requested()) {
        if (signals.LogsStopWithin(std::chrono::milliseconds(50))) stop.request_stop();
      }
    });
    Link source(Source(), stop.get_token()), target(Target(), stop.get_token());
    const Plan plan = MakePlan(source, target, options, /*thorough=*/false);
    ProgressDisplay display;
    if (plan.kind != Plan::Kind::kFinished) std::cerr << Describe(plan) + '\n';
    if (!plan.obstacles.empty())
      Fail(Code::kOperationFailed, "nothing was copied, because of these obstacles");
    const bool finished = mirror::Run(source.set(), target.set(), plan, options,
                                      ShowMirrorOn(display), stop.get_token());
    return PrintDone(finished ? "The mirror has finished."
                              : "Stopped. The same command goes on from here.");
  }

  int64_t docs_per_second = 0;
};

struct ShowStatus : TargetOptions {
  bool Run() const {
    constexpr int64_t kLongestSilenceMs = 1500;
    constexpr int64_t kDeadAfterMs = 10'000;
    Link target(Target());
    mirror::Control control;
    mirror::Status status;
    int64_t silence_ms = 0;
    const auto seems_dead = [&] {
      control = RequireControl(target);
      status = mirror::LoadRecord<mirror::Status>(target, control.id);
      silence_ms = WallMillis() + target.set().clock_ahead_ms - status.saved_ms;
      return silence_ms >= kDeadAfterMs && control.stage < Stage::kFinished;
    };
    // A `run` that has just begun, or whose target has just got a leader, speaks up at once.
    const Deadline patience = Clock::now() + std::chrono::seconds(2);
    bool dead = seems_dead();
    for (; dead && Clock::now() < patience; dead = seems_dead())
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    const bool running = silence_ms < kLongestSilenceMs && control.stage < Stage::kFinished;
    if (!running && status.saved_ms != 0) status.lag_ms += silence_ms;
    if (!running) status.activity = "`mirror run` is not going";
    if (control.stage == Stage::kFinished) status = {.activity = "the target takes the writes"};
    const std::string_view phase = control.stage == Stage::kFinished  ? "finished"
                                   : control.stage > Stage::kFinished ? "aborted"
                                   : status.copying                   ? "copying"
                                                                      : "following";
    bson::Builder result = client::Command("phase", phase);
    result.Add("lagSeconds", Seconds(status.lag_ms)).Add("running", running);
    result.Add("activity", status.activity).Add("done", status.done).Add("total", status.total);
    if (status.seconds_left) result.Add("secondsLeft", *status.seconds_left);
    result.Add("changes", status.changes).Add("source", control.source_name);
    std::string text = fmt::format("The mirror of {}: {}\n", Printable(control.Describe()), phase);
    if (control.stage < Stage::kFinished) text += Table({ProgressRow(status)});
    Print(result.Finish(), text);
    return !dead;
  }
};

struct Finish : ConsentOptions {
  void AddTo(CLI::App& command) {
    ConsentOptions::AddTo(command);
    command
        .add_option("--max-pause-seconds", max_pause_seconds,
                    "Give up if the source's writes have been stopped for this long")
        ->check(CLI::Range(1, 86'400));
  }
  bool Run() const {
    const mirror::Scope scope = Scope();
    Link source(Source()), target(Target());
    ProgressDisplay display;
    const auto [pause, note] = mirror::Finish(
        source, target,
        {scope, consents, flags.leaves, std::chrono::seconds(max_pause_seconds), ShowOn(display)});
    std::string message = "The copies agree. The source refuses writes, and the target takes them.";
    if (pause)
      message +=
          fmt::format(" They paused for {:.2f} s.", std::chrono::duration<double>(*pause).count());
    return PrintDone(note.empty() ? message : message + " " + note);
  }

  int max_pause_seconds = 30;
};

struct Abort : EndsOptions {
  void AddTo(CLI::App& command) {
    EndsOptions::AddTo(command);
    CLI::Option* discard =
        command.add_flag("--discard", options.discard,
                         "Also forget the mirror, and delete the copy that it has made");
    command.add_flag("--forget", options.forget, "Also forget the mirror, but keep its copy")
        ->excludes(discard);
    command
        .add_flag("--accept-data-loss", options.accept_data_loss,
                  "Delete the copy even if it may be the only one, or the live one")
        ->needs(discard);
  }
  bool Run() const {
    Link target(Target());
    return PrintDone(mirror::Abort([this] { return Source(); }, target, options));
  }

  mirror::AbortOptions options;
};

struct Remove : ScopeOptions {
  void AddTo(CLI::App& command) {
    ScopeOptions::AddTo(command);
    command.get_option("--where")->required();
  }
  bool Run() const {
    const mirror::Scope scope = Scope();
    Link source(Source()), target(Target());
    return PrintDone(fmt::format("Deleted {} documents from the set {}.",
                                 RemoveFirm(source, target, scope), source.set().name));
  }
};

}  // namespace

void ScopeFlags::AddTo(CLI::App& command) {
  command.add_option("--db", database, "Only this database");
  command
      .add_option("--key", keys, "DATABASE.COLLECTION=FIELD, if that field names the firm there")
      ->delimiter(',');
  command.add_option("--leave", leaves, "A DATABASE.COLLECTION or a DATABASE that no firm owns")
      ->delimiter(',');
}

mirror::Scope ScopeFlags::Scope(bson::Document where) const try {
  mirror::Scope scope{.database = database};
  if (database.find('.') != std::string::npos)
    Fail(Code::kInvalidNamespace, "--db takes a database, not a collection");
  CheckScope(database);
  if (!scope.Covers(database))
    Fail(Code::kInvalidNamespace, "the database {} cannot be mirrored", database);
  if (where.empty()) return scope;
  scope.where = std::move(where);
  for (const std::string& key : keys) {
    const size_t sign = key.rfind('=');
    if (sign == std::string::npos) Fail(Code::kBadValue, "--key takes DATABASE.COLLECTION=FIELD");
    const std::string ns = ParseNamespace(key.substr(0, sign)).Full();
    if (!scope.keys.emplace(ns, key.substr(sign + 1)).second || leaves.contains(ns))
      Fail(Code::kBadValue, "{} is named twice", ns);
  }
  std::ranges::for_each(leaves, CheckScope);
  catalog::CheckFirm(scope);
  return scope;
} catch (const Error& error) {
  throw CLI::ValidationError(Printable(error.what()));
}

mirror::Display ShowMirrorOn(ProgressDisplay& display) {
  return {ShowOn(display), [&](std::string_view text) { display.Say(text); }};
}

std::string ObstaclesText(const std::vector<mirror::Obstacle>& obstacles) {
  std::string text;
  for (const mirror::Obstacle& obstacle : obstacles) {
    text += fmt::format("- {}\n  {}\n", Printable(obstacle.problem), Printable(obstacle.remedy));
  }
  return text;
}

void AddMirror(CLI::App& app) {
  CLI::App& command =
      AddSubcommand(app, "mirror", "Move live data between sets, of Underway or MongoDB");
  Add<Check>(command, "check", "List every obstacle, and copy nothing");
  Add<RunMirror>(command, "run", "Copy, and follow the source until the mirror is finished");
  Add<ShowStatus>(command, "status", "Show how far the mirror has come");
  Add<Finish>(command, "finish", "Compare the copies, and move the writes to the target");
  Add<Abort>(command, "abort", "Give up, and leave the writes with the source");
  Add<Remove>(command, "remove", "Delete a firm that has moved from its old set");
}

}  // namespace underway::cli
