#include "command/outputs/merge_stage.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "bson/key.h"
#include "catalog/change.h"
#include "collation/collator.h"
#include "store/snapshot.h"

namespace underway::command {
namespace {

using bson::Type;

constexpr Code kBadModes{51181};
constexpr size_t kMostHeldBytes = 4 << 20;

std::string_view OneOf(const Arguments& options, std::string_view name,
                       std::initializer_list<std::string_view> modes) {
  const std::string_view mode = options.Optional(name, bson::ToString).value_or(*modes.begin());
  if (std::ranges::count(modes, mode) == 0)
    Fail(Code::kBadValue, "'{}' is not a mode of {}", mode, name);
  return mode;
}

}  // namespace

std::string OutputNamespace(const bson::Element& field, std::string_view database) {
  bson::Element collection = field;
  if (field.value.is(Type::kDocument)) {
    const Arguments parts(field.name, field.value.AsView(), {"db", "coll"});
    database = parts.Optional("db", bson::ToString).value_or(database);
    collection = parts["coll"];
  }
  CheckDatabaseName(database);
  CheckText(collection);
  std::string ns = fmt::format("{}.{}", database, ToString(collection));
  catalog::CheckNamespace(ns);
  return ns;
}

std::string MergeTarget(const bson::Element& stage, std::string_view database) {
  return OutputNamespace(stage.value.is(Type::kString) ? stage : Field(ToDocument(stage), "into"),
                         database);
}

void ParseMerge(const bson::Element& stage, write::MergeDefinition& definition) {
  const Arguments options("$merge",
                          stage.value.is(Type::kString) ? bson::View() : ToDocument(stage),
                          {"into", "on", "let", "whenMatched", "whenNotMatched"});
  if (options["on"].value.is(Type::kArray)) {
    for (const bson::Element& path : options.Array("on")) definition.on.emplace(ToString(path));
    if (definition.on.empty()) Fail(Code::kBadValue, "the 'on' of $merge needs a field");
  } else {
    definition.on.emplace(options.Optional("on", bson::ToString).value_or("_id"));
  }
  definition.names_on = options.Has("on");
  definition.when_not_matched = OneOf(options, "whenNotMatched", {"insert", "discard", "fail"});
  if (options["whenMatched"].value.is(Type::kArray)) {
    definition.pipeline = bson::Document(options.Array("whenMatched"));
    definition.let = bson::Document(options.Document("let"));
    return;
  }
  const std::string_view mode =
      OneOf(options, "whenMatched", {"merge", "replace", "keepExisting", "fail"});
  definition.when_matched = mode;
  if (options.Has("let")) Fail(Code{51199}, "the 'let' of $merge needs a pipeline as whenMatched");
  if ((mode == "keepExisting" || mode == "fail") && definition.when_not_matched != "insert") {
    Fail(kBadModes, "whenMatched: {} goes only with whenNotMatched: insert", mode);
  }
}

MergeWrites PlanMerge(const write::MergeRule& rule, std::span<const bson::Document> results,
                      const std::shared_ptr<const store::Snapshot>& snapshot, Operation& op) {
  MergeWrites writes;
  absl::flat_hash_map<std::string, size_t> insert_by_match;
  // By `_id`, since results can match one document by different elements of an array.
  absl::flat_hash_map<std::string, size_t> last_update_by_id;
  const collation::Collator* const collator =
      rule.MatchingCollator(snapshot->catalog().Find(rule.ns()));
  for (size_t bytes = 0; writes.results < results.size() && bytes < kMostHeldBytes;) {
    const bson::Document result = rule.Completed(results[writes.results++]);
    const bson::Document spec = rule.FilterFor(result);
    std::string match = collation::Key(spec.view().AsDocument(), collator);
    if (const auto inserted = insert_by_match.find(match); inserted != insert_by_match.end()) {
      bson::Document& document = writes.inserts[inserted->second];
      const bson::Document old = std::exchange(document, rule.Matched(document, result));
      if (!rule.MatchesAlike(old, document)) break;
      bytes += document.bytes().size() - old.bytes().size();
      continue;
    }
    const auto filter = filter::Filter::Parse(spec, rule.variables().Collated(collator));
    const auto plan = query::Open(snapshot, rule.ns(),
                                  {.filter = &filter,
                                   .limit = 1,
                                   .any_order = true,
                                   .collator = collator,
                                   .with_departed = true});
    if (const std::optional<bson::View> stored = plan->Next(op)) {
      const std::string id = bson::Key((*stored)["_id"]);
      const auto last = last_update_by_id.find(id);
      const bson::View old =
          last == last_update_by_id.end() ? *stored : writes.updates[last->second].view();
      bson::Document merged = rule.Matched(old, result);
      if (merged.bytes() == old.bytes()) continue;
      bytes += merged.bytes().size();
      last_update_by_id[id] = writes.updates.size();
      if (!rule.MatchesAlike(*stored, writes.updates.emplace_back(std::move(merged)))) break;
    } else if (std::optional<bson::Document> document = rule.Unmatched(result)) {
      insert_by_match.emplace(std::move(match), writes.inserts.size());
      bytes += writes.inserts.emplace_back(std::move(*document)).bytes().size();
    }
  }
  return writes;
}

}  // namespace underway::command
