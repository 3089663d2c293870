#include "mirror/cutover.h"

#include <algorithm>
#include <thread>

#include "bson/fields.h"
#include "bson/json.h"
#include "collation/spec.h"
#include "mirror/plan.h"
#include "mirror/schema.h"
#include "mirror/users.h"

namespace underway::mirror {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 20ms;
constexpr auto kPausePollInterval = 2ms;
// Of `run`, while the target answers.
constexpr auto kLongestSilence = 15s;
constexpr auto kLongestCountedPoll = 200ms;

// By `_id`, since one statement may be too large to be atomic.
int64_t DeleteMatches(Link& link, const Namespace& ns, bson::View where) {
  const bson::Document batch_size = Command("batchSize", 1000).Finish();
  bson::Builder find = Command("find", ns.collection);
  find.Add("filter", where).Open("projection").Add("_id", 1).Close().AddAll(batch_size);
  const bson::Document command = find.Add("collation", collation::SpecOf(nullptr)).Finish();
  int64_t deleted = 0;
  link.Retry([&] {
    client::Cursor cursor(link, ns.database, command);
    do {
      std::string statements;
      for (const bson::Element& row : cursor.batch()) {
        bson::Builder statement(std::move(statements));
        statement.Open("q").AddAll(ToDocument(row)).AddAll(where).Close();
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

// The `run` of the next mirror may have failed or not yet begun. So one that has already passed
// does so again only while that holds, and if no other can be meant.
void CheckIsMeant(Link& source, Link& target, const Control& latest, const Scope& named) {
  const bool unnamed = named == Scope();
  const bool matches = latest.Moves(named);
  if (latest.stage != Stage::kFinished) {
    if (!unnamed && !matches) throw Halt("the mirror under way is of {}", latest.Describe());
    return;
  }
  const bool is_repeat = unnamed && !latest.reported && latest.scope.where.empty();
  if (!(matches || is_repeat) || !StillBlocks(source, latest) || OthersBlock(target, latest)) {
    throw Halt("no mirror to this target is under way. The last one, of {}, had already finished",
               latest.Describe());
  }
}

Control BeginPause(Link& source, Link& target, const std::string& id) {
  if (!TakePauseTurn(source, id)) {
    return FailFinish(source, target, id,
                      "another mirror of the source is in its pause. Repeat this once that one has "
                      "finished or been aborted",
                      [](const Control&) { return true; });
  }
  // MongoDB's one block may be another mirror's, or an operator's.
  const bool blocked = !source.set().is_underway && !source.Blocks().empty();
  return Update(target, id, [&](Control& now) {
    ++now.pauses;
    now.blocks_source |= !blocked;
    return std::exchange(now.stage, Stage::kStopping) == Stage::kReady;
  });
}

}  // namespace

Control RequireMirror(Link& source, Link& target) {
  Control control = RequireControl(target);
  if (control.source_id != source.set().id) {
    throw Halt("the target's mirror is from another set than --from, named {}",
               control.source_name);
  }
  return control;
}

std::optional<Clock::duration> Finish(Link& source, Link& target, const Scope& named,
                                      std::chrono::milliseconds longest_pause,
                                      const std::function<void(const Status&)>& show) {
  const Control latest = RequireMirror(source, target);
  CheckIsMeant(source, target, latest, named);
  const std::string& id = latest.id;
  Control control = Update(target, id, [&](Control& now) {
    if (now.stage != Stage::kRunning && now.stage != Stage::kReady) return false;
    now.stage = Stage::kComparing;
    ++now.comparisons;
    now.longest_pause_ms = longest_pause.count();
    now.failure.clear();
    return true;
  });
  const auto fail = [&](std::string_view why) {
    return FailFinish(source, target, id, why,
                      [&](const Control& now) { return now.revision == control.revision; });
  };
  std::optional<Clock::time_point> paused_at;
  Clock::duration silence{};
  for (Status status; control.finishing();) {
    const Clock::time_point began = Clock::now();
    if (control.stage != Stage::kStopping || !paused_at) paused_at = began;
    if (silence > kLongestSilence) {
      control = fail("`mirror run` is not going");
    } else if (control.stage == Stage::kReady) {
      control = BeginPause(source, target, id);
    } else if (began - *paused_at > longest_pause) {
      control = fail(kPauseTooLong);
    } else {
      std::this_thread::sleep_for(control.stage == Stage::kStopping ? kPausePollInterval
                                                                    : kPollInterval);
      const int64_t saved_ms = std::exchange(status, LoadRecord<Status>(target, id)).saved_ms;
      show(status);
      control = Update(target, id, [](Control&) { return false; });
      silence += std::min<Clock::duration>(Clock::now() - began, kLongestCountedPoll);
      if (status.saved_ms != saved_ms) silence = {};
    }
  }
  if (!control.passed()) {
    ReleaseSource(source, target, id);
    throw Halt("the finish has failed, and the source goes on: {}",
               control.stage == Stage::kRunning ? control.failure : "the mirror was aborted");
  }
  OpenTarget(target, id);
  const Clock::time_point opened = Clock::now();
  Update(target, id, [](Control& now) { return !std::exchange(now.reported, true); });
  EndPassedPause(source, id);
  return paused_at ? std::optional(opened - *paused_at) : std::nullopt;
}

Control FailFinish(Link& source, Link& target, const std::string& id, std::string_view why,
                   const std::function<bool(const Control&)>& applies) {
  Control control = Update(target, id, [&](Control& now) {
    if (!now.finishing() || !applies(now)) return false;
    now.stage = Stage::kRunning;
    now.failure = why;
    return true;
  });
  if (control.blocks_source) ReleaseSource(source, target, id);
  return control;
}

// The blocks are listed first, so that none of them belongs to a later pause than the record shows.
void ReleaseSource(Link& source, Link& target, const std::string& id, bool was_late) {
  const auto load = [&] { return Update(target, id, [](Control&) { return false; }); };
  const auto is_due = [](const Control& now) {
    return now.stage == Stage::kStopping || now.passed();
  };
  std::vector<catalog::WriteBlock> blocks;
  Control before;
  const auto must_lift = [&] { return !is_due(before) && (before.blocks_source || was_late); };
  source.Retry([&] {
    for (const auto& [name, operation] : source.PendingBlocks()) {
      before = load();
      if (!must_lift()) return;
      if (!before.HasSet({name})) continue;
      source.Run("admin", Command("killOp", 1).Add("op", operation).Finish());
      Fail(Code::kExceededTimeLimit, "the source is still setting the mirror's write block");
    }
    blocks = source.BlocksNow();
    before = load();
  });
  if (is_due(before)) return;
  if (!must_lift()) return EndPauseTurn(source, id);
  for (const catalog::WriteBlock& block : blocks) {
    if (before.HasSet(block)) source.LiftBlock(block.name);
  }
  const Control after = Update(target, id, [&](Control& now) {
    return now.pauses == before.pauses && std::exchange(now.blocks_source, false);
  });
  // MongoDB's block has no name, so a process that stood still may have lifted a later pause's.
  if (!source.set().is_underway && is_due(after)) {
    source.SetBlock(after.SourceBlock());
    return ReleaseSource(source, target, id, true);
  }
  EndPauseTurn(source, id);
}

void EndPassedPause(Link& source, const std::string& id) try {
  EndPauseTurn(source, id);
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): a repeated finish tries again.
}

void OpenTarget(Link& target, const std::string& id) {
  const Control control = Update(target, id, [](Control&) { return false; });
  if (control.stage != Stage::kAgreed) return;
  if (target.set().is_underway || control.returns) target.LiftBlock(id);
  for (const Pair& pair : LoadRecord<Contents>(target, id).pairs) {
    const Namespace ns = Namespace::Parse(pair.ns);
    for (const bson::Document& index : pair.held_expiry) {
      target.Change(ns.database, Command("collMod", ns.collection).Add("index", index));
    }
  }
  Update(target, id,
         [](Control& now) { return std::exchange(now.stage, Stage::kFinished) == Stage::kAgreed; });
}

Control Abort(Link& target) {
  Control control = Update(target, RequireControl(target).id, [](Control& now) {
    return std::exchange(now.stage, Stage::kAborted) < Stage::kAgreed;
  });
  if (!control.passed()) return control;
  OpenTarget(target, control.id);
  throw Halt(
      "the mirror has finished, so the target takes the writes. To go back, run a mirror the other "
      "way");
}

void Discard(Link& target, const std::string& id) {
  const Control control = Update(target, id, [](Control& now) {
    ++now.epoch;
    return std::exchange(now.stage, Stage::kDiscarding) >= Stage::kAborted;
  });
  if (control.stage != Stage::kDiscarding) throw Halt("`mirror run` has just resumed the mirror");
  if (target.set().is_underway) target.SetBlock(control.TargetBlock());
  Authorize(target, control);
  for (size_t session = 0; session < kSessions; ++session) TakeSession(target, control, session);
  const auto contents = LoadRecord<Contents>(target, id);
  const Listing listing = List(target, control.scope);
  std::set<std::string> copies;
  for (const Pair& pair : contents.pairs)
    copies.insert(CurrentUuid(target.set(), listing, pair.target_uuid));
  const bson::View where = control.scope.where;
  for (const auto& [name, listed] : listing) {
    const bool is_copy = copies.contains(listed.uuid);
    if (where.empty() && (is_copy || listed.is_view)) {
      target.Drop(Namespace::Parse(name));
    } else if (is_copy) {
      DeleteMatches(target, Namespace::Parse(name), where);
    }
  }
  if (!control.returns) DropUsers(target, contents.users);
  if (target.set().is_underway) target.LiftBlock(id);
  Forget(target, id);
}

// A mirror that brings the firm back lifts the block, and so voids the pass of these deletes.
int64_t RemoveFirm(Link& source, Link& target, const Scope& scope) {
  std::optional<int64_t> deleted;
  for (const Control& control : LoadFinished(target)) {
    const Scope asked{
        scope.database.empty() ? control.scope.database : scope.database, {}, scope.where};
    if (control.source_id != source.set().id || !control.Moves(asked) ||
        !StillBlocks(source, control))
      continue;
    Update(target, control.id, [](Control& now) { return !std::exchange(now.removed, true); });
    source.UsePass(control.SourceBlock().Pass());
    deleted = deleted.value_or(0);
    const std::vector<Pair> moved = LoadRecord<Contents>(target, control.id).pairs;
    for (const auto& [name, listed] : List(source, control.scope)) {
      if (std::ranges::count(moved, listed.uuid, &Pair::source_uuid) == 0) continue;
      *deleted += DeleteMatches(source, Namespace::Parse(name), scope.where);
    }
  }
  if (!deleted) {
    throw Halt("no mirror of {} from --from to --to has finished, or it has come back since",
               bson::ToJson(scope.where));
  }
  return *deleted;
}

}  // namespace underway::mirror
