#include "fleet/intents.h"

#include <fmt/format.h>

#include <algorithm>

#include "fleet/schema_file.h"
#include "index/spec.h"

namespace underway::fleet {
namespace {

using Kind = Change::Kind;

// Creating, replacing and dropping share a name, so that each can be another's way back.
Intent OfIndex(const std::string& ns, std::string_view name, int64_t docs_per_second,
               std::function<Changes(const Collection&)> wish) {
  return {.name = fmt::format("index {} of {}", name, ns),
          .scope = ns,
          .wish =
              [ns, wish = std::move(wish)](const Schema& schema) {
                const auto found = schema.collections.find(ns);
                if (found != schema.collections.end()) return wish(found->second);
                return Changes{Impossible(ns, "there is no such collection")};
              },
          .docs_per_second = docs_per_second};
}

Changes Create(const std::string& ns, bson::View definition, const Collection& present) {
  const catalog::IndexSpec spec = index::ParseSpec(definition, false, present.collator);
  for (const auto& [name, old] : present.indexes) {
    const bool same = SameEntries(old.spec, spec);
    if (name != spec.name && !same) continue;
    if (name == spec.name && same && old.spec.expire_after_seconds == spec.expire_after_seconds) {
      return DiffIndex(ns, name, spec, present);
    }
    return {
        Impossible(ns, fmt::format("it has the index {}, with another name or definition", name))};
  }
  return {Build(ns, spec, present)};
}

Changes Replace(const std::string& ns, const std::string& name, bson::View definition,
                bool if_different, const Collection& present) {
  const auto old = present.indexes.find(name);
  if (old == present.indexes.end() && definition.empty())
    return {Impossible(ns, "it has no index " + name)};
  const catalog::IndexSpec spec =
      definition.empty() ? old->second.spec : index::ParseSpec(definition, false, present.collator);
  Changes differences = DiffIndex(ns, name, spec, present);
  if (old == present.indexes.end() ||
      (if_different && std::ranges::all_of(differences, &Change::joins))) {
    return differences;
  }
  Change change = Build(ns, spec, present);
  change.kind = Kind::kReplace;
  change.old = old->second.spec;
  change.loses_uniqueness = std::ranges::any_of(differences, &Change::loses_uniqueness);
  return {change};
}

}  // namespace

Intent ToApply(Schema wanted, int64_t docs_per_second) {
  return {
      .name = "apply",
      .wish = [wanted = std::move(wanted)](const Schema& present) { return Diff(wanted, present); },
      .is_whole = true,
      .docs_per_second = docs_per_second};
}

Intent ToCreate(const std::string& ns, bson::Document definition, int64_t docs_per_second) {
  const std::string name(definition["name"].AsString());
  return OfIndex(ns, name, docs_per_second, std::bind_front(Create, ns, std::move(definition)));
}

Intent ToReplace(const std::string& ns, const std::string& name, bson::Document definition,
                 bool if_different, int64_t docs_per_second) {
  return OfIndex(ns, name, docs_per_second,
                 std::bind_front(Replace, ns, name, std::move(definition), if_different));
}

Intent ToDrop(const std::string& ns, const std::string& name) {
  return OfIndex(ns, name, 0, std::bind_front(DiffIndex, ns, name, std::nullopt));
}

Intent ToMigrate(const std::string& scope, const catalog::Format& format, int64_t docs_per_second) {
  const auto wish = [scope, format](const Schema& present) {
    Changes changes;
    for (const auto& [ns, collection] : present.collections) {
      if (auto change = DiffFormat(ns, format, collection)) changes.push_back(std::move(*change));
    }
    if (scope.empty()) {
      changes.push_back(
          {.kind = Kind::kOther, .text = "make it the default format", .goal = "default format"});
    } else if (present.collections.empty()) {
      changes.push_back(Impossible(scope, "there is no collection to migrate"));
    }
    return changes;
  };
  return {.name = "migration of " + (scope.empty() ? "everything" : scope),
          .scope = scope,
          .wish = wish,
          .docs_per_second = docs_per_second};
}

Intent ToRun(const std::string& ns, const bson::Document& filter, const bson::Document& update,
             int64_t docs_per_second) {
  const std::string text =
      fmt::format("{}: {} what matches {}", ns, update.empty() ? "delete" : "update",
                  CompactJson(filter.view().AsDocument()));
  const Change change{.kind = Kind::kStatement,
                      .ns = ns,
                      .text = text,
                      .goal = text + CompactJson(update.view().AsDocument()),
                      .fields = filter,
                      .updates = !update.empty()};
  return {.name = "statement on " + ns,
          .scope = ns,
          .wish = [change](const Schema& /*present*/) { return Changes{change}; },
          .follows_moves = true,
          .docs_per_second = docs_per_second};
}

}  // namespace underway::fleet
