#include "mirror/writers.h"

#include <algorithm>

#include "bson/compare.h"
#include "mirror/login.h"
#include "mirror/roots_requests.h"
#include "mirror/schema.h"
#include "mirror/users.h"

namespace underway::mirror {
namespace {

bool ShareDatabases(const Scope& a, const Scope& b) {
  return (a.database.empty() || b.Covers(a.database)) &&
         (b.database.empty() || a.Covers(b.database));
}

// Equalities on different fields are not, since a later document may match both.
bool AreOtherFirms(bson::View a, bson::View b) {
  return !a.empty() && !b.empty() && a.front().name == b.front().name && bson::Compare(a, b) != 0;
}

// An array may name both firms, and so may two keys.
bool ShareDocuments(Link& link, const Scope& scope, const std::vector<WriteBlock>& others) {
  return std::ranges::any_of(List(link, scope), [&](const auto& entry) {
    const auto& [ns, listed] = entry;
    std::map<std::string_view, bson::Builder> firms;  // By key.
    for (const WriteBlock& other : others) {
      if (other.scope.Covers(ns))
        firms[other.scope.KeyIn(ns)].Push(other.scope.where.view().front().value);
    }
    if (listed.is_view || firms.empty()) return false;
    bson::Builder both;
    both.AddAll(scope.WhereIn(ns)).OpenArray("$or");
    for (auto& [key, values] : firms) {
      both.PushOpen().Open(key).Add("$in", values.Finish().view().AsArray()).Close().Close();
    }
    return link.HasMatch(Namespace::Parse(ns), both.Close().Finish());
  });
}

std::string HowToLift(const Link& link, const WriteBlock& block) {
  return link.set().is_underway ? fmt::format(R"({{liftWriteBlock: "{}"}})", block.name)
                                : "{setUserWriteBlockMode: 1, global: false}";
}

// A collection that the scope leaves out.
std::optional<std::string> OtherData(Link& link, const Scope& scope) {
  if (scope == Scope()) return std::nullopt;
  for (const auto& [ns, listed] : List(link, {})) {
    if (!scope.Covers(ns)) return ns;
  }
  return std::nullopt;
}

void CheckMongoDbSource(Link& source, const Control& control, std::vector<Obstacle>& obstacles) {
  const auto add = [&](const char* risk, std::string problem, std::string_view remedy) {
    if (control.consents.contains(risk)) return;
    obstacles.push_back({std::move(problem), fmt::format("{} give --accept {}.", remedy, risk)});
  };
  const std::vector<WriteBlock> blocks = ListBlocks(source);
  if (std::ranges::count(blocks, "", &WriteBlock::name) != 0) {
    add(kUnknownBlock,
        "the source already refuses writes, so this data may have moved, and be stale there",
        "Mirror it from the set that takes its writes. If no other set does,");
  }
  if (std::ranges::all_of(blocks, IsUnsealed)) {
    if (const auto other = OtherData(source, control.SourceScope())) {
      add(kBlockingOthers,
          fmt::format("MongoDB has one block for all its data, so `mirror finish` also stops the "
                      "writes to what stays there, such as {}",
                      *other),
          "Move all databases at once. If the rest needs no writes,");
    }
  }
  const bool asks = !control.consents.contains(kUncheckedMembers) && LogsInToMongoDb(source);
  if (const auto hosts = asks ? UncheckableMembers(source) : std::vector<std::string>();
      !hosts.empty()) {
    add(kUncheckedMembers,
        fmt::format(
            "these members are delayed or out of reach. A $merge on them could be cut short. Under "
            "the mirror's login, or a user that lately had root or restore, it could pass "
            "MongoDB's block after `mirror finish`, and be lost: {}",
            fmt::join(hosts, ", ")),
        "If no application runs a $merge on them,");
  }
  if (control.consents.contains(kUnblockedUsers)) return;
  if (const std::vector<std::string> users = UnblockedUsers(source); !users.empty()) {
    add(kUnblockedUsers,
        fmt::format("MongoDB cannot stop these users, and what they write there after `mirror "
                    "finish` is lost: {}",
                    fmt::join(users, ", ")),
        "Give applications other users. If none uses these,");
  }
}

}  // namespace

std::optional<Obstacle> Rivals::Find(Link& source, const Control& control) {
  const std::string problem =
      "another mirror moves or has moved some of this data, so the source does not take its writes";
  std::vector<WriteBlock> firms;
  for (WriteBlock& block : ListBlocks(source)) {
    if (block.name.empty() || control.HasNamed(block.name) || cleared_.contains(block.name) ||
        !ShareDatabases(control.scope, block.scope))
      continue;
    if (!AreOtherFirms(control.scope.where, block.scope.where)) {
      return Obstacle{problem, fmt::format("Mirror it from the set that does. If none should, run "
                                           "{} in the source.",
                                           HowToLift(source, block))};
    }
    firms.push_back(std::move(block));
  }
  if (!firms.empty() && ShareDocuments(source, control.scope, firms)) {
    return Obstacle{problem,
                    "Some of its documents also name that mirror's firm. Once that has left, run "
                    "`mirror remove` for it."};
  }
  for (const WriteBlock& block : firms) {
    if (!block.incoming) cleared_.insert(block.name);  // No document can enter a firm that leaves.
  }
  return std::nullopt;
}

std::optional<Obstacle> CheckTargetsBlocks(Link& target, const Control& control,
                                           const std::vector<WriteBlock>& blocks) {
  for (const WriteBlock& block : blocks) {
    if (IsReservation(block) || (control.guarded() && block.name == control.block)) continue;
    if (target.set().is_underway) {
      if (!ShareDatabases(control.scope, block.scope) ||
          AreOtherFirms(control.scope.where, block.scope.where))
        continue;
      return Obstacle{
          "the target refuses writes to some of this data, which has moved away from it",
          fmt::format("Use that mirror's --db and --where, or run {} there.",
                      HowToLift(target, block))};
    }
    if (control.consents.contains(kOpeningOthers) ||
        (block.name.empty() && control.guarded() && !OtherData(target, control.scope)))
      continue;
    return Obstacle{
        fmt::format("the target refuses writes, and MongoDB has one block for all its data. So "
                    "`mirror finish` would also open {}, and writes to an old copy are lost",
                    block.scope.database.empty()
                        ? "whatever has moved away from it"
                        : "its copy of " + block.scope.database + ", which has moved away"),
        fmt::format("Keep that data's applications away from the target, and give --accept {}.",
                    kOpeningOthers)};
  }
  return std::nullopt;
}

std::vector<Obstacle> CheckWriters(Link& source, Link& target, const Control& control,
                                   Rivals& rivals) {
  std::vector<Obstacle> obstacles;
  for (const auto& obstacle :
       {CheckTargetsBlocks(target, control, ListBlocks(target)), rivals.Find(source, control)}) {
    if (obstacle) obstacles.push_back(*obstacle);
  }
  if (!source.set().is_underway) CheckMongoDbSource(source, control, obstacles);
  return obstacles;
}

}  // namespace underway::mirror
