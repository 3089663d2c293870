#include "mirror/cutover.h"

#include <algorithm>
#include <thread>

#include "bson/fields.h"
#include "mirror/departure.h"
#include "mirror/firm.h"
#include "mirror/holds.h"
#include "mirror/late_changes.h"
#include "mirror/schema.h"

namespace underway::mirror {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 20ms;
constexpr auto kPausePollInterval = 2ms;
// Of `run`, while the target answers.
constexpr auto kLongestSilence = 15s;
constexpr auto kLongestCountedPoll = 200ms;
constexpr auto kLongestLift = 5s;

std::string AsError(Obstacle obstacle) {
  obstacle.remedy.pop_back();  // Its full stop.
  return obstacle.problem + ". " + obstacle.remedy;
}

// The `run` of the next mirror may have failed or not yet begun. So one that has already passed
// does so again only while that holds, and if no other can be meant.
void CheckIsMeant(Link& source, Link& target, const Control& latest, const Scope& named) {
  const bool unnamed = named == Scope();
  const bool matches = latest.Moves(named);
  if (latest.stage == Stage::kFinished) {
    const bool is_repeat = unnamed && !latest.reported && latest.scope.where.empty();
    if ((matches || is_repeat) && StillHolds(source, target, latest)) return;
    throw Halt("no mirror to this target is under way. The last one, of {}, had already finished",
               latest.Describe());
  }
  if (!unnamed && !matches) throw Halt("the mirror under way is of {}", latest.Describe());
  if (!std::ranges::includes(latest.scope.keys, named.keys))
    throw Halt("the move under way began with other keys");
  if (latest.stage == Stage::kAgreed) {
    if (!FindDeparture(source, target, latest)) throw Halt("{}", kLiftedAfterAgreeing);
  } else if (latest.stage == Stage::kRunning && HasLapsed(target, latest)) {
    throw Halt("{}", kLapsed);
  }
}

// Returns the record once the finish has passed or failed.
Control AwaitOutcome(Link& source, Link& target, Control control, const FinishOptions& options,
                     std::optional<Clock::time_point>& paused_at) try {
  const std::string id = control.id;
  const auto fail = [&](std::string_view why) {
    return FailFinish(source, target, id, why,
                      [&](const Control& now) { return now.revision == control.revision; });
  };
  Clock::duration silence{};
  for (Status status; control.finishing();) {
    const Clock::time_point began = Clock::now();
    if (control.stage != Stage::kStopping || !paused_at) paused_at = began;
    if (silence > kLongestSilence) {
      control = fail("`mirror run` is not going");
    } else if (control.stage == Stage::kReady) {
      control = Update(target, id, [](Control& now) {
        ++now.pauses;
        return std::exchange(now.stage, Stage::kStopping) == Stage::kReady;
      });
    } else if (began - *paused_at > options.longest_pause) {
      control = fail(kPauseTooLong);
    } else {
      std::this_thread::sleep_for(control.stage == Stage::kStopping ? kPausePollInterval
                                                                    : kPollInterval);
      const int64_t saved_ms = std::exchange(status, LoadRecord<Status>(target, id)).saved_ms;
      options.show(status);
      control = Reload(target, id);
      silence += std::min<Clock::duration>(Clock::now() - began, kLongestCountedPoll);
      if (status.saved_ms != saved_ms) silence = {};
    }
  }
  return control;
} catch (const Halt&) {
  throw;
} catch (const Error& error) {
  Fail(error.code(),
       "the outcome is unknown, and the finish may yet pass. Repeat it, or run `mirror abort`, "
       "once both sets answer: {}",
       error.what());
}

// A record in a backup or a dump knows nothing of what the mirror has done since.
bool IsOriginal(Link& target, const Control& control) {
  return control.target_id == target.set().id && !HasLapsed(target, control);
}

void LiftTargetsBlock(Link& target, const Control& control) {
  if (target.set().is_underway) {
    if (!LiftBlock(target, control.TargetBlock()) && FindBlock(target, control.block))
      throw Halt("{}", kLiftedAfterAgreeing);
    return;
  }
  holds::LiftAll(target, [&](const std::vector<WriteBlock>& blocks) {
    const Control now = Reload(target, control.id);
    if (now.stage != Stage::kAgreed) return false;
    if (now.guarded()) {
      const auto own = std::ranges::find(blocks, now.block, &WriteBlock::name);
      if (own == blocks.end()) return false;
      if (own->epoch != now.epoch) throw Halt("{}", kLiftedAfterAgreeing);
    }
    const std::optional<Obstacle> obstacle = CheckTargetsBlocks(target, now, blocks);
    if (!obstacle) return true;
    throw Halt("neither set takes writes until you repeat `mirror finish`: {}. {}",
               obstacle->problem, obstacle->remedy);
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

std::optional<std::string> WhyNoPause(Link& source, Link& target, const Control& control,
                                      Rivals& rivals) {
  std::vector<Obstacle> obstacles = CheckWriters(source, target, control, rivals);
  std::ranges::move(CheckKeys(source, control), std::back_inserter(obstacles));
  // The `run` of a finish that has just failed may still be waiting for its answer.
  for (const Deadline end = Clock::now() + kLongestLift; holds::HasUnansweredLift(source);) {
    std::this_thread::sleep_for(kPollInterval);
    if (Clock::now() < end) continue;
    return fmt::format(
        "MongoDB has not answered an earlier request to lift its block, which could still undo "
        "this finish's. Let that process end, and repeat this. If it has died, and no proxy still "
        "holds its request, give --accept {}",
        kLateLift);
  }
  if (obstacles.empty()) return std::nullopt;
  return AsError(obstacles.front());
}

Cutover Finish(Link& source, Link& target, const FinishOptions& options) {
  Control control = RequireMirror(source, target);
  CheckIsMeant(source, target, control, options.named);
  const std::string id = control.id;
  if (options.consents.contains(kLateLift) && holds::HasUnansweredLift(source))
    holds::ForgetUnansweredLifts(source);
  if (options.consents.contains(kLateChange)) ForgetLateChanges(target);
  control = Update(target, id, [&](Control& now) {
    now.consents.insert(options.consents.begin(), options.consents.end());
    now.leaves.insert(options.leaves.begin(), options.leaves.end());
    return !options.consents.empty() || !options.leaves.empty();
  });
  Reach reach;
  if (Rivals rivals; control.stage == Stage::kRunning) {  // The comparison may take hours.
    if (const auto why = WhyNoPause(source, target, control, rivals)) throw Halt("{}", *why);
    reach = FindReach(source, control);
    if (reach.obstacle) throw Halt("{}", AsError(*reach.obstacle));
  }
  control = Update(target, id, [&](Control& now) {
    if (now.stage != Stage::kRunning && now.stage != Stage::kReady) return false;
    now.stage = Stage::kComparing;
    ++now.comparisons;
    now.longest_pause_ms = options.longest_pause.count();
    now.failure.clear();
    return true;
  });
  std::optional<Clock::time_point> paused_at;
  control = AwaitOutcome(source, target, control, options, paused_at);
  if (!control.passed()) {
    const bool goes_on =
        ReleaseSource(source, target, id) &&
        (source.set().is_underway || std::ranges::all_of(ListBlocks(source), IsUnsealed));
    throw Halt("the finish has failed, and the source {}: {}",
               goes_on ? "goes on" : "still has a write block",
               control.stage == Stage::kRunning ? control.failure : "the mirror was aborted");
  }
  OpenTarget(target, id);
  const Clock::time_point opened = Clock::now();
  control = Update(target, id, [](Control& now) {
    return now.stage == Stage::kFinished && !std::exchange(now.reported, true);
  });
  if (control.stage != Stage::kFinished) throw Halt("the mirror was aborted");
  return {paused_at ? std::optional(opened - *paused_at) : std::nullopt, std::move(reach.note)};
}

Control FailFinish(Link& source, Link& target, const std::string& id, std::string_view why,
                   const std::function<bool(const Control&)>& applies) {
  Control control = Update(target, id, [&](Control& now) {
    if (!now.finishing() || !applies(now)) return false;
    now.stage = Stage::kRunning;
    now.failure = why;
    return true;
  });
  if (control.may_block_source() && !control.passed() && control.stage != Stage::kStopping)
    ReleaseSource(source, target, id);
  return control;
}

// The blocks are listed first, so that none of them belongs to a later pause than the record shows.
bool ReleaseSource(Link& source, Link& target, const std::string& id) {
  const Control control = Reload(target, id);
  const auto unwanted = [&](const std::string& name) {
    if (!control.HasNamed(name)) return false;
    const Control now = Reload(target, id);
    return name != now.PauseName() || !(now.stage == Stage::kStopping || now.passed());
  };
  holds::CallOff(source, unwanted);
  const bool awaits_block = holds::AwaitsBlock(source, unwanted);  // Then `run` keeps looking.
  const bool is_its_source = control.source_id == source.set().id;
  for (bool raced = true; std::exchange(raced, false);) {
    for (const WriteBlock& block : ListBlocks(source)) {
      if (!unwanted(block.name)) continue;
      if (!IsUnsealed(block) && (block.epoch > kSealed || !IsOriginal(target, control)))
        return false;
      raced |= !LiftBlock(source, block);
    }
  }
  holds::ReleaseLogins(source);
  if (!is_its_source || awaits_block || control.stage == Stage::kStopping || control.passed())
    return true;
  Update(target, id, [&](Control& now) {
    return std::exchange(now.released, control.pauses) < control.pauses;
  });
  return true;
}

// Applications may already have replaced or changed such an index.
void ResumeExpiry(Link& target, const std::string& id) {
  if (target.set().is_underway) return;
  std::map<std::string, Indexes> saved;
  for (HeldExpiry& each : LoadRecords<HeldExpiry>(target, id))
    saved[each.uuid] = std::move(each.indexes);
  std::map<std::string, std::string> names;  // By UUID, since a pair is saved after its rename.
  for (const Pair& pair : LoadRecord<Contents>(target, id).pairs) {
    const Indexes& times = saved.try_emplace(pair.target_uuid, pair.held_expiry).first->second;
    if (times.empty()) continue;
    if (names.empty()) {
      for (const auto& [name, copy] : List(target, Reload(target, id).scope))
        names[copy.uuid] = name;
    }
    const Namespace ns =
        Namespace::Parse(names.try_emplace(pair.target_uuid, pair.ns).first->second);
    std::set<std::string, std::less<>> held;
    try {
      target.ForEach(ns.database, Command("listIndexes", ns.collection).Finish(),
                     [&](bson::View index) {
                       if (client::NumberIn(index, "expireAfterSeconds") == INT32_MAX)
                         held.emplace(ToString(bson::Field(index, "name")));
                     });
    } catch (const Error& error) {
      if (error.code() != Code::kNamespaceNotFound) throw;
    }
    for (const bson::Document& index : times) {
      if (!held.contains(ToString(bson::Field(index, "name")))) continue;
      AwaitBuilds(target, ns);  // MongoDB changes no index meanwhile.
      target.Change(ns.database, Command("collMod", ns.collection).Add("index", index));
    }
  }
}

void OpenTarget(Link& target, const std::string& id) {
  const Control control = Reload(target, id);
  if (control.stage != Stage::kAgreed) return;
  ResumeExpiry(target, id);
  LiftTargetsBlock(target, control);
  Update(target, id,
         [](Control& now) { return std::exchange(now.stage, Stage::kFinished) == Stage::kAgreed; });
}

}  // namespace underway::mirror
