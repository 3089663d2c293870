#include "fleet/runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <thread>

#include "base/coding.h"
#include "fleet/fleet_file.h"
#include "fleet/observe.h"
#include "fleet/schema_file.h"
#include "fleet/soak.h"
#include "mirror/state.h"

namespace underway::fleet {
namespace {

using namespace std::chrono_literals;
using client::Client;
using Kind = Change::Kind;

// What the threads share.
struct Run {
  // Under the lock, after each change of `states`.
  void Redecide() {
    decision = Decide(states, rules);
    changed.notify_all();
  }

  const std::vector<client::Uri>& uris;
  const Intent& intent;
  const Options& options;
  const Display& display;
  const Rules rules;
  const std::string id = Hex(RandomBytes(8));

  std::mutex mutex;  // Guards the rest.
  std::condition_variable changed;
  std::vector<SetState> states{uris.size()};
  std::vector<SetReport> reports{uris.size()};
  Decision decision;
};

Changes Only(Changes changes, const std::function<bool(const Change&)>& keeps) {
  std::erase_if(changes, std::not_fn(keeps));
  return changes;
}

bool IsDrop(const Change& change) { return change.kind == Kind::kDrop; }

// One set's steps. Between them it publishes its state and its report.
class Worker {
 public:
  Worker(Run& run, size_t index) : run_(run), intent_(run.intent), index_(index) {}

  void Work() {
    for (Step step = Next(); step != Step::kNone; step = Next()) Publish(Try(step));
  }

  // Once every set is done. A firm escapes the work if it moves from a set that has not done it to
  // one that has. None can have, if after all the work no set shows an arrival since it began.
  bool RepeatAfterMoves() try {
    const std::optional<bson::Document> now = Arrivals();
    if (!now)
      Say("Without the right to read admin, this cannot tell whether a firm has moved here.");
    if (std::exchange(arrivals_, now) == now) return false;
    Say("Data has moved here meanwhile, so it runs there again.");
    report_.result = intent_.work(*client_, show_);
    Publish(Stage::kDone);
    return true;
  } catch (const Error& error) {
    report_.error = error.what();
    Publish(Stage::kFailed);
    return false;
  }

  // Once every set is done: what was stopped has been accepted, passed or given up.
  void Settle(const std::vector<Stop>& overcome) try {
    for (Stop& stop : marks_.stops) {
      if (std::ranges::count(overcome, stop.id, &Stop::id) > 0) {
        Forget(*client_, stop);
      } else if (!stop.settled && (intent_.is_whole || stop.id.starts_with(intent_.name + " "))) {
        stop.settled = true;
        Save(*client_, stop);
      }
    }
    for (const Trial& trial : marks_.trials) {
      if (intent_.is_whole && trial.name != intent_.name) Forget(*client_, trial);
    }
  } catch (const Error& error) {
    Say(fmt::format("It keeps the record of an earlier roll-out: {}", error.what()));
  }

 private:
  // kNone at the run's end. Meanwhile a set that waits keeps its baseline fresh.
  Step Next() {
    std::unique_lock lock(run_.mutex);
    const auto is_due = [&] {
      return run_.decision.ended || run_.decision.steps[index_] != Step::kNone;
    };
    while (run_.states[index_].stage == Stage::kClear && soak_ && !run_.options.dry_run) {
      lock.unlock();
      try {
        soak_->Note();
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): its turn will meet the same.
      }
      lock.lock();
      if (run_.changed.wait_for(lock, soak_->window(), is_due)) break;
    }
    run_.changed.wait(lock, is_due);
    const Step step = run_.decision.steps[index_];
    if (step == Step::kNone) return step;
    if (step == Step::kBegin) {
      overrides_brake_ = run_.options.accept_harm && !StopsInTheWay(run_.states).empty();
    }
    run_.states[index_].busy = true;
    run_.Redecide();
    return step;
  }

  void Publish(Stage stage) {
    const std::lock_guard lock(run_.mutex);
    report_.stage = stage;
    run_.reports[index_] = report_;
    run_.states[index_] = {stage, false, assessment_.resumes, assessment_.goals, marks_.stops};
    run_.Redecide();
  }

  Stage Try(Step step) try {
    switch (step) {
      case Step::kObserve:
        client_ = std::make_unique<Client>(run_.uris[index_]);
        Observe();
        return Stage::kSeen;
      case Step::kSurvey:
        return Survey();
      case Step::kBegin:
        return Begin();
      case Step::kChange:
        return MakeChanges();
      case Step::kSoak:
        return Watch();
      case Step::kFinish:
        return Finish();
      default:
        return Brake();
    }
  } catch (const Error& error) {
    report_.error = error.what();
    // From its first change on, that may be what took the set away.
    if (client::MayRetry(error)) return step < Step::kChange ? Stage::kUnreachable : Stage::kFailed;
    if (step == Step::kChange) EndIfUntouched();
    return Stage::kFailed;
  }

  void Observe() {
    const Schema schema = ObserveSchema(*client_, intent_.scope);
    try {
      if (records_) marks_ = ReadMarks(*client_);
    } catch (const Error& error) {
      GiveUpRecords(error);
    }
    CheckAbort(marks_);
    assessment_ = Assess(intent_.wish, schema, marks_.Find(intent_.name));
    report_.changes = Texts(assessment_.pending);
  }

  // An older command's user may have rights in one database only.
  void GiveUpRecords(const Error& error) {
    if (error.code() != Code::kUnauthorized) throw Error(error);
    if (intent_.is_whole) {
      Fail(error.code(), "a roll-out keeps its records in the database admin: {}", error.what());
    }
    records_ = false;
    Say("Without the right to write to admin, this leaves no record for a later run.");
  }

  Stage Survey() {
    const Depth depth = run_.options.dry_run ? Depth::kEverything
                        : intent_.is_whole   ? Depth::kObstacles
                                             : Depth::kConsents;
    report_.survey = Examine(*client_, assessment_.pending, run_.options.consents, depth,
                             intent_.docs_per_second);
    const double seconds = run_.options.soak_seconds.value_or(kDefaultSoakSeconds);
    soak_.reset();
    if (seconds > 0 && !assessment_.suspects.empty()) {
      soak_ = std::make_unique<Soak>(*client_, seconds);
    }
    return report_.survey.obstacles.empty() ? Stage::kClear : Stage::kRefused;
  }

  // Its turn may have come hours after its survey.
  Stage Begin() {
    if (overrides_brake_) soak_.reset();
    // After an interruption the set has some of the changes, so only the recorded baseline will do.
    const bool has_baseline =
        assessment_.resumes && assessment_.trial.baseline.requests >= kLeastBaseline;
    const Traffic baseline = has_baseline || !soak_
                                 ? assessment_.trial.baseline
                                 : soak_->Baseline(run_.options.soak_seconds.has_value());
    const Goals surveyed = assessment_.goals;
    Observe();
    if (intent_.is_whole && !std::ranges::includes(surveyed, assessment_.goals))
      return Stage::kSeen;
    report_.survey.obstacles =
        Examine(*client_, assessment_.pending, run_.options.consents, Depth::kConsents, 0)
            .obstacles;
    if (!report_.survey.obstacles.empty()) return Stage::kRefused;
    if (intent_.follows_moves) arrivals_ = Arrivals();
    Trial& trial = assessment_.trial;
    trial.name = intent_.name;
    trial.run = run_.id;
    trial.baseline = baseline;
    try {
      on_trial_ = records_ && (!assessment_.goals.empty() || marks_.Find(intent_.name) != nullptr);
      if (on_trial_) Save(*client_, trial);
    } catch (const Error& error) {
      GiveUpRecords(error);
      on_trial_ = false;
    }
    return Stage::kBegun;
  }

  Stage MakeChanges() {
    for (bool said = false; CheckTrial().paused; std::this_thread::sleep_for(500ms)) {
      if (!std::exchange(said, true)) Say("It waits for `underway fleet jobs resume`.");
    }
    const auto is_due = [&](const Change& change) {
      if (!intent_.work) return !IsDrop(change);
      // The work does not show an index that the brake has hidden.
      return change.kind == Kind::kAlter && assessment_.resumes;
    };
    Perform(*client_, Only(assessment_.pending, is_due), intent_.docs_per_second, show_);
    if (intent_.work) report_.result = intent_.work(*client_, show_);
    return Stage::kChanged;
  }

  Stage Watch() {
    if (!soak_) return Stage::kPassed;
    const Traffic& baseline = assessment_.trial.baseline;
    if (baseline.requests < kLeastBaseline) {
      report_.survey.notes.emplace_back("it had too little traffic for the brake to judge");
      if (!run_.options.soak_seconds) return Stage::kPassed;
    }
    const Verdict verdict = soak_->Watch(baseline, [&] { CheckTrial(); });
    if (verdict.harm) {
      report_.error = verdict.reason;
      Say("Harm: " + verdict.reason + ".");
      return Stage::kHarmed;
    }
    if (!verdict.reason.empty()) {
      report_.survey.notes.push_back(verdict.reason +
                                     ", but requests do no more work, so the cause lies elsewhere");
    }
    return Stage::kPassed;
  }

  Stage Finish() {
    CheckTrial();
    Perform(*client_, Only(assessment_.pending, IsDrop), 0, show_);
    if (!intent_.work && !assessment_.pending.empty()) {
      for (const Change& change : intent_.wish(ObserveSchema(*client_, intent_.scope))) {
        if (!change.joins)
          Fail(Code::kConflictingOperationInProgress,
               "it was changed meanwhile, and still lacks this: {}", change.text);
      }
    }
    if (on_trial_) Forget(*client_, assessment_.trial);
    return Stage::kDone;
  }

  // Relief comes first. If it is interrupted before the record, the next run soaks the set again.
  Stage Brake() {
    const Stop stop{fmt::format("{} {}-{}", intent_.name, run_.id, index_), report_.name,
                    report_.error, assessment_.suspects};
    const auto attempt = [&](std::string_view what, const std::function<void()>& action) {
      try {
        action();
      } catch (const Error& error) {
        report_.survey.notes.push_back(fmt::format("this failed: {}: {}", what, error.what()));
      }
    };
    for (const Change& change : Undo(assessment_.tried)) {
      if (std::ranges::count(report_.undone, change.text) > 0) continue;
      attempt(change.text, [&] {
        Perform(*client_, {change}, 0, show_);
        report_.undone.push_back(change.text);
      });
    }
    if (!on_trial_) return Stage::kStopped;
    attempt("recording the stop in the canary", [&] {
      Client canary(run_.uris.front());
      Save(canary, stop);
    });
    if (index_ != 0) attempt("recording the stop", [&] { Save(*client_, stop); });
    return Stage::kStopped;
  }

  // Throws unless the set is in reach, and its trial is still this run's.
  Marks CheckTrial() {
    client_->Leader();
    if (!on_trial_) return {};
    Marks marks = ReadMarks(*client_);
    CheckAbort(marks);
    const Trial* trial = marks.Find(intent_.name);
    if (trial == nullptr || trial->run != run_.id)
      Fail(Code::kInterrupted, "another run has taken over");
    return marks;
  }

  void CheckAbort(const Marks& marks) {
    if (!last_abort_) last_abort_ = marks.abort;
    if (last_abort_ != marks.abort) Fail(Code::kInterrupted, "the roll-out was aborted");
  }

  // A failure that has left the set as it was leaves no unfinished roll-out either.
  void EndIfUntouched() try {
    if (!on_trial_ || marks_.Find(intent_.name) != nullptr) return;
    const Changes now = intent_.wish(ObserveSchema(*client_, intent_.scope));
    if (Texts(now) == report_.changes) Forget(*client_, assessment_.trial);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next run takes the trial up.
  }

  std::optional<bson::Document> Arrivals() try {
    return mirror::Arrivals(*client_);
  } catch (const Error& error) {
    if (error.code() != Code::kUnauthorized) throw;
    return std::nullopt;
  }

  void Say(std::string_view text) const {
    run_.display.say(fmt::format("{}: {}", report_.name, text));
  }

  Run& run_;
  const Intent& intent_;
  const size_t index_;
  const ShowJob show_ = [this](int64_t id, const client::SetJobs& members) {
    const std::lock_guard lock(run_.mutex);
    run_.reports[index_].job = id;
    run_.reports[index_].members = members;
  };
  SetReport report_{SetName(run_.uris[index_])};
  std::unique_ptr<Client> client_;
  std::unique_ptr<Soak> soak_;  // Null if there is to be none.
  Marks marks_;                 // As of the last Observe, like the next.
  Assessment assessment_;
  bool records_ = !intent_.name.empty();
  std::optional<std::string> last_abort_;  // As the run first saw it.
  bool on_trial_ = false;
  bool overrides_brake_ = false;
  std::optional<bson::Document> arrivals_;  // As its work began, if the user may read them.
};

std::string Explain(const Run& run) {
  const auto first = [&](Stage stage) {
    return *std::ranges::find(run.reports, stage, &SetReport::stage);
  };
  switch (run.decision.halt) {
    case Halt::kNone:
      return "";
    case Halt::kCanaryUnreachable:
      return fmt::format(
          "The canary {} is out of reach, so no set may begin. To try another first, put it first "
          "in the file.",
          run.reports[0].name);
    case Halt::kObstacle:
      return fmt::format("{} has an obstacle. {}.", first(Stage::kRefused).name,
                         first(Stage::kRefused).survey.obstacles.front());
    case Halt::kFailure:
      return fmt::format("{} has failed: {}.", first(Stage::kFailed).name,
                         first(Stage::kFailed).error);
    case Halt::kHarm:
      return fmt::format(
          "The brake has stopped the roll-out, since it harmed {}: {}. The way back is the "
          "previous schema.",
          first(Stage::kStopped).name, first(Stage::kStopped).error);
    case Halt::kEarlierHarm:
      break;
  }
  const Stop stop = StopsInTheWay(run.states).front();
  return fmt::format(
      "The brake stopped an earlier run, since it harmed {}: {}. Go back to the previous schema. "
      "Or give --accept-harm to go on regardless, or --try-again to go on under the brake.",
      stop.set, stop.reason);
}

void ForEach(std::list<Worker>& workers, const std::function<void(Worker&)>& work) {
  std::list<std::jthread> threads;
  for (Worker& worker : workers) threads.emplace_back(work, std::ref(worker));
}

}  // namespace

Report RollOut(const std::vector<client::Uri>& sets, const Intent& intent, const Options& options,
               const Display& display) {
  Run run{sets,
          intent,
          options,
          display,
          {options.width, options.accept_harm || options.try_again, options.dry_run}};
  std::list<Worker> workers;
  for (size_t i = 0; i < sets.size(); ++i) {
    workers.emplace_back(run, i);
    run.reports[i].name = SetName(sets[i]);
  }
  run.decision = Decide(run.states, run.rules);
  {
    const std::jthread threads([&] { ForEach(workers, &Worker::Work); });
    std::unique_lock lock(run.mutex);
    while (!run.changed.wait_for(lock, 200ms, [&] { return run.decision.ended; })) {
      const std::vector<SetReport> reports = run.reports;
      lock.unlock();
      display.show(reports);
      lock.lock();
    }
  }
  const auto all_are = [&](Stage stage) {
    return std::ranges::count(run.states, stage, &SetState::stage) == std::ssize(sets);
  };
  for (std::atomic<bool> repeated = intent.follows_moves;
       repeated.exchange(false) && all_are(Stage::kDone);) {
    ForEach(workers, [&](Worker& worker) {
      if (worker.RepeatAfterMoves()) repeated = true;
    });
  }
  if (all_are(Stage::kDone)) {
    ForEach(workers,
            [overcome = StopsInTheWay(run.states)](Worker& worker) { worker.Settle(overcome); });
  }
  const bool ok =
      run.decision.halt == Halt::kNone && all_are(options.dry_run ? Stage::kClear : Stage::kDone);
  return {ok, Explain(run), std::move(run.reports)};
}

}  // namespace underway::fleet
