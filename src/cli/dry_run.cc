#include "cli/dry_run.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>

#include "bson/fields.h"
#include "bson/json.h"
#include "fleet/observe.h"

namespace underway::cli {
namespace {

fleet::Survey Examine(client::Client& client, const fleet::Intent& intent,
                      const fleet::Consents& consents, fleet::Depth depth) {
  return fleet::Examine(client, intent.wish(fleet::ObserveSchema(client, intent.scope)), consents,
                        depth, intent.docs_per_second);
}

std::string DuplicatesText(bson::View found) {
  std::vector<Row> rows = {{"DUPLICATED KEY", "DOCUMENTS"}};
  for (const bson::Element& element :
       Optional(found, "duplicates", bson::ToArray).value_or(bson::View())) {
    const bson::View duplicate = bson::ToDocument(element);
    rows.push_back({bson::ToJson(duplicate["key"]), bson::ToJson(duplicate["ids"])});
  }
  return rows.size() == 1 ? "" : Table(rows);
}

}  // namespace

void AddDryRun(CLI::App& command, bool& dry_run) {
  command.add_flag("--dry-run", dry_run,
                   "Change nothing; show the room, the time and every obstacle");
}

void AddConsents(CLI::App& command, unsigned risks, fleet::Consents& consents) {
  const auto add = [&](unsigned risk, const char* flag, bool& given, const char* help) {
    if ((risks & risk) != 0) command.add_flag(flag, given, help);
  };
  add(kLosingUniqueness, "--accept-losing-uniqueness", consents.losing_uniqueness,
      "Go on though duplicates would no longer be refused");
  add(kDroppingUsedIndex, "--accept-dropping-used-index", consents.dropping_used_index,
      "Go on though queries have used an index that would go");
  add(kExpiry, "--accept-expiry", consents.expiry, "Go on though existing documents would expire");
  add(kMissingField, "--accept-missing-field", consents.missing_field,
      "A field that no document has is no obstacle");
}

void RequireConsents(client::Client& client, const fleet::Intent& intent,
                     const fleet::Consents& consents) {
  const fleet::Survey survey = Examine(client, intent, consents, fleet::Depth::kConsents);
  if (survey.obstacles.empty()) return;
  Fail(Code::kIllegalOperation, "{}", fmt::join(survey.obstacles, "; and "));
}

bool DryRun(const SetOptions& options, const fleet::Intent& intent,
            const fleet::Consents& consents) {
  client::Client client(options.Uri());
  const fleet::Survey survey = Examine(client, intent, consents, fleet::Depth::kEverything);
  const bool ok = survey.obstacles.empty();
  bson::Builder result = client::Command("ok", ok);
  AddCosts(result, survey);
  AddStrings(result, "obstacles", survey.obstacles);
  AddStrings(result, "notes", survey.notes);
  std::vector<Row> rows = {CostHeading()};
  for (const fleet::Cost& cost : survey.costs) rows.push_back(CostRow(cost));
  std::string text = survey.costs.empty() ? "There is nothing to do.\n" : Table(rows);
  text += DuplicatesText(survey.duplicates);
  for (const std::string& note : survey.notes) text += "Note: " + Printable(note) + "\n";
  for (const std::string& obstacle : survey.obstacles)
    text += "Obstacle: " + Printable(obstacle) + "\n";
  options.Print(result.Finish(), ok ? text + "There is no obstacle.\n" : text);
  if (!ok)
    std::cerr << "underway: the dry run has failed: " + Printable(survey.obstacles.front()) + '\n';
  return ok;
}

void AddCosts(bson::Builder& out, const fleet::Survey& survey) {
  out.OpenArray("costs");
  for (const fleet::Cost& cost : survey.costs) {
    out.PushOpen().Add("change", cost.change).Add("neededBytes", cost.needed_bytes);
    if (cost.free_bytes) out.Add("freeBytes", *cost.free_bytes);
    out.Add("leastSeconds", cost.least_seconds).Add("mostSeconds", cost.most_seconds);
    if (cost.removed) out.Add("removed", *cost.removed);
    if (cost.updated) out.Add("updated", *cost.updated);
    out.Close();
  }
  out.Close().AddAll(survey.duplicates);
}

Row CostHeading() { return {"NEEDS", "FREE", "TIME", "DOCUMENTS", "CHANGE"}; }

Row CostRow(const fleet::Cost& cost) {
  return {cost.free_bytes ? fleet::ByteSize(cost.needed_bytes) : "-",
          cost.free_bytes ? fleet::ByteSize(*cost.free_bytes) : "-",
          cost.most_seconds > 0 ? Duration(std::floor(cost.least_seconds)) + " to " +
                                      Duration(std::ceil(cost.most_seconds))
                                : "-",
          cost.removed   ? fmt::format("{} removed", *cost.removed)
          : cost.updated ? fmt::format("{} updated", *cost.updated)
                         : "-",
          cost.change};
}

}  // namespace underway::cli
