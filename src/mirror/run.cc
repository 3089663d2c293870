#include "mirror/run.h"

#include <algorithm>

#include "mirror/copier.h"
#include "mirror/cutover.h"
#include "mirror/definer.h"
#include "mirror/indexer.h"
#include "mirror/lag.h"
#include "mirror/long_writes.h"
#include "mirror/pause.h"
#include "mirror/reporter.h"
#include "mirror/schema.h"
#include "mirror/target_watch.h"
#include "mirror/write_results.h"

namespace underway::mirror {
namespace {

using namespace std::chrono_literals;

constexpr auto kIdleWait = 100ms;
constexpr auto kSaveInterval = 500ms;
constexpr auto kPreparedFor = 5s;
constexpr auto kLongestLateChange = 5s;
constexpr auto kFailurePause = 100ms;
// In a row. A single one may come of a change to the source that is still on its way.
constexpr int kMostFailures = 30;
// With more, the source's writes are stopped only once the lag falls no further.
constexpr int64_t kShortLagMs = 200;
constexpr int kMostReplacementsBehind = 20;

class Runner {
 public:
  Runner(const Set& source, const Set& target, const Control& control, const Options& options,
         const Display& display, const std::stop_token& stop)
      : display_(display),
        stop_(stop),
        own_(control),
        control_(control),
        reporter_(target, control.id, display),
        target_witness_(target, stop),
        target_(Owned(Link(target_witness_.set(), stop))),
        checkpoint_(LoadRecord<Checkpoint>(target_, control.id)),
        contents_(LoadRecord<Contents>(target_, control.id)),
        source_witness_(source, target, checkpoint_.source_count, stop),
        source_(source_witness_.set(), stop),
        as_of_ms_(static_cast<int64_t>(checkpoint_.time >> 32) * 1000 - source.clock_ahead_ms),
        copier_(source_witness_, target_witness_, control, contents_.pairs, checkpoint_.time,
                options.docs_per_second, stop),
        indexer_(source_witness_.set(), target_witness_, control, copier_),
        definer_(source_, target_, own_, options.users, contents_, copier_, indexer_, display) {}

  // Returns true once the copies have agreed, and false if the mirror needs another epoch. Throws
  // Code::kInterrupted at a stop.
  bool Run() {
    std::string trouble;
    for (int failures = 0; !control_.passed();) {
      try {
        Obey();
        if (control_.passed()) break;
        if (!has_late_change()) {
          Step();
        } else if (pause_) {
          GiveUp("the target did not answer a change just then");
        } else {
          return false;
        }
        failures = 0;
        trouble.clear();
      } catch (const Halt&) {
        throw;
      } catch (const Error& error) {
        if (error.code() == Code::kInvalidReplicaSetConfig) source_.CheckIdentity();
        definer_.Invalidate();
        if (!client::MayRetry(error) && ++failures == kMostFailures) throw;
        if (!Sleep(stop_, kFailurePause)) throw;
        if (std::exchange(trouble, error.what()) != error.what()) {
          display_.say("Trying again after: " + trouble);
        }
      }
    }
    return true;
  }

  bool has_blocked() const { return static_cast<bool>(pause_); }

 private:
  struct Behind {
    Clock::time_point since;
    int replacements = 0;
    int64_t lag_ms = 0;
  };

  Link Owned(Link target) const {
    Authorize(target, own_);
    TakeSession(target, own_, Copier::kWorkers);
    return target;
  }

  bool has_late_change() const { return *target_.set().has_late_change; }

  void Step() {
    const Clock::time_point asked = Clock::now();
    lag_.Sample(asked, source_.CommittedTime());
    TakeChanges();
    TakeTargetsChanges();
    if (definer_.due()) MatchDefinitions();
    copier_.Round();
    if (copier_.has_failure()) definer_.Invalidate();
    lag_.Pass(passed_);
    const std::optional<int64_t> lag_ms = lag_.Millis(Clock::now());
    as_of_ms_ = lag_ms ? WallMillis() - *lag_ms : taken_as_of_ms_;
    if (Clock::now() >= save_at_) Save();
    indexer_.Poll();
    if (control_.finishing()) Advance();
    Report();
  }

  void Obey() {
    const std::optional<Control> now = LoadControl(target_);
    CheckOwner(own_, now);
    if (now->scope.keys != own_.scope.keys) {
      throw Halt(
          "the command of an earlier release has erased this move's keys: run `mirror abort "
          "--discard`");
    }
    if (now->revision > control_.revision) control_ = *now;
    if (control_.passed()) return;
    const int64_t comparison = control_.finishing() ? control_.comparisons : 0;
    if (comparison != comparison_) {
      target_watch_.reset();
      if (comparison != 0 && (!target_.set().is_underway || !own_.scope.where.empty()))
        target_watch_.emplace(target_, own_.scope);
      copier_.SetComparing(comparison != 0, control_.longest_pause_ms);
      comparison_ = comparison;
      enforcing_ = false;
      late_until_ = kNoDeadline;
      behind_.reset();
      indexer_.Invalidate(enforcing_);
    }
    pause_.Follow(control_);
    if (control_.stage == Stage::kStopping && pause_.time() == 0) StopSource();
  }

  void StopSource() {
    if (const auto refusal = pause_.Block(control_, members_, long_writes_))
      return GiveUp(*refusal);
    CopyWriteResults();
    if (HasJobs(source_, own_.SourceScope())) return GiveUp("a job began in the source just then");
    pause_.NoteStopped();
    definer_.Invalidate();
  }

  void CopyWriteResults() { write_results_.Copy(source_, target_, own_.SourceScope()); }

  void TakeChanges() {
    if (!feed_) feed_.emplace(source_.set(), own_.SourceScope(), checkpoint_);
    std::optional<Changes> changes;
    try {
      changes = feed_->Take(copier_.scanning() || definer_.due() ? 0ms : kIdleWait);
    } catch (const Error& error) {
      source_.CheckIdentity();
      if (error.code() == Code::kChangeStreamFatalError) {
        throw Halt(
            "the source has lost changes that the target has, so the target's copy stays as it is: "
            "{}",
            error.what());
      }
      if (error.code() != Code::kChangeStreamHistoryLost)
        throw Halt("cannot follow the source: {}", error.what());
      checkpoint_ = {source_.CommittedTime()};
      feed_.reset();
      copier_.CopyAllAgain(checkpoint_.time);
      display_.say(
          "The source no longer has the history that this mirror needs, so all is read "
          "again, and what differs is copied.");
    }
    if (!changes) return;
    checkpoint_ = changes->end;
    passed_ = changes->passed;
    taken_as_of_ms_ = changes->as_of_ms;
    changes_ += changes->count;
    if (changes->catalog_changed) definer_.Invalidate();
    copier_.Add(std::move(*changes));
  }

  void TakeTargetsChanges() {
    std::optional<Changes> changes = target_watch_ ? target_watch_->Take() : std::nullopt;
    if (!changes) return;
    if (changes->catalog_changed) definer_.Invalidate();
    copier_.AddTouched(std::move(*changes));
  }

  // Only the pause's match is never repeated.
  void MatchDefinitions() {
    const int64_t mark = target_witness_.Mark();
    definer_.Match(/*in_pause=*/static_cast<bool>(pause_));
    if (pause_) target_witness_.Confirm(mark);
  }

  // The checkpoint relies on the contents, so it comes second.
  void Save() {
    definer_.SavePairs();
    checkpoint_.source_count = source_witness_.count();
    SaveOwnRecord(target_, own_, checkpoint_);
    save_at_ = Clock::now() + kSaveInterval;
  }

  void Advance() {
    const int64_t lag_ms = lag_.Millis(Clock::now()).value_or(INT64_MAX);
    const bool falling = lag_ms < std::exchange(last_lag_ms_, lag_ms);
    const bool close =
        lag_ms < kShortLagMs || (!falling && lag_ms < control_.longest_pause_ms / 10);
    if (!enforcing_ && !copier_.copying_lasting() && close) indexer_.Invalidate(enforcing_ = true);
    if (copier_.settled() && copier_.differences() > 0) {
      copier_.Round();
      return GiveUp(fmt::format(
          "the target differed in {} document(s), such as {}. They have been copied again",
          copier_.differences(), copier_.first_difference()));
    }
    if (const auto* const outrunning = copier_.FindOutrunning();
        outrunning != nullptr && control_.stage == Stage::kComparing) {
      return GiveUp(fmt::format(
          "{} is replaced faster than it can be copied, and is too large for the pause. Stop the "
          "program that replaces it, or raise --max-pause-seconds",
          outrunning->pair.ns));
    }
    if (close) {
      behind_.reset();
    } else if (control_.stage == Stage::kComparing && IsKeptBehind(lag_ms)) {
      return GiveUp(fmt::format(
          "{} is replaced so often that the mirror does not catch up, or other writes keep it "
          "behind. Stop the program that replaces it, wait for those writes to end, or raise "
          "--max-pause-seconds",
          copier_.last_replaced()));
    }
    const bool settled =
        enforcing_ && copier_.settled() && indexer_.settled() && definer_.settled();
    const bool equal = settled && !has_late_change() && definer_.RulesOutLateChanges();
    if (settled && definer_.late_change()) return AwaitLateChange();
    if (control_.stage == Stage::kStopping) return Conclude(equal);
    const bool ready = settled ? equal
                               : enforcing_ && copier_.lasting_settled() &&
                                     copier_.differences() == 0 && indexer_.lasting_settled() &&
                                     copier_.has_fleeting();
    if (control_.stage == Stage::kComparing && ready && close && !definer_.awaits_output() &&
        !HasJobs(source_, own_.SourceScope()) && !long_writes_.AreRunning(source_, members_)) {
      // That may take seconds, so it then looks for long writes again.
      if (Clock::now() >= prepared_until_) {
        if (const auto refusal = pause_.Prepare(control_)) return GiveUp(*refusal);
        prepared_until_ = Clock::now() + kPreparedFor;
        if (long_writes_.AreRunning(source_, members_)) return;
      }
      prepared_until_ = {};
      CopyWriteResults();
      MoveTo(Stage::kReady, [](Control&) {});
    }
  }

  // Whether the lag has not fallen during many replacements, and for as long as a pause may last,
  // although all else is compared. It is unknown while a resumed `run` takes its backlog.
  bool IsKeptBehind(int64_t lag_ms) {
    if (lag_ms == INT64_MAX || !copier_.lasting_settled()) return false;
    if (!behind_ || lag_ms < behind_->lag_ms)
      behind_ = Behind{Clock::now(), copier_.replacements(), lag_ms};
    return copier_.replacements() - behind_->replacements >= kMostReplacementsBehind &&
           Clock::now() - behind_->since > std::chrono::milliseconds(control_.longest_pause_ms);
  }

  void AwaitLateChange() {
    late_until_ = std::min(late_until_, Clock::now() + kLongestLateChange);
    if (Clock::now() < late_until_ && control_.stage != Stage::kStopping) return;
    GiveUp(fmt::format(
        "MongoDB has not answered the mirror's {}, which could still change the target after this "
        "finish. End any earlier `mirror run`, and repeat this once its connections have closed. "
        "If nothing can still deliver that request, give --accept {}",
        *definer_.late_change(), kLateChange));
  }

  void Conclude(bool equal) {
    if (checkpoint_.time > pause_.time() && own_.scope.where.empty()) {
      GiveUp(
          "the source took a write in spite of its block. MongoDB lets the roles root and "
          "restore through, so give applications other users");
    } else if (definer_.awaits_output()) {
      GiveUp("a $out began in the source just then");
    } else if (equal && passed_ >= pause_.time() && !copier_.has_suspects() &&
               (!target_watch_ || target_watch_->HasCaughtUp())) {
      Agree();
    } else if (pause_.overdue()) {
      GiveUp(kPauseTooLong);
    }
  }

  // A force that comes after the check, and undoes any of the copy, also undoes the new revision.
  void Agree() {
    Save();  // For the way back.
    const int64_t revision = control_.revision + 1;
    MoveTo(Stage::kStopping, [](Control&) {});
    if (control_.stage != Stage::kStopping || control_.revision != revision) return;
    target_.CheckNothingUndone();
    if (const auto refusal = pause_.Seal(control_)) return GiveUp(*refusal);
    MoveTo(Stage::kAgreed,
           [time = target_.CommittedTime()](Control& now) { now.agreed_at = time; });
  }

  // Unless another process has changed the record since this one looked.
  void MoveTo(Stage stage, const std::function<void(Control&)>& edit) {
    control_ = Update(target_, own_.id, [&](Control& now) {
      now.stage = stage;
      edit(now);
      return now.revision == control_.revision;
    });
  }

  void GiveUp(std::string_view why) {
    MoveTo(Stage::kRunning, [&](Control& now) { now.failure = why; });
    display_.say(fmt::format("The finish has failed: {}.", why));
  }

  void Report() {
    const bool copying = copier_.copying();
    const bool scanning = copier_.scanning();
    Status status{.copying = copying, .changes = changes_};
    for (const auto& [uuid, collection] : copier_.collections()) {
      status.copying |= !collection.pair.indexed;
      if (!scanning) continue;
      status.done += copying ? collection.pair.copied : collection.compared;
      status.total += collection.pair.documents;
    }
    status.activity = copying               ? "copying"
                      : scanning            ? "comparing"
                      : !indexer_.settled() ? "building indexes"
                      : control_.stage == Stage::kComparing
                          ? "waiting to catch up, or for the source's jobs"
                          : "following";
    reporter_.Report(std::move(status), as_of_ms_);
  }

  const Display& display_;
  const std::stop_token stop_;
  const Control own_;  // As this process took it.
  Control control_;
  Reporter reporter_;
  Witness target_witness_;
  Link target_;
  Checkpoint checkpoint_;  // Of the changes that the copier has been given.
  Contents contents_;
  Witness source_witness_;
  Link source_;
  Lag lag_;
  int64_t as_of_ms_;  // For display, like the next.
  int64_t taken_as_of_ms_ = as_of_ms_;
  int64_t last_lag_ms_ = INT64_MAX;
  std::optional<Behind> behind_;  // The least lag since it was last short enough for a pause.
  uint64_t passed_ = 0;
  int64_t changes_ = 0;
  Copier copier_;
  Indexer indexer_;
  Definer definer_;
  std::optional<Feed> feed_;
  std::optional<TargetWatch> target_watch_;
  Members members_;
  LongWrites long_writes_;
  WriteResults write_results_;
  Deadline save_at_;
  Deadline prepared_until_;
  Deadline late_until_ = kNoDeadline;
  int64_t comparison_ = 0;  // The number of the one under way, or 0.
  bool enforcing_ = false;  // Unique indexes, for that comparison.
  Pause pause_{source_, target_};
};

}  // namespace

bool Run(const Set& source_set, const Set& target_set, const Plan& plan, const Options& options,
         const Display& display, const std::stop_token& stop) {
  Link source(source_set), target(target_set);
  Control own = plan.kind == Plan::Kind::kFinished ? plan.control : TakeOver(source, target, plan);
  std::optional<Runner> runner;
  try {
    for (bool again = false; !own.passed();) {
      try {
        if (again) {
          runner.reset();
          *target_set.has_late_change = false;
          TakeOverAgain(target, own);
          if (own.passed()) break;
        }
        if (runner.emplace(source_set, target_set, own, options, display, stop).Run()) break;
        display.say("The target did not answer a change, so all definitions are matched again.");
        again = true;
      } catch (const Error& error) {
        if (!again || !client::MayRetry(error) || !Sleep(stop, kFailurePause)) throw;
      }
    }
  } catch (const Error& error) {
    // No finish can pass without this process, and the source must not stay blocked.
    try {
      const auto is_own = [&](const Control& now) { return now.epoch == own.epoch; };
      FailFinish(source, target, own.id,
                 stop.stop_requested() ? "`mirror run` was stopped" : error.what(), is_own);
      if (runner && runner->has_blocked()) ReleaseSource(source, target, own.id);
      OpenTarget(target, own.id);
    } catch (const Error& second) {
      if (runner && runner->has_blocked()) {
        display.say(
            fmt::format("The source may refuse writes until `mirror abort`: {}", second.what()));
      }
    }
    if (!stop.stop_requested()) throw;
    return false;
  }
  OpenTarget(target, own.id);
  return true;
}

}  // namespace underway::mirror
