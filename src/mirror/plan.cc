#include "mirror/plan.h"

#include <algorithm>
#include <ranges>

#include "mirror/abort.h"
#include "mirror/departure.h"
#include "mirror/firm.h"
#include "mirror/holds.h"
#include "mirror/login.h"
#include "mirror/schema.h"
#include "mirror/trials.h"
#include "mirror/users.h"
#include "mirror/writers.h"

namespace underway::mirror {
namespace {

// A firm's move follows no drop or rename, but either set may have had some since the last one. A
// collection that has another's name by now is read again on both sides.
void PairByName(Listing originals, const Listing& copies, std::vector<Pair>& pairs) {
  EraseUnfinishedOutputs(originals);
  const std::vector<Pair> before = std::exchange(pairs, {});
  for (const auto& [ns, original] : originals) {
    const auto copy = copies.find(ns);
    if (original.is_view || copy == copies.end() || copy->second.is_view) continue;
    const Pair fresh{ns,       original.uuid, copy->second.uuid, /*shared=*/true, /*found=*/true,
                     CutAt({})};
    const auto kept = std::ranges::find_if(before, [&](const Pair& pair) {
      return pair.source_uuid == fresh.source_uuid && pair.target_uuid == fresh.target_uuid;
    });
    pairs.emplace_back(kept == before.end() ? fresh : *kept).ns = ns;
  }
}

// A way back has the keys of the move out. It may add or change one where the old set has nothing
// of the firm by either, and then reads that collection.
void InheritKeys(Link& target, const Control& outward, Plan& plan) {
  Scope& scope = plan.control.scope;
  plan.control.leaves.insert(outward.leaves.begin(), outward.leaves.end());
  scope.keys.insert(outward.scope.keys.begin(), outward.scope.keys.end());
  for (const std::string& name : scope.keys | std::views::keys) {
    if (scope.KeyIn(name) == outward.scope.KeyIn(name)) continue;
    const Namespace ns = Namespace::Parse(name);
    if (target.HasMatch(ns, outward.scope.WhereIn(name)) ||
        target.HasMatch(ns, scope.WhereIn(name))) {
      throw Halt(
          "the firm left with another key for {}, where the target has documents of it. "
          "Run `mirror remove` for the move out first",
          name);
    }
    std::erase_if(plan.contents.pairs, [&](const Pair& pair) { return pair.ns == name; });
  }
}

// The target has not changed since the two agreed, so only the source's changes are needed. That
// does not hold after an earlier way back, nor for a restored source, which has the same
// collections under other UUIDs and none of their history.
void PlanWayBack(Link& source, Link& target, const Reversed& reversed, Plan& plan) {
  const Control& outward = reversed.outward;
  plan.kind = Plan::Kind::kWayBack;
  plan.control.returns = true;
  plan.control.scope.except = plan.control.left_out = outward.scope.except;
  plan.control.TakeDeparture(reversed.departure);
  plan.contents = LoadRecord<Contents>(target, reversed.departure.name);
  bool reads_all = !plan.contents.pairs.empty();
  if (!reads_all) {
    plan.contents = LoadRecord<Contents>(source, outward.id);
    for (Pair& pair : plan.contents.pairs) std::swap(pair.source_uuid, pair.target_uuid);
  }
  const Listing originals = List(source, outward.scope);
  const Listing copies = List(target, outward.scope);
  for (Pair& pair : plan.contents.pairs) {
    pair.shared = !outward.scope.where.empty();
    pair.held_expiry.clear();
    pair.target_uuid = CurrentUuid(target.set(), copies, pair.target_uuid);
    const std::string uuid = CurrentUuid(source.set(), originals, pair.source_uuid);
    reads_all |= std::exchange(pair.source_uuid, uuid) != uuid;
    if (!reads_all) continue;
    pair.uncopied = CutAt({});
    pair.copied = 0;
  }
  InheritKeys(target, outward, plan);
  if (!outward.scope.where.empty()) PairByName(originals, copies, plan.contents.pairs);
  const auto is_view = [](const auto& entry) { return entry.second.is_view; };
  // With no collection to tell by, no history is needed either.
  plan.start_time = reads_all || std::ranges::all_of(originals, is_view) ? source.CommittedTime()
                                                                         : outward.agreed_at;
  if (!reads_all) return;
  plan.notes.emplace_back(
      "The source was restored, or an earlier way back was given up. So all is read again, and "
      "what differs is copied.");
}

// Its records are then older than what the mirror has done to the source.
void RefuseRestoredTarget(Link& target, const Plan& plan) {
  if (plan.control.target_id != target.set().id) {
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
    if (copy.is_view || !scope.Covers(ns) ||
        !target.HasMatch(Namespace::Parse(ns), scope.WhereIn(ns)))
      continue;
    plan.obstacles.push_back(
        scope.where.empty()
            ? Obstacle{ns + " already has documents in the target",
                       "Rename it there, or use another target. Drop it only if you are sure that "
                       "it is not live data."}
            : Obstacle{ns + " already has documents of this firm in the target",
                       "Delete them there. If the firm has moved away from there, use `mirror "
                       "remove`."});
  }
}

// The way back would make them live again, and nothing would compare them.
void CheckStaleDocuments(Link& target, Plan& plan) {
  const Scope& scope = plan.control.scope;
  Listing copies = List(target, scope);
  EraseUnfinishedOutputs(copies);
  for (const Pair& pair : plan.contents.pairs) copies.erase(pair.ns);
  for (const auto& [ns, copy] : copies) {
    if (copy.is_view || !target.HasMatch(Namespace::Parse(ns), scope.WhereIn(ns))) continue;
    plan.obstacles.push_back(
        {ns +
             " has old documents of this firm in the target, and the source has no such collection",
         "If either set has renamed it, give it the same name in both. To have those documents "
         "deleted, create it in the source, empty."});
  }
}

// Data that returns by any route takes over the block that it left behind.
void ChooseBlock(Link& target, Control& control) {
  for (const WriteBlock& block : ListBlocks(target)) {
    if (!block.name.empty() && !block.incoming && !IsUnsealed(block) &&
        control.Moves(block.scope) &&
        (block.emptied.value_or(false) ||
         std::ranges::includes(control.scope.keys, block.scope.keys)) &&
        std::ranges::includes(block.scope.except, control.scope.except)) {
      return control.TakeDeparture(block);
    }
  }
  if (!target.set().is_underway) return;
  control.block = control.id;
  control.epoch = kReserved;
}

void CheckShared(Link& source, Link& target, const Listing& originals, Plan& plan) {
  const Listing copies = List(target, plan.control.scope);
  for (const auto& [name, original] : originals) {
    const Namespace ns = Namespace::Parse(name);
    const auto copy = copies.find(name);
    if (copy == copies.end()) continue;
    if (const auto problem = DescribeUnequal(name, original, copy->second))
      plan.obstacles.push_back({*problem, "Make it the same in both first."});
    if (original.is_view || copy->second.is_view) continue;
    Indexes indexes = ListIndexes(source, ns, Finished::kInTheSet);
    const Indexes own = ListIndexes(target, ns, Finished::kOnTheLeader);
    IndexSteps steps =
        PlanIndexes(indexes, own, {.only_add = true, .shared = target.HasMatch(ns, {})});
    steps.unequal.merge(StricterIndexes(indexes, own));
    // An empty collection may gain unique indexes. An expiry would delete what others write there.
    std::erase_if(indexes, [](bson::View index) { return index["expireAfterSeconds"].missing(); });
    steps.unequal.merge(PlanIndexes(indexes, own, {.only_add = true, .shared = true}).unequal);
    for (const std::string& index : steps.unequal) {
      plan.obstacles.push_back({DescribeUnequal(ns, index), "Make it the same in both first."});
    }
  }
}

// MongoDB keeps collections of its own in the other two, and Underway has only those of
// applications.
void CheckUnmirroredDatabases(Link& source, Plan& plan) {
  const bson::Document list = Command("listCollections", 1).Add("nameOnly", true).Finish();
  for (const std::string_view database : {"admin", "config", "local"}) {
    if (database != "admin" && !source.set().is_underway) continue;
    source.ForEach(database, list, [&](bson::View entry) {
      const std::string_view name = entry["name"].AsString();
      if (name.starts_with("system.") || IsOwnCollection(name)) return;
      plan.obstacles.push_back(
          {fmt::format("{}.{} is in a database that is not mirrored", database, name),
           "Rename it into another database, or use --db."});
    });
  }
}

void CheckUsers(Link& source, Link& target, Plan& plan) {
  const UserSteps steps = PlanUsers(source, target, plan.control, plan.contents);
  for (const std::string& problem : steps.refused) {
    plan.obstacles.push_back(
        {problem, "Change it, create a user of that name in the target, or use --no-users."});
  }
  if (!steps.reduced.empty()) {
    plan.notes.push_back(fmt::format("MongoDB lacks some roles, so these users go back: {}.",
                                     fmt::join(steps.reduced, ", ")));
  }
  if (steps.kept.empty()) return;
  plan.notes.push_back(
      fmt::format("These users keep the passwords and roles that they have in the target: {}.",
                  fmt::join(steps.kept, ", ")));
}

void Check(Link& source, Link& target, const Options& options, Plan& plan) {
  const Listing originals = List(source, plan.control.SourceScope());
  if (plan.kind == Plan::Kind::kFresh) {
    const Listing copies = List(target, options.scope);
    if (options.scope.where.empty()) {
      SpareTargetsOwn(originals, copies, plan.control.scope);
      CheckNames(originals, copies, plan.obstacles);
    }
    CheckRoom(target, copies, plan);
    ChooseBlock(target, plan.control);
    if (!plan.control.guarded() && FindBlock(target, "")) {
      plan.notes.push_back(
          fmt::format("If this is a way back, and the target has refused writes ever since the "
                      "move, its oplog may be too short to show that. Then give --accept {}.",
                      kUnknownBlock));
    }
    if (originals.empty()) plan.notes.emplace_back("The source has no such collections yet.");
  }
  Rivals rivals;
  std::ranges::move(CheckWriters(source, target, plan.control, rivals),
                    std::back_inserter(plan.obstacles));
  if (!source.set().is_underway && !source.topology()->uri().user.empty()) {
    plan.notes.push_back(
        fmt::format("While MongoDB refuses writes, {} has the role {} in place of root, so that it "
                    "cannot write "
                    "there either.",
                    LoginOf(source), kRootsStandIn));
  }
  TryDefinitions(source, target, originals, plan.obstacles);
  if (!options.scope.where.empty()) {
    if (plan.kind == Plan::Kind::kWayBack) CheckStaleDocuments(target, plan);
    std::ranges::move(CheckKeys(source, plan.control), std::back_inserter(plan.obstacles));
    const Reach reach = FindReach(source, plan.control);
    if (reach.obstacle) plan.obstacles.insert(plan.obstacles.begin(), *reach.obstacle);
    if (!reach.note.empty()) plan.notes.push_back(reach.note);
    return CheckShared(source, target, originals, plan);
  }
  if (options.scope.database.empty()) CheckUnmirroredDatabases(source, plan);
  if (options.users) CheckUsers(source, target, plan);
}

// Returns whether the target's latest mirror is the one that is asked for, and sets the plan if so.
bool PlanToGoOn(Link& source, Link& target, const Options& options, Control last, Plan& plan) {
  const bool same = last.source_id == source.set().id && last.Moves(options.scope);
  last.consents.insert(options.consents.begin(), options.consents.end());
  last.leaves.insert(options.leaves.begin(), options.leaves.end());
  if (last.stage == Stage::kFinished) {
    if (!same || !StillHolds(source, target, last)) return false;
  } else if (same && last.stage == Stage::kAgreed) {
    if (!FindDeparture(source, target, last)) throw Halt("{}", kLiftedAfterAgreeing);
  } else {
    if (!last.passed() && HasLapsed(target, last)) {
      // Its record is all that can release its source, and a `run` that is only started again must
      // not turn into a new mirror onto live data.
      if (!last.may_block_source() &&
          (!same || FindReversed(source, target, options.scope, options.consents)))
        return false;
      throw Halt("the target has an unfinished mirror of {}, but {}", last.Describe(), kLapsed);
    }
    if (!same || last.stage == Stage::kDiscarding) {
      throw Halt(
          "the target has an unfinished mirror of {}: finish it, or run `mirror abort --discard` "
          "with that set as --from",
          last.Describe());
    }
    if (!std::ranges::includes(last.scope.keys, options.scope.keys)) {
      throw Halt(
          "this move began with other keys. To change them, run `mirror abort --discard`, and "
          "begin again");
    }
  }
  plan.kind = last.passed() ? Plan::Kind::kFinished : Plan::Kind::kResume;
  plan.control = std::move(last);
  return true;
}

void BeginMirror(Link& source, Link& target, const Plan& plan) {
  const Control& control = plan.control;
  std::optional<Control> last = plan.last;
  if (last && last->stage != Stage::kFinished) {
    ForgetLapsed(target, last->id);
    last.reset();
  }
  const bool reserves = control.block == control.id;
  if (reserves) SetBlock(target, Reservation(control.block), kNoBlock);
  SaveRecord(target, control.id, plan.contents);
  SaveRecord(target, control.id,
             Checkpoint{control.returns ? plan.start_time : source.CommittedTime()});
  if (Begin(target, last, control)) return;
  if (reserves) LiftBlock(target, Reservation(control.block));
  Forget(target, control.id);
  throw Halt("another mirror to this target has just begun");
}

// What the last epoch had compared is lost with it.
void BeginEpoch(Control& control) {
  ++control.epoch;
  control.stage = control.finishing() ? Stage::kComparing : Stage::kRunning;
}

void RequireTargetsBlock(Link& target, const Control& control) {
  if (control.passed() || TakeTargetsBlock(target, control)) return;
  CheckOwner(control, LoadControl(target));
  throw Halt("{}", kLapsed);
}

}  // namespace

bool StillHolds(Link& source, Link& target, const Control& finished) {
  if (!finished.is_of_0_6_0() && finished.target_id != target.set().id) return false;
  if (!FindDeparture(source, target, finished, finished.consents)) return false;
  const std::vector<WriteBlock> blocks = ListBlocks(target);
  if (target.set().is_underway ? CheckTargetsBlocks(target, finished, blocks).has_value()
                               : !std::ranges::all_of(blocks, IsReservation))
    return false;
  const std::vector<Pair> pairs = LoadRecord<Contents>(target, finished.id).pairs;
  const Listing copies = List(target, finished.scope);
  return pairs.empty() ||
         std::ranges::any_of(pairs, [&](const Pair& pair) { return copies.contains(pair.ns); });
}

Plan MakePlan(Link& source, Link& target, const Options& options, bool thorough) {
  const Scope& scope = options.scope;
  if (source.set().id == target.set().id) throw Halt("--from and --to name the same set");
  if (!scope.where.empty() && !(source.set().is_underway && target.set().is_underway)) {
    throw Halt("--where needs Underway at both ends");
  }
  RequireConditionalBlocks(source);
  RequireConditionalBlocks(target);
  for (Link* const link : {&source, &target}) {
    if (!scope.where.empty() && !KnowsDepartures(*link))
      throw Halt("--where needs release 0.7.0 on every member of the set {}", link->set().name);
  }
  if (!target.set().is_underway && options.consents.contains(kUnknownBlock)) {
    const Control asked{.scope = scope};
    holds::Vouch(target, [&](const WriteBlock& block) { return asked.Moves(block.scope); });
  }
  Plan plan{.last = LoadControl(target),
            .control = {.id = Hex(RandomBytes(12)),
                        .source_id = source.set().id,
                        .source_name = source.set().name,
                        .target_id = target.set().id,
                        .consents = options.consents,
                        .leaves = options.leaves,
                        .scope = scope}};
  if (plan.last && PlanToGoOn(source, target, options, *plan.last, plan)) {
    if (plan.kind == Plan::Kind::kFinished) return plan;
    plan.contents = LoadRecord<Contents>(target, plan.control.id);
    RefuseRestoredTarget(target, plan);
    if (!thorough) return plan;
  } else if (const auto reversed = FindReversed(source, target, scope, options.consents)) {
    PlanWayBack(source, target, *reversed, plan);
  }
  Check(source, target, options, plan);
  return plan;
}

bool TakeTargetsBlock(Link& target, const Control& control) {
  if (!control.guarded()) return !HasLapsed(target, control);
  while (true) {
    const std::optional<WriteBlock> block = FindBlock(target, control.block);
    if (!block || block->epoch >= control.epoch)
      return block && block->incoming && block->epoch == control.epoch;
    if (SetBlock(target, control.TargetBlock(), block->epoch)) return true;
  }
}

Control TakeOver(Link& source, Link& target, const Plan& plan) {
  const Control& planned = plan.control;
  if (plan.kind != Plan::Kind::kResume) BeginMirror(source, target, plan);
  Control control = Update(target, planned.id, [&](Control& now) {
    if (now.passed() || now.stage == Stage::kDiscarding) return false;
    now.consents.insert(planned.consents.begin(), planned.consents.end());
    now.leaves.insert(planned.leaves.begin(), planned.leaves.end());
    now.epoch = std::max(now.epoch, planned.epoch);
    BeginEpoch(now);
    return true;
  });
  CheckOwner({.id = planned.id, .epoch = control.epoch}, control);
  RequireTargetsBlock(target, control);
  // The move out may have had another login, or been made by release 0.6.0.
  if (control.guarded() && !control.passed()) BlockLogin(target);
  return control;
}

void TakeOverAgain(Link& target, Control& own) {
  own = Update(target, own.id, [&](Control& now) {
    // Only this process renews its epoch, so an earlier attempt has lost its reply.
    const bool is_renewed = now.epoch == own.epoch + 1 && now.renewed_epoch == now.epoch;
    if (is_renewed) own.epoch = now.epoch;
    CheckOwner(own, now);
    if (now.passed() || is_renewed) return false;
    BeginEpoch(now);
    now.renewed_epoch = now.epoch;
    return true;
  });
  RequireTargetsBlock(target, own);
}

}  // namespace underway::mirror
