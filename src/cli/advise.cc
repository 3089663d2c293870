#include "cli/advise.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bson/fields.h"
#include "bson/json.h"
#include "cli/tasks.h"
#include "cli/terminal.h"
#include "client/shapes.h"
#include "fleet/fleet_file.h"
#include "fleet/observe.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;

struct Usage {
  int64_t uses = 0;
  int64_t since_ms = 0;  // Every member has counted for at least this long.
  bool needed = false;   // It refuses duplicates, expires documents, or is too new to judge.
  bool hidden = false;
};
using Usages = std::map<std::pair<std::string, std::string>, Usage>;  // By namespace and name.

void AddUse(const std::string& ns, bson::View row, Usages& all) {
  const std::string name(ToString(Field(row, "name")));
  const bson::View accesses = ToDocument(Field(row, "accesses"));
  const bson::View spec = ToDocument(Field(row, "spec"));
  Usage& usage = all[{ns, name}];
  usage.uses += ToInteger(Field(accesses, "ops"));
  if (const bson::Value since = accesses["since"]; since.is(bson::Type::kDate)) {
    usage.since_ms = std::max(usage.since_ms, since.AsDate());
  }
  usage.hidden = IsTruthy(spec["hidden"]);
  usage.needed = usage.needed || name == "_id_" || IsTruthy(spec["unique"]) ||
                 IsTruthy(spec["prepareUnique"]) || IsTruthy(row["building"]) ||
                 !spec["expireAfterSeconds"].missing();
}

// Of one set.
struct Findings {
  std::vector<client::Shape> shapes;
  std::vector<std::pair<std::string, bson::Document>> index_rows;  // With their namespaces.
  std::vector<std::string> silent;
};

Findings Gather(Client& client, const std::string& scope, size_t shapes) {
  const std::vector<client::Namespace> collections = CollectionsIn(client, scope);
  if (scope.find('.') != std::string::npos) {  // It must exist.
    const client::Namespace& ns = collections.front();
    client.Run(ns.database, Command("collStats", ns.collection).Finish());
  }
  Findings found;
  std::vector<std::string> serving;
  for (const client::Server& server : client.topology()->Settled().Members()) {
    (server.serves() ? serving : found.silent).push_back(server.address);
  }
  found.shapes = ListShapes(client, serving, scope, shapes, found.silent);
  for (const std::string& address : serving) {
    for (const client::Namespace& ns : collections) {
      for (bson::Document& row : fleet::IndexStatistics(client, address, ns)) {
        found.index_rows.emplace_back(ns.Full(), std::move(row));
      }
    }
  }
  return found;
}

// As `index create` takes it.
std::string KeyText(bson::View key) {
  std::vector<std::string> fields;
  for (const auto& [path, direction] : key) {
    if (path.find_first_of(",:{ ") != std::string_view::npos) return "'" + bson::ToJson(key) + "'";
    fields.push_back(fmt::format("{}{}", path, bson::ExactInteger(direction) < 0 ? ":-1" : ""));
  }
  return fmt::to_string(fmt::join(fields, ","));
}

std::string Remedy(const client::Shape& shape) {
  std::vector<std::string> parts;
  for (const bson::Document& key : shape.MissingIndexes()) {
    const bool collated = !ToDocument(shape.indexes.view().front())["collation"].missing();
    parts.push_back("create " + KeyText(key) + (collated ? " with that --collation" : ""));
  }
  for (const bson::Element& element : shape.indexes.view()) {
    const bson::View index = ToDocument(element);
    if (const auto name = bson::Optional(index, "existing", bson::ToString)) {
      parts.push_back(fmt::format("{} {}", IsTruthy(index["hidden"]) ? "unhide" : "has", *name));
    }
  }
  return parts.empty() ? "none would help" : fmt::to_string(fmt::join(parts, "; "));
}

std::string ShapesText(const std::vector<client::Shape>& shapes) {
  if (shapes.empty()) return "No query has been counted.\n";
  std::vector<Row> rows = {
      {"COLLECTION", "SHAPE", "COUNT", "TOTAL MS", "EXAMINED", "RETURNED", "PLAN", "INDEX"}};
  for (const client::Shape& shape : shapes) {
    rows.push_back({shape.ns, shape.text, fmt::to_string(shape.count),
                    fmt::to_string(shape.total_micros / 1000),
                    fmt::to_string(std::max(shape.documents_examined, shape.keys_examined)),
                    fmt::to_string(shape.returned), fmt::to_string(fmt::join(shape.plans, ", ")),
                    Remedy(shape)});
  }
  return "The costliest queries:\n" + Table(rows);
}

}  // namespace

void AdviceOptions::AddTo(CLI::App& command) {
  command.add_option("scope", scope, "DATABASE.COLLECTION or DATABASE; by default the whole set");
  command.add_option("--limit", limit, "How many shapes of query to list")
      ->check(CLI::Range(1, 1000));
}

bool AdviceOptions::Run(const std::vector<client::Uri>& sets, const CommonOptions& options) const {
  std::vector<Findings> findings(sets.size());
  const size_t asked = sets.size() > 1 ? 4 * limit : limit;  // One may rank high only in the sum.
  const auto failures = fleet::ForEachSet(
      sets, [&](size_t i, Client& client) { findings[i] = Gather(client, scope, asked); });
  std::vector<client::Shape> shapes;
  std::vector<std::string> silent;
  Usages usages;
  size_t failed = 0;
  for (size_t i = 0; i < sets.size(); ++i) {
    if (const std::optional<Error>& failure = failures[i]) {
      if (++failed == sets.size()) throw Error(*failure);
      silent.push_back(fmt::format("{} ({})", fleet::SetName(sets[i]), failure->what()));
    }
    std::ranges::move(findings[i].shapes, std::back_inserter(shapes));
    std::ranges::move(findings[i].silent, std::back_inserter(silent));
    for (const auto& [ns, row] : findings[i].index_rows) AddUse(ns, row, usages);
  }
  shapes = client::SumShapes(shapes, limit);

  bson::Builder result = Command("ok", failed == 0);
  result.OpenArray("shapes");
  for (const client::Shape& shape : shapes) {
    shape.AddTo(result.PushOpen());
    result.Close();
  }
  result.Close().OpenArray("unusedIndexes");
  std::vector<Row> unused = {{"COLLECTION", "NAME", "UNUSED FOR AT LEAST", ""}};
  for (const auto& [index, usage] : usages) {
    if (usage.uses != 0 || usage.needed) continue;
    const auto& [ns, name] = index;
    result.PushOpen().Add("ns", ns).Add("name", name).Add("since", bson::Date{usage.since_ms});
    result.Add("hidden", usage.hidden).Close();
    const double seconds = static_cast<double>(WallMillis() - usage.since_ms) / 1000;
    unused.push_back({ns, name, Duration(std::max(seconds, 0.0)), usage.hidden ? "hidden" : ""});
  }
  AddStrings(result.Close(), "notCounted", silent);

  std::string text = ShapesText(shapes) + "\n";
  text += unused.size() == 1 ? "Every index is in use.\n"
                             : "The indexes that no query has used:\n" + Table(unused);
  if (!silent.empty()) {
    text += Printable(fmt::format("The queries of {} are not counted, and may use any index.",
                                  fmt::join(silent, ", "))) +
            "\n";
  }
  options.Print(result.Finish(), text);
  return failed == 0;
}

}  // namespace underway::cli
