#include "write/statements/statement_job.h"

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "base/set_time.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "write/services.h"

namespace underway::write {
namespace {

constexpr size_t kBatchDocuments = 512;
constexpr auto kWaitPause = std::chrono::milliseconds(10);
constexpr auto kFaultPause = std::chrono::seconds(1);
// A job with the lowest limit logs more often than this.
constexpr auto kLongWait = std::chrono::seconds(2);
// A plan may begin with a sort, so it serves this many times as long as it took.
constexpr int kLeastPlanUse = 5;
constexpr auto kLeastPlanLife = std::chrono::seconds(1);
// A limited job makes up for this much lost time, so that timers and commits do not lower its rate.
constexpr auto kRateCredit = std::chrono::milliseconds(100);
constexpr int64_t kResumesBeforeHold = 3;
constexpr auto kHoldPerResume = std::chrono::seconds(5);
constexpr auto kLongestHold = std::chrono::seconds(60);

// The filter is not run on a document that has been changed, on which it might fail. An expression
// compares _ids of different types, and leaves the planner the filter's own indexes.
bson::Document Within(const effect::IdRange& range) {
  bson::Builder out;
  const auto bound = [&](std::string_view comparison, bson::View id) {
    out.PushOpen().OpenArray(comparison).Push("$_id");
    out.PushOpen().Add("$literal", id["_id"]).Close().Close().Close();
  };
  if (!range.through.view().empty()) {
    out.Open("$expr").OpenArray("$and");
    bound("$gt", range.through);
    bound("$lte", range.last);
    out.Close().Close();
  }
  return out.Finish();
}

std::unique_ptr<query::Plan> OpenById(std::shared_ptr<const store::Snapshot> snapshot,
                                      std::string_view ns, query::Query query, bool ascending) {
  static const bson::Document up = bson::Builder().Add("_id", 1).Finish();
  static const bson::Document down = bson::Builder().Add("_id", -1).Finish();
  static const expr::FieldSet only_id = [] {
    expr::FieldSet fields;
    fields.AddPath("_id");
    return fields;
  }();
  query.sort = ascending ? up : down;
  query.fields = &only_id;
  return query::Open(std::move(snapshot), ns, query);
}

const catalog::Collection& Find(const store::Snapshot& snapshot, catalog::CollectionId id) {
  const store::CollectionView* collection = snapshot.FindCollection(id);
  if (collection == nullptr) Fail(Code::kQueryPlanKilled, "the collection was dropped");
  return collection->definition();
}

}  // namespace

StatementJob::StatementJob(Services& services, Term term, StatementDefinition definition,
                           StatementProgress progress, std::shared_ptr<const Caller> caller,
                           std::unique_ptr<MergeTurns::Turn> turn)
    : services_(services),
      term_(term),
      definition_(std::move(definition)),
      caller_(std::move(caller)),
      statement_(definition_.ToStatement()),
      progress_(std::move(progress)),
      resuming_(progress_.id != 0),
      id_(progress_.id),
      turn_(std::move(turn)),
      batch_limit_(kBatchDocuments),
      pacer_(services, kStatementJobs) {
  if (!progress_.merge) return;
  merge_.emplace(services_, definition_);
  turn_->set_paused(progress_.paused);
}

void StatementJob::Start(Ended ended) {
  ended_ = std::move(ended);
  services_.pool.Post([self = shared_from_this()] { self->Run(); });
}

void StatementJob::Stop(const Error& reason) {
  const std::lock_guard lock(mutex_);
  if (!stop_) stop_ = reason;
  operation_.Kill();
}

void StatementJob::Control(const catalog::ControlJob& control, Done done) {
  std::unique_lock lock(mutex_);
  if (!refusal_) {
    controls_.emplace_back(control, std::move(done));
    return;
  }
  lock.unlock();
  done(refusal_);
}

void StatementJob::End(const std::optional<Error>& error, const StatementProgress& progress,
                       Position position) {
  std::unique_lock lock(mutex_);
  refusal_ = error.value_or(Error(Code::kIllegalOperation, fmt::format("job {} has ended", id())));
  const auto controls = std::exchange(controls_, {});
  lock.unlock();
  DropPlan();
  turn_.reset();
  for (const auto& [control, done] : controls) done(refusal_);
  ended_(error, progress, position);
}

void StatementJob::Run() {
  // Before the term is checked, so that no Interrupt is lost.
  if (const std::lock_guard lock(mutex_); !stop_) operation_.Revive();
  if (services_.replica.WritableTerm() != term_) return End(NotPrimaryError(), progress_, 0);
  try {
    const runtime::Turn turn(services_.turns, {kStatementJobs});
    operation_.SetInline(false);
    const Operation::Scope scope(operation_);
    while (!progress_.finished_ms) Step();
  } catch (const Wait& wait) {
    NoteWait(wait.reason);
    if (wait.pacer != nullptr) return pacer_.Await(ToRunAgain());
    return wait.position != 0 ? RunAfter(wait.position) : RunAfter(kWaitPause);
  } catch (const Error& error) {
    if (services_.replica.WritableTerm() != term_) return End(NotPrimaryError(), progress_, 0);
    if (error.code() == Code::kUnauthorized) return End(error, {}, 0);
    DropPlan();
    // No list shows a job that has not begun, so it must not wait.
    if (error.code() == Code::kOutOfDiskSpace && std::exchange(avoids_sort_, true) &&
        progress_.id == 0) {
      return End(error, {}, 0);
    }
    LogWarning("a large statement on {} will try again: {}", progress_.ns, error.what());
    NoteWait(error.code() == Code::kOutOfDiskSpace
                 ? "waiting for disk space to sort"
                 : "it failed, and will try again: see the leader's log");
    return RunAfter(kFaultPause);
  }
  DropPlan();
  services_.Confirm(term_, position_, position_ != 0,
                    [self = shared_from_this()](const std::optional<Error>& error) {
                      self->End(error, self->progress_, self->position_);
                    });
}

Done StatementJob::ToRunAgain() {
  return [self = shared_from_this()](const std::optional<Error>& error) {
    // The wait fails on a full disk too, where the term goes on.
    if (error) return self->RunAfter(kWaitPause);
    self->services_.pool.Post([self] { self->Run(); });
  };
}

void StatementJob::RunAfter(Position position) {
  services_.replica.AwaitCommitted(term_, position, ToRunAgain());
}

void StatementJob::RunAfter(Clock::duration pause) {
  services_.timer.After(
      pause, [self = shared_from_this()] { self->services_.pool.Post([self] { self->Run(); }); });
}

void StatementJob::NoteWait(std::string_view reason) {
  if (Clock::now() < logged_at_ + kLongWait) return;
  if (plan_ && Clock::now() >= keeps_plan_until_) DropPlan();
  const std::lock_guard lock(mutex_);
  note_ = reason;
}

std::string StatementJob::note() {
  const std::lock_guard lock(mutex_);
  return note_;
}

void StatementJob::DropPlan() {
  listing_.reset();
  plan_.reset();
  planned_at_.reset();
  if (merge_) merge_->Drop();
}

// Each new plan also takes in what was inserted meanwhile, with which a limited job might never
// catch up. So that one yields only on a tight disk.
bool StatementJob::ShouldYieldSnapshot() const {
  using runtime::Pressure;
  return Clock::now() >= keeps_plan_until_ &&
         services_.store.WantsClosed(
             *planned_at_, progress_.docs_per_second > 0 ? Pressure::kTight : Pressure::kNone);
}

// Throws Wait unless it may change documents now.
void StatementJob::AwaitTurn() {
  if (progress_.paused) {
    DropPlan();
    throw Wait{0, "the job is paused"};
  }
  if (progress_.id != 0 && turn_ && !turn_->HasCome())
    throw Wait{0, "waiting for an earlier $merge into its collection"};
  if (progress_.id != 0 && !progress_.IsSaving() && services_.RefusalOf(definition_.verb))
    throw Wait{0, "waiting for disk space"};
  if (Clock::now() < held_until_)
    throw Wait{0, "held, since several leaders made no progress with it"};
}

// The error that ends the statement, if `work` meets one.
std::optional<Error> StatementJob::Attempt(const std::function<void()>& work) {
  try {
    return StatementErrorOf([&] {
      progress_.ns = Find(*services_.store.Current(), collection_).ns;  // It may be renamed.
      operation_.Check();
      work();
    });
  } catch (const Error& error) {
    // A $merge that has changed nothing yet gives back its space and its memory, and fails.
    if (progress_.IsSaving() && (IsOverload(error) || error.code() == Code::kOutOfDiskSpace))
      return error;
    const std::lock_guard lock(mutex_);
    if (!stop_) throw;
    return stop_;
  }
}

// Logs one entry, unless it meets a conflict.
void StatementJob::Step() {
  if (!operation_.killed()) {
    services_.sequencer.AwaitRoom(term_);
    pacer_.RequireRoom();
  }
  operation_.set_time(std::nullopt);  // Each batch asks anew, if it needs a date.
  if (LogControl()) return;
  if (resuming_) return LogResume();
  // Before the draft is opened, since the tail keeps all that is logged while one is. Its waits
  // come after Attempt has looked for a stop and a drop.
  std::optional<Error> error = Attempt([&] {
    if (plan_ && ShouldYieldSnapshot()) DropPlan();
    AwaitTurn();
    Prepare();
  });
  StatementProgress next = progress_;
  const std::string ns = next.ns;
  Draft draft(services_.sequencer, term_, ns, next.id == 0 ? caller_.get() : nullptr);
  if (was_outrun_) draft.Follow();
  if (!error && next.id != 0) {
    const auto& rules = draft.basis().rules;
    if (!rules || rules->collection().id != next.collection) return;
    error = Attempt([&] { Visit(draft, next); });
  }
  const auto visited = static_cast<size_t>(next.visited - progress_.visited);
  if (visited > 0) {
    if (walk_) next.range = walk_->After(visited);
    next.resumes_in_vain = 0;
  }
  if (error || (merge_ ? next.merge->IsDone() : walk_->EndsAfter(visited))) {
    next.finished_ms = SetMillis();
    next.error = std::move(error);
  }
  const size_t logged_bytes = draft.LoggedBytes();
  if (next.id == 0 && next.finished_ms) {
    progress_ = std::move(next);
  } else if (Log(draft, std::move(next))) {
    if (merge_) merge_->NoteLogged(logged_bytes, position_);
    if (visited == 0) return;
    if (walk_) walk_->Advance(visited);
    if (const int64_t rate = progress_.docs_per_second; rate > 0) {
      held_until_ = std::max(held_until_, Clock::now() - kRateCredit) +
                    Clock::duration(std::chrono::seconds(visited)) / rate;
    }
  }
}

// False if none is waiting.
bool StatementJob::LogControl() {
  std::unique_lock lock(mutex_);
  if (controls_.empty()) return false;
  const auto [control, done] = controls_.front();
  lock.unlock();
  StatementProgress next = progress_;
  next.paused = control.paused.value_or(next.paused);
  next.restored &= next.paused;
  next.docs_per_second = control.docs_per_second.value_or(next.docs_per_second);
  Draft draft(services_.sequencer, term_, "");
  if (!Log(draft, std::move(next))) return true;
  if (turn_) turn_->set_paused(progress_.paused);
  lock.lock();
  controls_.pop_front();
  lock.unlock();
  services_.replica.AwaitCommitted(term_, position_, done);
  return true;
}

// A statement that kills the process would kill each leader at once, and leave none to take an
// abort. So the resume commits before any work, and after a few in vain the job waits. It does not
// end: failovers that it has not caused must not leave it half done.
void StatementJob::LogResume() {
  StatementProgress next = progress_;
  ++next.resumes;
  if (!next.paused) ++next.resumes_in_vain;
  const int64_t excess = next.resumes_in_vain - kResumesBeforeHold;
  Draft draft(services_.sequencer, term_, "");
  if (!Log(draft, std::move(next))) return;
  resuming_ = false;
  if (excess > 0) {
    const auto hold = std::min(kHoldPerResume * excess, kLongestHold);
    LogWarning("job {}: {} leaders in a row made no progress with it, so it waits {} s",
               progress_.id, progress_.resumes_in_vain - 1, hold.count());
    held_until_ = Clock::now() + hold;
  }
  throw Wait{position_, "the resume is committing"};
}

void StatementJob::Prepare() {
  if (merge_) {
    if (progress_.id != 0) merge_->Prepare(progress_);
    return;
  }
  if (!plan_) Plan();
  while (walk_->wants_more() && walk_->ahead().size() < kBatchDocuments) {
    walk_->Offer(plan_->Next(operation_));
  }
}

void StatementJob::Plan() {
  static const bson::Document by_id = bson::Builder().Add("hint", "_id_").Finish();
  const Clock::time_point began = Clock::now();
  const expr::Variables variables = definition_.Variables();
  action_.emplace(definition_.verb, statement_, variables);
  unvisited_spec_ = Within(progress_.range);
  unvisited_ = filter::Filter::ParseGuarded(unvisited_spec_, statement_.filter, variables);
  const std::shared_ptr<const store::Snapshot> snapshot = services_.store.Current();
  listing_.emplace(services_.searches, snapshot, [this] { operation_.Kill(); });
  const std::string_view ns = Find(*snapshot, progress_.collection).ns;
  query::Query query{.filter = &unvisited_,
                     .hint = statement_.hint,
                     .sort_options = {.spill_directory = services_.options.spill_directory},
                     .with_departed = true};
  if (progress_.id == 0) {
    progress_.total = query::Count(snapshot, ns, query, operation_);
    const auto greatest =
        OpenById(snapshot, ns, {.limit = 1, .with_departed = true}, /*ascending=*/false);
    if (const auto document = greatest->Next(operation_)) {
      progress_.range.last = bson::Builder().Add("_id", (*document)["_id"]).Finish();
    }
    CheckSize(definition_, progress_.range.last.bytes().size());
  }
  planned_at_ = snapshot;
  if (avoids_sort_) query.hint = by_id["hint"];
  const auto open = [&] {
    plan_ = OpenById(snapshot, ns, query, /*ascending=*/true);
    walk_.emplace(progress_.range);
    walk_->Offer(plan_->Next(operation_));
  };
  try {
    open();
  } catch (const Error& error) {
    if (error.code() != Code::kBadValue || query.hint.missing()) throw;
    // Its index may have gone since the start, or $text may forbid it. Neither must stop the job.
    query.hint = {};
    open();
  }
  keeps_plan_until_ = Clock::now() + kLeastPlanLife + kLeastPlanUse * (Clock::now() - began);
}

bool StatementJob::IsAsPlanned(std::string_view id_key, bson::View document) const {
  store::Record record;
  return planned_at_->FindCollection(progress_.collection)->FindById(id_key, record) &&
         record.document().bytes() == document.bytes();
}

// If it throws, `next` still agrees with `draft`.
void StatementJob::Visit(Draft& draft, StatementProgress& next) {
  const size_t limit = std::min(batch_limit_, DocumentsAtOnce(next.docs_per_second));
  if (merge_) return merge_->Stage(draft, next, limit, pacer_.EntryWeight());
  for (const bson::Document& id : walk_->ahead() | std::views::take(limit)) {
    if (draft.weight() >= pacer_.EntryWeight()) return;
    const std::string id_key = bson::Key(id["_id"]);
    std::optional<StatementResult> ran = RunOn(draft, *action_, id_key);
    // With $rand, the very version that the plan picked can fail a second test.
    const auto planned = [&](bson::View document) { return IsAsPlanned(id_key, document); };
    if (!ran) ran = RunOn(draft, *action_, id_key, planned);
    const StatementResult result = std::move(ran).value_or(StatementResult{});
    ++next.visited;
    next.matched += result.matched;
    next.modified += result.modified;
  }
}

bool StatementJob::Log(Draft& draft, StatementProgress next) {
  if (services_.Admit(draft.footprint())) {
    batch_limit_ = std::max<size_t>(batch_limit_ / 2, 1);
    throw Wait{0, "waiting for disk space"};
  }
  next.id == 0 ? StageStart(draft, definition_, next) : StageProgress(draft, next);
  id_ = next.id;  // Before anyone can see it in the store.
  const size_t weight = progress_.IsSaving() ? draft.LoggedBytes() : draft.weight();
  const Sequenced sequenced = draft.Submit();
  if (sequenced.verdict != Verdict::kAccepted) {
    id_ = progress_.id;
    was_outrun_ |= sequenced.verdict == Verdict::kOutrun;
    if (sequenced.verdict == Verdict::kHeldBack) throw HeldBack();
    batch_limit_ = std::max<size_t>(batch_limit_ / 2, 1);
    return false;
  }
  batch_limit_ = std::min(batch_limit_ * 2, kBatchDocuments);
  pacer_.Logged(term_, sequenced.position, weight);
  position_ = sequenced.position;
  progress_ = std::move(next);
  logged_at_ = Clock::now();
  const std::lock_guard lock(mutex_);
  note_.clear();
  return true;
}

}  // namespace underway::write
