// The commands of `underway fleet` that change every set: a canary first, and under the brake.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <set>

#include "cli/commands.h"
#include "cli/statement_task.h"
#include "cli/status.h"
#include "cli/tasks.h"
#include "fleet/fleet_file.h"
#include "fleet/intents.h"
#include "fleet/schema_file.h"

namespace underway::cli {
namespace {

using fleet::SetReport;
using fleet::Stage;
using Reports = std::vector<SetReport>;

// Of a set in a run that has ended.
std::string_view StateName(Stage stage, bool dry_run) {
  if (stage < Stage::kDone) return dry_run ? "ready" : "skipped";
  constexpr std::string_view kFinal[] = {"done", "stopped", "refused", "failed", "unreachable"};
  return kFinal[static_cast<size_t>(stage) - static_cast<size_t>(Stage::kDone)];
}

std::string Summary(const Reports& sets, bool ended) {
  const auto count = [&](Stage stage) {
    return std::ranges::count_if(sets, [&](const SetReport& set) {
      return StateName(set.stage, false) == StateName(stage, false);
    });
  };
  std::string text = fmt::format("{} of {} sets done", count(Stage::kDone), sets.size());
  for (const Stage stage :
       {Stage::kStopped, Stage::kRefused, Stage::kFailed, Stage::kUnreachable, Stage::kClear}) {
    if (count(stage) == 0 || (stage == Stage::kClear && !ended)) continue;
    text += fmt::format(", {} {}", count(stage), StateName(stage, false));
  }
  return text;
}

std::vector<ProgressDisplay::Line> Progress(const Reports& sets) {
  std::vector<ProgressDisplay::Line> lines = {{{Summary(sets, false)}, "summary"}};
  Straggler straggler;
  size_t unsurveyed = 0;
  for (const SetReport& set : sets) {
    if (set.stage < Stage::kClear) ++unsurveyed;
    if (set.stage == Stage::kChanged) lines.push_back({{set.name, "soaking"}, "soaking"});
    if (set.stage != Stage::kBegun) continue;
    lines.push_back({{set.name, Bar(MeanPercent(set.members, set.job))}, "working"});
    straggler.Consider(set.name, set.members, set.job);
  }
  if (unsurveyed > 0)
    lines.push_back({{"Looking for obstacles", fmt::format("in {} sets", unsurveyed)}, "survey"});
  if (!straggler.found().empty()) lines.push_back({{"", straggler.Text()}, "straggler"});
  return lines;
}

std::string CostsText(const Reports& sets) {
  std::vector<Row> rows = {CostHeading()};
  rows[0].insert(rows[0].begin(), "SET");
  for (const SetReport& set : sets) {
    for (const fleet::Cost& cost : set.survey.costs) {
      Row& row = rows.emplace_back(CostRow(cost));
      row.insert(row.begin(), set.name);
    }
  }
  return rows.size() == 1 ? "No set needs a change.\n" : Table(rows) + "\n";
}

std::string StatesText(const Reports& sets, bool dry_run) {
  std::vector<Row> rows;
  for (const SetReport& set : sets) {
    rows.push_back({set.name, std::string(StateName(set.stage, dry_run)), set.error});
    const auto add = [&](const char* label, const std::vector<std::string>& texts) {
      for (const std::string& text : texts) rows.push_back({"", label, text});
    };
    add("obstacle", set.survey.obstacles);
    add("undone", set.undone);
    add("note", set.survey.notes);
  }
  return Table(rows);
}

struct RolloutOptions : FleetOptions {
  void AddTo(CLI::App& command, unsigned risks) {
    FleetOptions::AddTo(command);
    command
        .add_option("--parallel", options.width,
                    "How many sets are changed at once after the canary, or `all`")
        ->transform([](const std::string& text) { return text == "all" ? "1000" : text; })
        ->check(CLI::PositiveNumber);
    command
        .add_option("--soak", options.soak_seconds,
                    "Seconds for which the brake watches each changed set; by default 30 where "
                    "there is traffic, and 0 for an update or a delete")
        ->check(CLI::Range(0.0, 1e6));
    AddDryRun(command, options.dry_run);
    AddConsents(command, risks, options.consents);
    command.add_flag("--accept-harm", options.accept_harm,
                     "Go on with what the brake has stopped, without the brake");
    command.add_flag("--try-again", options.try_again,
                     "Go on with what the brake has stopped, under the brake");
  }

  fleet::Report RollOut(const std::vector<client::Uri>& sets, const fleet::Intent& intent) const {
    ProgressDisplay display;
    fleet::Report report = fleet::RollOut(sets, intent, options,
                                          {[&](const Reports& now) { display.Show(Progress(now)); },
                                           [&](std::string_view text) { display.Say(text); }});
    display.Show({});
    if (!report.halt.empty()) display.Say("underway: " + report.halt);
    return report;
  }

  bool Conclude(const fleet::Report& report,
                const std::string& advice = "Run this again to continue.") const {
    bson::Builder result = client::Command("ok", report.ok);
    if (!report.halt.empty()) result.Add("error", report.halt);
    result.OpenArray("sets");
    bool harmed = false;
    for (const SetReport& set : report.sets) {
      result.PushOpen().Add("name", set.name).Add("state", StateName(set.stage, options.dry_run));
      if (!set.error.empty()) result.Add("error", set.error);
      AddStrings(result, "changes", set.changes);
      if (options.dry_run) AddCosts(result, set.survey);
      AddStrings(result, "obstacles", set.survey.obstacles);
      AddStrings(result, "undone", set.undone);
      AddStrings(result, "notes", set.survey.notes);
      result.AddAll(set.result).Close();
      harmed = harmed || set.stage == Stage::kStopped || set.stage == Stage::kRefused;
    }
    const bool unfinished = std::ranges::any_of(
        report.sets, [](const SetReport& set) { return set.stage >= Stage::kFailed; });
    std::string text = StatesText(report.sets, options.dry_run);
    if (options.dry_run) {
      text = CostsText(report.sets) + text + (report.ok ? "There is no obstacle. " : "") +
             "Nothing was changed.";
    } else {
      text +=
          Summary(report.sets, true) + "." + (unfinished && !harmed ? " " + Printable(advice) : "");
    }
    Print(result.Close().Finish(), text + "\n");
    return report.ok;
  }

  fleet::Options options;
};

struct Apply : RolloutOptions {
  void AddTo(CLI::App& command) {
    command.add_option("schema", schema_file, "A file as `fleet schema` prints it")
        ->required()
        ->check(CLI::ExistingPath);
    RolloutOptions::AddTo(command,
                          kLosingUniqueness | kDroppingUsedIndex | kExpiry | kMissingField);
    AddRateLimit(command, docs_per_second);
  }

  bool Run() const {
    return Conclude(
        RollOut(Sets(), fleet::ToApply(fleet::ReadSchema(schema_file), docs_per_second)));
  }

  std::string schema_file;
  int64_t docs_per_second = 0;
};

struct Drop : RolloutOptions {
  void AddTo(CLI::App& command) {
    task.AddTo(command);
    RolloutOptions::AddTo(command, DropTask::kRisks);
  }

  bool Run() const {
    task.Check();
    const fleet::Report report = RollOut(Sets(), task.Intent());
    const auto had_none = [](const SetReport& set) { return set.changes.empty(); };
    if (report.ok && std::ranges::all_of(report.sets, had_none)) {
      Fail(Code::kIndexNotFound, "no set has an index {} of {} to drop", task.name(),
           task.ns().Full());
    }
    return Conclude(report);
  }

  DropTask task;
};

// Does on each set what the command for one set does.
template <class Task>
struct FleetTask : RolloutOptions {
  void AddTo(CLI::App& command) {
    task.AddTo(command);
    RolloutOptions::AddTo(command, Task::kRisks);
    if constexpr (kMayRepeat) {
      command.add_option("--skip", skipped, "The sets that an earlier run has finished")
          ->delimiter(',')
          ->allow_extra_args(false);
    }
  }

  bool Run() {
    task.Check();
    fleet::Intent intent = task.Intent();
    intent.work = [this](client::Client& client, const fleet::ShowJob& show) {
      return task.Run(client, {[](const std::string&) {}, show}, true);
    };
    // A statement changes data, and not how requests are served.
    if (intent.follows_moves && options.soak_seconds.value_or(0) == 0) {
      options.soak_seconds = 0;
      intent.name.clear();
    }
    std::vector<client::Uri> sets = Sets();
    for (const std::string& name : std::set(skipped.begin(), skipped.end())) {
      if (std::erase_if(sets,
                        [&](const client::Uri& set) { return fleet::SetName(set) == name; }) == 0) {
        throw CLI::ValidationError("--skip", "the file has no set " + Printable(name));
      }
    }
    const fleet::Report report = sets.empty() ? fleet::Report{true} : RollOut(sets, intent);
    if constexpr (kMayRepeat) {
      for (const SetReport& set : report.sets) {
        if (set.stage == Stage::kDone) skipped.push_back(set.name);
      }
      if (task.Repeats() && !skipped.empty()) {
        return Conclude(report, fmt::format("To continue, run this again with --skip {}",
                                            fmt::join(skipped, ",")));
      }
    }
    return Conclude(report);
  }

  static constexpr bool kMayRepeat = std::is_same_v<Task, ReplaceTask>;

  Task task;
  std::vector<std::string> skipped;
};

}  // namespace

void AddRollouts(CLI::App& fleet, CLI::App& index) {
  Add<Apply>(fleet, "apply", "Bring every set to a schema, and stop at harm");
  Add<FleetTask<IndexTask>>(index, "create", "Build an index on every set");
  Add<FleetTask<ReplaceTask>>(index, "replace", "Replace an index on every set");
  Add<Drop>(index, "drop", "Hide an index on every set, and drop it if nothing suffers");
  Add<FleetTask<MigrationTask>>(fleet, "migrate", "Migrate every set");
  Add<FleetTask<UpdateTask>>(fleet, "update", "Update documents on every set");
  Add<FleetTask<DeleteTask>>(fleet, "delete", "Delete documents on every set");
}

}  // namespace underway::cli
