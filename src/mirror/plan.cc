#include "mirror/plan.h"

#include <algorithm>

#include "bson/compare.h"
#include "mirror/schema.h"
#include "mirror/trials.h"
#include "mirror/users.h"

namespace underway::mirror {
namespace {

// The target has not changed since the two agreed, so only the source's changes are needed.
void PlanWayBack(Link& source, const Control& outward, Plan& plan) {
  plan.kind = Plan::Kind::kWayBack;
  plan.control.returns = true;
  plan.control.scope.except = plan.control.left_out = outward.scope.except;
  plan.start_time = outward.agreed_at;
  plan.contents = LoadRecord<Contents>(source, outward.id);
  const bool one_firm = !outward.scope.where.empty();
  for (Pair& pair : plan.contents.pairs) {
    std::swap(pair.source_uuid, pair.target_uuid);
    pair.shared = one_firm;
  }
}

// A restored set has the same collections under other UUIDs, and none of their history.
void AllowForRestore(Link& source, const Scope& scope, Plan& plan) {
  const Listing originals = List(source, scope);
  bool restored = false;
  for (Pair& pair : plan.contents.pairs) {
    const std::string uuid = CurrentUuid(source.set(), originals, pair.source_uuid);
    if (std::exchange(pair.source_uuid, uuid) == uuid) continue;
    restored = true;
    pair.uncopied = CutAt({});
    pair.copied = 0;
  }
  const auto is_view = [](const auto& entry) { return entry.second.is_view; };
  // With no collection to tell by, no history is needed either.
  if (restored || std::ranges::all_of(originals, is_view)) plan.start_time = source.CommittedTime();
  if (restored)
    plan.notes.emplace_back(
        "The source was restored, so all is read again, and what differs is copied.");
}

// Its records are then older than what the mirror has done to the source.
void RefuseRestoredTarget(Link& target, const Plan& plan) {
  const Listing copies = List(target, plan.control.scope);
  for (const Pair& pair : plan.contents.pairs) {
    if (CurrentUuid(target.set(), copies, pair.target_uuid) == pair.target_uuid) continue;
    throw Halt(
        "the target was restored in the middle of this mirror: run `mirror abort --discard`, and "
        "begin again");
  }
}

// What the target has under other names than the source is its own, and stays out of the mirror.
void SpareTargetsOwn(const Listing& originals, const Listing& copies, Scope& scope) {
  std::set<std::string> databases = {scope.database};
  for (const auto& [ns, original] : originals) databases.insert(Namespace::Parse(ns).database);
  for (const auto& [ns, copy] : copies) {
    const std::string database = Namespace::Parse(ns).database;
    if (!originals.contains(ns)) scope.except.insert(databases.contains(database) ? ns : database);
  }
}

void CheckRoom(Link& target, const Listing& copies, Plan& plan) {
  const Scope& scope = plan.control.scope;
  for (const auto& [ns, copy] : copies) {
    if (copy.is_view || !scope.Covers(ns) || !target.HasMatch(Namespace::Parse(ns), scope.where))
      continue;
    plan.obstacles.push_back(
        scope.where.empty()
            ? Obstacle{ns + " already has documents in the target", "Drop or rename it there."}
            : Obstacle{ns + " already has documents of this firm in the target",
                       "Delete them there. If the firm has moved away from there, use `mirror "
                       "remove`."});
  }
}

bool Overlap(const Scope& a, const Scope& b) {
  const bool other_firms =
      !a.where.empty() && !b.where.empty() && bson::Compare(a.where, b.where) != 0;
  return !other_firms && (a.database.empty() || b.Covers(a.database)) &&
         (b.database.empty() || a.Covers(b.database));
}

void CheckBlocks(Link& source, Link& target, Plan& plan) {
  for (const catalog::WriteBlock& block : target.Blocks()) {
    if (block.name.empty() || plan.control.Moves(block.scope) ||
        !Overlap(plan.control.scope, block.scope))
      continue;
    plan.obstacles.push_back(
        {"the target refuses writes to some of this data, which has moved away from it",
         fmt::format(
             R"(Use that mirror's --db and --where, or run {{liftWriteBlock: "{}"}} there.)",
             block.name)});
  }
  if (const auto name = OthersBlock(source, plan.control)) {
    plan.obstacles.push_back(
        {std::string(kNotTheWriter),
         fmt::format(
             R"(Mirror it from the set that does. If none should, run {{liftWriteBlock: "{}"}} in the source.)",
             *name)});
  }
}

void CheckSharedIndexes(Link& source, Link& target, const Listing& originals, Plan& plan) {
  Listing copies = List(target, plan.control.scope);
  for (const auto& [name, original] : originals) {
    const Namespace ns = Namespace::Parse(name);
    if (original.is_view || copies[name].uuid.empty()) continue;
    if (CollatorOf(original.options) != CollatorOf(copies[name].options)) {
      plan.obstacles.push_back({fmt::format("the sets differ in the default collation of {}", name),
                                "Make it the same in both first."});
    }
    const IndexSteps steps = PlanIndexes(ListIndexes(source, ns, Finished::kInTheSet),
                                         ListIndexes(target, ns, Finished::kOnTheLeader),
                                         {.only_add = true, .shared = true});
    for (const std::string& index : steps.unequal) {
      plan.obstacles.push_back({DescribeUnequal(ns, index), "Make it the same in both first."});
    }
  }
}

void CheckAdminDatabase(Link& source, Plan& plan) {
  const bson::Document list = Command("listCollections", 1).Add("nameOnly", true).Finish();
  source.ForEach("admin", list, [&](bson::View entry) {
    const std::string_view name = entry["name"].AsString();
    if (name.starts_with("system.") || IsOwnCollection(name)) return;
    plan.obstacles.push_back({fmt::format("admin.{} is in a database that is not mirrored", name),
                              "Rename it into another database, or use --db."});
  });
}

void CheckUsers(Link& source, Link& target, Plan& plan) {
  const UserSteps steps = PlanUsers(source, target, plan.control.scope, plan.contents.users);
  for (const std::string& problem : steps.refused) {
    plan.obstacles.push_back(
        {problem, "Change it, create a user of that name in the target, or use --no-users."});
  }
  if (steps.kept.empty()) return;
  plan.notes.push_back(
      fmt::format("These users keep the passwords and roles that they have in the target: {}.",
                  fmt::join(steps.kept, ", ")));
}

void NoteLimitsOfBlock(Link& source, Plan& plan) {
  if (source.set().is_underway) return;
  if (!source.Blocks().empty()) {
    plan.notes.emplace_back(
        "The source already refuses writes. Make sure that this data has not moved to another "
        "set.");
  }
  if (!plan.control.scope.database.empty()) {
    plan.notes.emplace_back(
        "`mirror finish` stops the writes to every database of a MongoDB source.");
  }
  if (const std::vector<std::string> users = UnblockedUsers(source); !users.empty()) {
    plan.notes.push_back(fmt::format(
        "MongoDB cannot stop the writes of these users, so no application may use them: {}.",
        fmt::join(users, ", ")));
  }
}

void Check(Link& source, Link& target, const Options& options, Plan& plan) {
  const Listing originals = List(source, plan.control.SourceScope());
  if (plan.kind == Plan::Kind::kFresh) {
    const Listing copies = List(target, options.scope);
    if (options.scope.where.empty()) SpareTargetsOwn(originals, copies, plan.control.scope);
    CheckRoom(target, copies, plan);
    if (originals.empty()) plan.notes.emplace_back("The source has no such collections yet.");
  }
  CheckBlocks(source, target, plan);
  TryDefinitions(source, target, originals, plan.obstacles);
  if (!options.scope.where.empty()) return CheckSharedIndexes(source, target, originals, plan);
  if (options.scope.database.empty()) CheckAdminDatabase(source, plan);
  if (options.users) CheckUsers(source, target, plan);
  NoteLimitsOfBlock(source, plan);
  if (plan.control.returns && !target.set().is_underway && !options.scope.database.empty()) {
    plan.notes.emplace_back(
        "`mirror finish` lets every database of a MongoDB target take writes, even one that has "
        "moved elsewhere.");
  }
}

}  // namespace

std::optional<std::string> OthersBlock(Link& link, const Control& control) {
  for (const catalog::WriteBlock& block : link.Blocks()) {
    if (!control.HasSet(block) && Overlap(control.scope, block.scope)) return block.name;
  }
  return std::nullopt;
}

bool StillBlocks(Link& source, const Control& finished) {
  return std::ranges::any_of(source.Blocks(), std::bind_front(&Control::HasSet, &finished));
}

Plan MakePlan(Link& source, Link& target, const Options& options, bool thorough) {
  const Scope& scope = options.scope;
  if (source.set().id == target.set().id) throw Halt("--from and --to name the same set");
  if (!scope.Covers(scope.database))
    throw Halt("the database {} cannot be mirrored", scope.database);
  if (!scope.where.empty() && !(source.set().is_underway && target.set().is_underway)) {
    throw Halt("--where needs Underway at both ends");
  }
  Plan plan{.last = LoadControl(target),
            .control = {.id = Hex(RandomBytes(12)),
                        .source_id = source.set().id,
                        .source_name = source.set().name,
                        .scope = scope}};
  if (const std::optional<Control>& last = plan.last) {
    const bool same = last->source_id == source.set().id && last->Moves(scope);
    if (last->stage != Stage::kFinished && (!same || last->stage == Stage::kDiscarding)) {
      throw Halt(
          "the target has an unfinished mirror of {}: finish it, or run `mirror abort --discard`",
          last->Describe());
    }
    if (same && (last->stage != Stage::kFinished || StillBlocks(source, *last))) {
      plan.kind = last->passed() ? Plan::Kind::kFinished : Plan::Kind::kResume;
      plan.control = *last;
      if (last->passed()) return plan;
      plan.contents = LoadRecord<Contents>(target, last->id);
      RefuseRestoredTarget(target, plan);
      if (!thorough) return plan;
    }
  }
  for (const Control& outward : LoadFinished(source)) {
    if (plan.kind != Plan::Kind::kResume && outward.agreed_at > plan.start_time &&
        outward.source_id == target.set().id && outward.Moves(scope) && !outward.removed &&
        StillBlocks(target, outward)) {
      PlanWayBack(source, outward, plan);
    }
  }
  if (plan.kind == Plan::Kind::kWayBack) AllowForRestore(source, scope, plan);
  Check(source, target, options, plan);
  return plan;
}

Control TakeOver(Link& source, Link& target, const Plan& plan) {
  const std::string& id = plan.control.id;
  if (plan.kind != Plan::Kind::kResume) {
    const bool returns = plan.kind == Plan::Kind::kWayBack;
    SaveRecord(target, id, plan.contents);
    SaveRecord(target, id, Checkpoint{returns ? plan.start_time : source.CommittedTime()});
    if (!Begin(target, plan.last, plan.control)) {
      Forget(target, id);
      throw Halt("another mirror to this target has just begun");
    }
  }
  Control control = Update(target, id, [](Control& now) {
    if (now.passed() || now.stage == Stage::kDiscarding) return false;
    ++now.epoch;
    // What the last process had compared is lost with it.
    now.stage = now.finishing() ? Stage::kComparing : Stage::kRunning;
    return true;
  });
  CheckOwner({.id = id, .epoch = control.epoch}, control);
  if (control.passed() || !target.set().is_underway) return control;
  target.SetBlock(control.TargetBlock());
  const std::vector<catalog::WriteBlock> blocks = target.Blocks();
  // This process may have stood still for long before it set the block.
  const std::optional<Control> now = LoadControl(target);
  if (!now || now->id != id || now->passed()) target.LiftBlock(id);
  CheckOwner(control, now);
  for (const catalog::WriteBlock& block : blocks) {
    if (!block.incoming && control.Moves(block.scope)) target.LiftBlock(block.name);
  }
  return control;
}

}  // namespace underway::mirror
