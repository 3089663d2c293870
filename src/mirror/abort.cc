#include "mirror/abort.h"

#include <algorithm>

#include "bson/fields.h"
#include "bson/json.h"
#include "collation/spec.h"
#include "mirror/cutover.h"
#include "mirror/departure.h"
#include "mirror/holds.h"
#include "mirror/late_changes.h"
#include "mirror/schema.h"
#include "mirror/users.h"
#include "mirror/witness.h"

namespace underway::mirror {
namespace {

// By `_id`, since one statement may be too large to be atomic.
int64_t DeleteMatches(Link& link, const Namespace& ns, bson::View where) {
  const bson::Document batch_size = Command("batchSize", 1000).Finish();
  bson::Builder find = Command("find", ns.collection);
  find.Add("filter", where).Open("projection").Add("_id", 1).Close().AddAll(batch_size);
  const bson::Document command = link.FinishRead(find.Add("collation", collation::SpecOf(nullptr)));
  int64_t deleted = 0;
  link.Retry([&] {
    client::Cursor cursor(link, ns.database, command);
    do {
      std::string statements;
      for (const bson::Element& row : cursor.batch()) {
        bson::Builder statement(std::move(statements));
        statement.Open("q").AddAll(ToDocument(row)).OpenArray("$and").Push(where).Close().Close();
        statements =
            statement.Add("limit", 1).Add("collation", collation::SpecOf(nullptr)).FinishBytes();
      }
      if (statements.empty()) continue;
      const bson::Document reply = link.WriteEach("delete", ns, {"deletes", statements});
      client::ThrowIfFailed(reply);
      deleted += ToInteger(bson::Field(reply, "n"));
    } while (cursor.Advance(batch_size));
  });
  return deleted;
}

// From the collections that had these UUIDs.
int64_t DeleteFirm(Link& link, const Scope& scope, const std::vector<std::string>& uuids) {
  const Listing listing = List(link, scope);
  std::set<std::string> current;
  for (const std::string& uuid : uuids) current.insert(CurrentUuid(link.set(), listing, uuid));
  int64_t deleted = 0;
  for (const auto& [name, listed] : listing) {
    if (current.contains(listed.uuid))
      deleted += DeleteMatches(link, Namespace::Parse(name), scope.WhereIn(name));
  }
  return deleted;
}

// Queries then need not look out for the firm's documents. An earlier release's block also learns
// where the firm went.
void NoteRemoval(Link& link, const std::string& new_set, WriteBlock block) {
  if (!KnowsDepartures(link)) return;
  block.moved_to = new_set;
  block.emptied = std::ranges::none_of(List(link, block.scope), [&](const auto& entry) {
    return !entry.second.is_view &&
           link.HasMatch(Namespace::Parse(entry.first), block.scope.WhereIn(entry.first));
  });
  SetBlock(link, block, block.epoch);
}

std::vector<std::string> Uuids(const Contents& contents, std::string Pair::* side) {
  std::vector<std::string> uuids;
  std::ranges::transform(contents.pairs, std::back_inserter(uuids), side);
  return uuids;
}

void DeleteCopy(Link& target, const Control& control, const Contents& contents) {
  if (!control.scope.where.empty()) {
    DeleteFirm(target, control.scope, Uuids(contents, &Pair::target_uuid));
    return;
  }
  const Listing listing = List(target, control.scope);
  std::set<std::string> copies;
  for (const Pair& pair : contents.pairs)
    copies.insert(CurrentUuid(target.set(), listing, pair.target_uuid));
  for (const auto& [name, listed] : listing) {
    if (copies.contains(listed.uuid) || (listed.is_view && contents.names.contains(name)))
      DropCopy(target, name, listed);
  }
  for (const Adopted& adopted : LoadRecords<Adopted>(target, control.id)) PutBack(target, adopted);
  DropUsers(target, contents.users);
}

// The collections that a firm's move has made stay, and other firms may come to rely on their
// indexes. Returns what to tell the operator of those that it could not make unique.
std::string EnforceIndexes(Link* source, Link& target, const Contents& contents) {
  std::vector<std::string> left;
  for (const Pair& pair : contents.pairs) {
    if (pair.shared) continue;
    const Namespace ns = Namespace::Parse(pair.ns);
    try {
      if (source == nullptr) Fail(Code::kHostUnreachable, "the source is absent");
      const Listing originals = List(*source, {.database = ns.database});
      const auto original = originals.find(pair.ns);
      if (original == originals.end() || original->second.uuid != pair.source_uuid) {
        Fail(Code::kNamespaceNotFound, "its original has gone");
      }
      MatchIndexes(*source, target, ns, pair.target_uuid,
                   {.enforce = true, .only_add = true, .only_unique = true});
    } catch (const Error&) {
      left.push_back(pair.ns);
    }
  }
  if (left.empty()) return "";
  return fmt::format(" The indexes that the move has made in {} may not be unique.",
                     fmt::join(left, ", "));
}

// For a copy that stays without its mirror. Returns what to tell the operator.
std::string LeaveCopy(Link& target, const Control& control) {
  const std::vector<std::string> left =
      RestoreNames(target, control.scope, LoadRecord<Contents>(target, control.id).pairs);
  ResumeExpiry(target, control.id);
  if (left.empty()) return "";
  return fmt::format(" A rename or a drop was cut short, and {}.", fmt::join(left, ", and "));
}

// No `run` can resume it after this.
Control BeginDiscard(Link& target, const Control& aborted) {
  Control control = Update(target, aborted.id, [&](Control& now) {
    now.block = aborted.block;
    now.departure = aborted.departure;
    now.epoch = std::max(now.epoch, aborted.epoch) + 1;
    return std::exchange(now.stage, Stage::kDiscarding) >= Stage::kAborted;
  });
  if (control.stage != Stage::kDiscarding) throw Halt("`mirror run` has just resumed the mirror");
  return control;
}

// The data has not come back, so the target must go on refusing it.
void HandBack(Link& target, const Control& control, WriteBlock departure) {
  departure.epoch = control.epoch + kSealed;
  departure.incoming = false;
  departure.emptied.reset();  // The mirror may have left documents, under its own keys.
  departure.scope.keys = control.scope.keys;
  std::erase_if(departure.scope.keys,
                [&](auto& key) { return !departure.scope.Covers(key.first); });
  const bool is_own = departure.name == control.block;
  SetBlock(target, departure, is_own ? control.epoch : kNoBlock);
  if (!is_own) LiftBlock(target, control.TargetBlock());
}

// Forgets an aborted mirror, and says what became of the copy. `source` may be null.
std::string Discard(Link* source, Link& target, const Control& aborted, bool deletes) {
  const std::string& id = aborted.id;
  Control control = BeginDiscard(target, aborted);
  if (control.returns && !control.departure) control.departure = control.TargetBlock();
  if (!TakeTargetsBlock(target, control)) {
    const std::string remark = LeaveCopy(target, control);
    Forget(target, id);
    return "The mirror is forgotten. Nothing was deleted, since the target no longer had its write "
           "block." +
           remark;
  }
  Link owner(target.set());
  Authorize(owner, control);
  for (size_t session = 0; session < kSessions; ++session) TakeSession(owner, control, session);
  const auto contents = LoadRecord<Contents>(target, id);
  std::string remark;
  if (deletes && !control.returns) {
    DeleteCopy(owner, control, contents);
  } else {
    remark = LeaveCopy(owner, control);
    // For `remove`, or the next way back.
    if (control.departure) SaveRecord(owner, control.departure->name, contents);
  }
  if (deletes && !control.scope.where.empty()) remark += EnforceIndexes(source, owner, contents);
  if (control.departure) {
    HandBack(target, control, *control.departure);
  } else if (control.guarded()) {
    LiftBlock(target, control.TargetBlock());
  }
  Forget(target, id);
  if (deletes && !control.returns) return "The target's copy is deleted." + remark;
  return control.departure
             ? "The target keeps its old copy, and still refuses writes to it." + remark
             : "The target keeps its copy, and takes writes to it." + remark;
}

bool HasLostChanges(Link& source, Link& target, const Control& control) try {
  const int64_t count = LoadRecord<Checkpoint>(target, control.id).source_count;
  // A restored target has a new id.
  const Witness witness(source.set(), Set{.id = control.target_id}, count, {});
  return false;
} catch (const Halt&) {
  return true;
}

// Throws Halt if the copy may be the only one, or the live one. `source` is null if it is absent.
void RequireSpareCopy(Link* source, Link& target, const Control& control) {
  const std::string_view doubt =
      source == nullptr                          ? "--from is not that set, or does not answer"
      : !control.guarded()                       ? "MongoDB has not kept applications away from it"
      : HasLostChanges(*source, target, control) ? "the source has lost changes that it has"
                                                 : "";
  if (doubt.empty()) return;
  throw Halt(
      "nothing was deleted, since the target's copy of {} may be live data: {}. `mirror abort "
      "--forget` keeps it, and --accept-data-loss deletes it",
      control.Describe(), doubt);
}

// A mirror that has agreed can be given up only if its source takes writes again and its target was
// never opened. The block's next epoch fails any process that is about to open it.
Control RecordAbort(std::optional<Link>& source, Link& target, const Control& latest) {
  bool undone = false;
  if (latest.stage == Stage::kAgreed && source && source->set().id == latest.source_id &&
      !FindDeparture(*source, target, latest)) {
    Control next = latest;
    ++next.epoch;
    undone = TakeTargetsBlock(target, next);
  }
  Control control = Update(target, latest.id, [&](Control& now) {
    if (undone) ++now.epoch;
    return std::exchange(now.stage, Stage::kAborted) < (undone ? Stage::kFinished : Stage::kAgreed);
  });
  if (!control.passed()) return control;
  OpenTarget(target, control.id);
  throw Halt(
      "the mirror has finished, so the target takes the writes. To go back, run a mirror the other "
      "way");
}

}  // namespace

std::string Abort(const std::function<Set()>& connect_source, Link& target,
                  const AbortOptions& options) {
  RequireConditionalBlocks(target);
  const Control latest = RequireControl(target);
  std::optional<Link> source;
  std::string trouble;
  const auto has_source = [&] {
    try {
      if (!source && trouble.empty()) source.emplace(connect_source());
    } catch (const Error& error) {
      trouble = error.what();
    }
    return source && source->set().id == latest.source_id;
  };
  const bool needs_spare = options.discard && !options.accept_data_loss && !latest.returns;
  if (needs_spare && !latest.passed() && !HasLapsed(target, latest))
    RequireSpareCopy(has_source() ? &*source : nullptr, target, latest);
  if (latest.stage == Stage::kAgreed) has_source();
  Control control = RecordAbort(source, target, latest);
  EndTransactions(target, control);

  // A restored source has the blocks too. One that is gone for good must not hold the target up.
  const bool reached = (control.pauses > 0 || control.target_id != target.set().id) && has_source();
  const bool insists = options.forget || options.accept_data_loss;
  std::string outcome = "The source goes on.";
  if (source && !ReleaseSource(*source, target, control.id)) {
    outcome =
        "The source still refuses writes, since this mirror may have finished after the target's "
        "record of it was copied. If no other set takes them, lift the source's block by hand.";
    if (!insists) throw Halt("the mirror is aborted. {}", outcome);
  } else if (!reached && control.may_block_source()) {
    outcome = "Its source was not reached, and may still refuse writes.";
    if (!insists) {
      throw Halt("the mirror is aborted. {} Repeat this once it answers: {}", outcome,
                 source ? "--from is another set" : trouble);
    }
  }
  if (reached && holds::AwaitsBlock(*source, [&](auto& name) { return control.HasNamed(name); })) {
    outcome += " A request to block its writes may still arrive. If it does, run " +
               std::string(options.discard || options.forget
                               ? "{setUserWriteBlockMode: 1, global: false} there."
                               : "this again.");
  }
  if (const auto late = SweepLateChanges(target).pending; late && options.forget)
    outcome += fmt::format(" The mirror's {} may still reach the target.", *late);
  if (!options.discard && !options.forget) {
    return "Aborted. " + outcome +
           " The target keeps its copy, for `mirror run` to resume or --discard to give up.";
  }
  const bool reads_source = options.discard && !control.scope.where.empty() && has_source();
  return fmt::format("Aborted. {} {}", outcome,
                     Discard(reads_source ? &*source : nullptr, target, control, options.discard));
}

void ForgetLapsed(Link& target, const std::string& id) {
  BeginDiscard(target, Update(target, id, [](Control& now) {
                 return std::exchange(now.stage, Stage::kAborted) < Stage::kAgreed;
               }));
  ResumeExpiry(target, id);
  Forget(target, id);
}

// A mirror that brings the firm back takes the block over, and so voids the pass of these deletes.
int64_t RemoveFirm(Link& source, Link& target, const Scope& scope) {
  std::optional<int64_t> deleted;
  for (const Control& control : LoadFinished(target)) {
    const Scope asked{
        scope.database.empty() ? control.scope.database : scope.database, {}, scope.where};
    const auto block = control.Moves(asked) ? FindDeparture(source, target, control) : std::nullopt;
    if (!block) continue;
    if (block->incoming) {
      throw Halt(
          "a mirror is bringing {} back. To give that up, run `mirror abort --discard` with its "
          "--from and --to",
          bson::ToJson(scope.where));
    }
    Update(target, control.id, [](Control& now) { return !std::exchange(now.removed, true); });
    source.UsePass(block->Pass());
    auto uuids = Uuids(LoadRecord<Contents>(target, control.id), &Pair::source_uuid);
    // A way back that was given up may have made more.
    std::ranges::move(Uuids(LoadRecord<Contents>(source, block->name), &Pair::target_uuid),
                      std::back_inserter(uuids));
    deleted = deleted.value_or(0) + DeleteFirm(source, block->scope, uuids);
    NoteRemoval(source, target.set().name, *block);
  }
  if (!deleted) {
    throw Halt("no mirror of {} from --from to --to has finished, or it has come back since",
               bson::ToJson(scope.where));
  }
  return *deleted;
}

}  // namespace underway::mirror
