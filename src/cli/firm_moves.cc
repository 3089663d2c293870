#include "cli/firm_moves.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <list>

#include "bson/json.h"
#include "cli/mirror.h"
#include "cli/options.h"
#include "fleet/firms.h"
#include "fleet/fleet_file.h"

namespace underway::cli {
namespace {

using client::Command;
using fleet::Presence;
using fleet::SetName;

// JSON, or else a text as it stands.
bson::OwnedValue ParseFirm(const std::string& text) {
  try {
    const bson::Document list = bson::FromJson("[" + text + "]");
    if (list.view().Count() == 1) return bson::OwnedValue(list["0"]);
  } catch (const Error& error) {
    if (text.find_first_of("{[\"") == 0)
      throw CLI::ValidationError("the firm", Printable(error.what()));
  }
  return bson::OwnedValue::String(text);
}

struct FirmOptions : FleetOptions {
  void AddTo(CLI::App& command) {
    FleetOptions::AddTo(command);
    command.add_option("--by", field,
                       "The field that names a firm; by default the tenant field, or else `firm`");
    flags.AddTo(command);
  }

  fleet::Firm Firm(const std::string& text) const {
    const bson::OwnedValue value = ParseFirm(text);
    mirror::Scope scope =
        flags.Scope(Command(field.empty() ? "firm" : field, value.value()).Finish());
    if (field.empty()) scope.where = {};
    return {value, scope};
  }

  std::string field;
  ScopeFlags flags;
};

struct Where : FirmOptions {
  void AddTo(CLI::App& command) {
    command.add_option("firm", firm, R"(Such as 42, acme or '"42"')")->required();
    FirmOptions::AddTo(command);
  }

  bool Run() const {
    const std::vector<client::Uri> sets = Sets();
    const std::vector<Presence> found = fleet::Locate(sets, Firm(firm));
    const bool ok = std::ranges::count(found, Presence::Kind::kOwner, &Presence::kind) == 1;
    bson::Builder result = Command("ok", ok), others;
    std::vector<Row> rows;
    for (size_t i = 0; i < sets.size(); ++i) {
      const Presence& each = found[i];
      if (each.kind == Presence::Kind::kNone && !each.failure) continue;
      constexpr const char* kStates[] = {"unknown", "owner", "arriving", "left"};
      const char* state = kStates[static_cast<size_t>(each.kind)];
      std::string remark = each.failure            ? each.failure->what()
                           : each.moved_to.empty() ? ""
                                                   : "for " + each.moved_to;
      if (each.has_remains) remark += ", and its old documents are still there";
      others.PushOpen()
          .Add("name", SetName(sets[i]))
          .Add("state", state)
          .Add("note", remark)
          .Close();
      const bool owns = each.kind == Presence::Kind::kOwner;
      rows.insert(owns ? rows.begin() : rows.end(), {SetName(sets[i]), state, remark});
      if (owns && ok) result.Add("set", each.set_name).Add("name", SetName(sets[i]));
    }
    Print(result.Add("sets", others.Finish().view().AsArray()).Finish(),
          Table(rows) + (ok ? "" : "No one set has the firm.\n"));
    return ok;
  }

  std::string firm;
};

struct Move : FirmOptions {
  void AddTo(CLI::App& command) {
    command.add_option("firms", firms, R"(Such as 42,43 or acme or '"42"')")
        ->required()
        ->delimiter(',');
    command
        .add_option("--to", to, "The new set: its replicaSet or one of its hosts, as in the file")
        ->required();
    FirmOptions::AddTo(command);
    command
        .add_option("--docs-per-second", options.docs_per_second,
                    "The most documents that the copy reads in a second; 0 is unlimited")
        ->check(CLI::NonNegativeNumber);
    command
        .add_option("--max-pause-seconds", max_pause_seconds,
                    "Give up if a firm's writes have been stopped for this long")
        ->check(CLI::Range(1, 86'400));
    command.add_flag("--keep", options.keep,
                     "Leave the old set's copy; running it again without this removes that");
    command.add_flag("--dry-run", dry_run, "Move nothing; list every obstacle");
  }

  size_t Target(const std::vector<client::Uri>& sets) const {
    const std::string host = to.starts_with("mongodb://") ? client::Uri::Parse(to).hosts[0] : to;
    const auto is_meant = [&](const client::Uri& set) {
      return set.set_name == to || SetName(set) == to || std::ranges::count(set.hosts, host) > 0 ||
             std::ranges::count(set.hosts, host + ":27017") > 0;
    };
    if (std::ranges::count_if(sets, is_meant) != 1)
      throw CLI::ValidationError("--to", "it must name exactly one set of the file");
    return std::ranges::find_if(sets, is_meant) - sets.begin();
  }

  bool Run() {
    const std::vector<client::Uri> sets = Sets();
    const size_t target = Target(sets);
    options.leaves = flags.leaves;
    options.longest_pause = std::chrono::seconds(max_pause_seconds);
    std::list<std::pair<fleet::Firm, fleet::Move>> moves;
    for (const std::string& text : firms) {
      const fleet::Firm firm = Firm(text);
      const fleet::Move move(sets, target, firm, options);
      // A set takes one mirror at a time.
      moves.emplace(move.has_begun() ? moves.begin() : moves.end(), firm, move);
    }
    std::string obstacles;
    for (const auto& [firm, move] : moves) {
      obstacles += ObstaclesText(move.Check());
      if (move.has_begun()) break;
    }
    std::cerr << obstacles;
    if (!obstacles.empty())
      Fail(Code::kOperationFailed, "no firm has moved, because of these obstacles");
    if (dry_run) return PrintDone("There is no obstacle. Nothing has moved.");

    bson::Builder result = Command("ok", true);
    result.OpenArray("firms");
    ProgressDisplay display;
    for (const auto& [firm, move] : moves) {
      const fleet::Move::Outcome outcome = move.Run(ShowMirrorOn(display));
      display.Show({});
      // At once, since its applications now need the new map, and a later firm may fail.
      const std::string text = Describe(firm, outcome, SetName(sets[target]), result);
      json ? display.Say(text.substr(0, text.find('\n'))) : PrintText(text);
    }
    Print(result.Close().Finish(), "");
    return true;
  }

  static std::string Describe(const fleet::Firm& firm, const fleet::Move::Outcome& outcome,
                              const std::string& set, bson::Builder& out) {
    out.PushOpen().Add("firm", firm.value.value()).Add("to", set).Add("removed", outcome.removed);
    std::string text =
        fmt::format("The firm {} was in {} already.", bson::ToJson(firm.value.value()), set);
    if (!outcome.from.empty()) {
      out.Add("from", outcome.from);
      text = fmt::format("The firm {} has moved from {} to {}.", bson::ToJson(firm.value.value()),
                         outcome.from, set);
    }
    if (outcome.pause) {
      const double seconds = std::chrono::duration<double>(*outcome.pause).count();
      out.Add("pauseSeconds", seconds);
      text += fmt::format(" Its writes paused for {:.2f} s.", seconds);
    }
    std::vector<Row> rows;
    out.Open("documents");
    for (const auto& [ns, count] : outcome.documents) {
      out.Add(ns, count);
      rows.push_back({"", ns, fmt::to_string(count)});
    }
    out.Close().Close();
    if (outcome.removed > 0)
      rows.push_back({"", "removed from its old set", fmt::to_string(outcome.removed)});
    return Printable(text) + "\n" + Table(rows);
  }

  std::vector<std::string> firms;
  std::string to;
  fleet::MoveOptions options;
  int max_pause_seconds = 30;
  bool dry_run = false;
};

}  // namespace

void AddFirmMoves(CLI::App& firm) {
  Add<Move>(firm, "move", "Move firms to another set of a fleet, and remove them from the old one");
  Add<Where>(firm, "where", "Find the set that has a firm");
}

}  // namespace underway::cli
