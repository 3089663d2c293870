#include "mirror/firm.h"

#include "bson/json.h"
#include "mirror/schema.h"

namespace underway::mirror {
namespace {

constexpr size_t kMostNamed = 100;

std::vector<Namespace> Collections(Link& source, const Scope& scope) {
  Listing listing = List(source, scope);
  EraseUnfinishedOutputs(listing);
  std::vector<Namespace> collections;
  for (const auto& [name, listed] : listing) {
    if (!listed.is_view) collections.push_back(Namespace::Parse(name));
  }
  return collections;
}

}  // namespace

// Documents that have the key only with another type are as sure to stay as those without it.
std::vector<Obstacle> CheckKeys(Link& source, const Control& control) {
  const Scope scope = control.SourceScope();
  const bson::Value firm = scope.where.view().front().value;
  if (firm.IsNullish()) return {};  // Null stands for a missing key too.
  const std::string_view type = firm.IsNumber() ? "number" : bson::TypeName(firm.type());
  std::vector<Obstacle> obstacles;
  for (const Namespace& ns : Collections(source, scope)) {
    const std::string name = ns.Full();
    if (control.leaves.contains(name) || control.leaves.contains(ns.database)) continue;
    bson::Builder has_key;
    has_key.Open(scope.KeyIn(name)).Add("$type", type).Close();
    if (!source.HasMatch(ns, {}) || source.HasMatch(ns, has_key.Finish())) continue;
    obstacles.push_back(
        {fmt::format("no document of {} has a field {} of the type {}, so none of it would move",
                     name, scope.KeyIn(name), type),
         fmt::format("If another field names the firm there, begin the move with --key {0}=FIELD. "
                     "If no firm owns its documents, give --leave {0}.",
                     name)});
  }
  return obstacles;
}

// Data that returns may be empty by now, and the old set must still take its writes again.
Reach FindReach(Link& source, const Control& control) {
  const Scope scope = control.SourceScope();
  const std::vector<Namespace> collections = Collections(source, scope);
  std::vector<std::string> without;
  for (const Namespace& ns : collections) {
    if (!scope.where.empty() && !source.HasMatch(ns, scope.WhereIn(ns.Full())))
      without.push_back(ns.Full());
  }
  if (without.size() == collections.size() && !control.departure && !control.returns) {
    if (scope.where.empty()) {
      if (!List(source, scope).empty()) return {};
      return {Obstacle{"the source has no collection to move", "Check --from and --db."}};
    }
    return {Obstacle{fmt::format("no document of the source matches {}", bson::ToJson(scope.where)),
                     "Check --from, --db, and the field and the value's type in --where."}};
  }
  if (without.empty()) return {};
  const size_t named = std::min(without.size(), kMostNamed);
  return {.note = fmt::format(
              "The firm has no document in {}{}.", fmt::join(std::span(without).first(named), ", "),
              named < without.size() ? fmt::format(" and {} more", without.size() - named) : "")};
}

}  // namespace underway::mirror
