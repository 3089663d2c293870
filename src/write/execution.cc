#include "write/execution.h"

#include <algorithm>
#include <cstring>

#include "base/metrics.h"
#include "expr/utf8.h"
#include "write/sessions.h"

namespace underway::write {
namespace {

// Small enough that other writers' entries are not held up behind one.
constexpr size_t kBatchBytes = 256 << 10;
constexpr size_t kBatchStatements = 512;
constexpr int kOptimisticRounds = 3;
// A message may quote a whole document, and a retryable request logs every one.
constexpr size_t kMaxErrorMessageBytes = 4 << 10;

metrics::Counter conflicts("underway_write_conflicts_total", "Evaluations that had to be redone.");

// Whether the error says nothing about the statement itself, and so must not be its result.
bool EndsRequest(Code code) {
  return IsRetryable(code) || code == Code::kInterrupted || code == Code::kMaxTimeMSExpired ||
         code == Code::kTransactionTooOld || code == Code::kDataCorruptionDetected ||
         code == Code::kFileStreamFailed || code == Code::kOutOfDiskSpace;
}

// The statement's error, if `work` throws one.
std::optional<Error> Attempt(auto&& work) {
  try {
    work();
    return std::nullopt;
  } catch (const Error& error) {
    if (EndsRequest(error.code())) throw;
    const std::string_view message = error.what();
    return Error(error.code(), std::string(expr::Utf8Prefix(message, kMaxErrorMessageBytes)),
                 error.details());
  }
}

}  // namespace

Execution::Execution(Context& context, Request request, Operation& operation,
                     std::function<void(Outcome)> done)
    : context_(context),
      request_(std::move(request)),
      operation_(operation),
      done_(std::move(done)),
      term_(context.replica.WritableTerm()),
      batch_limit_(kBatchStatements) {}

void Execution::Run() {
  const auto self = shared_from_this();
  const auto finish = [self](std::optional<Error> error) { self->Finish(std::move(error)); };
  try {
    const Operation::Scope scope(operation_);
    while (!Finished()) sweep_ ? StepSweep() : Step();
  } catch (const NeedsDisk&) {
    operation_.SetInline(true);
    return context_.disk.Post([self] { self->Run(); });
  } catch (const TooLongForInline&) {
    operation_.SetInline(false);
    return context_.pool.Post([self] { self->Run(); });
  } catch (const Wait& wait) {
    waiting_since_ = waiting_since_.value_or(Clock::now());
    return context_.Park(term_, wait, *waiting_since_, [self] { self->Resume(); }, finish);
  } catch (const MissingCollection&) {
    return CreateCollection();
  } catch (const Error& error) {
    return Finish(error);
  }
  context_.Confirm(term_, outcome_.position, logged_, finish);
}

void Execution::Resume() {
  operation_.SetInline(true);
  operation_.AvoidDisk();
  Run();
}

void Execution::CreateCollection() {
  context_.changes.Add(catalog::CreateCollection{request_.ns},
                       [self = shared_from_this()](const ChangeOutcome& created) {
                         if (created.error) return self->Finish(created.error);
                         self->context_.quick.Post([self] { self->Resume(); });
                       });
}

void Execution::Finish(std::optional<Error> error) {
  if (error) {
    // "Not primary" would tell the client that nothing was written.
    if (logged_ && error->code() == Code::kNotWritablePrimary) {
      error.emplace(Code::kInterruptedDueToReplStateChange, "leadership ended during the write");
    }
    outcome_ = {.error = std::move(error)};
  }
  sweep_.reset();  // It borrows from the request, which ends with the callback.
  done_(std::move(outcome_));
}

bool Execution::Finished() const {
  const auto& results = outcome_.results;
  return results.size() >= request_.statements.size() ||
         (request_.ordered && !results.empty() && results.back().error);
}

std::unique_ptr<Action> Execution::Parse(size_t number) {
  const Statement& statement = request_.statements[number];
  const int64_t parsed_bytes = std::ssize(statement.filter.bytes()) +
                               std::ssize(statement.update.bytes()) +
                               std::ssize(statement.array_filters.bytes());
  operation_.Tick(4 + std::ssize(statement.document.bytes()) / 1024 + parsed_bytes / 64);
  if (statement.multi && request_.retry) {
    Fail(Code::kInvalidOptions, "a write to many documents cannot be retryable");
  }
  if (!variables_) {
    variables_ = request_.let.empty() ? expr::Variables() : expr::Variables::FromLet(request_.let);
  }
  return std::make_unique<Action>(request_.verb, statement, *variables_);
}

// Runs of statements that name their _id share an entry. One that needs a plan has its own.
void Execution::Step() {
  operation_.Check();
  Draft draft(context_.sequencer, term_, request_.ns);
  if (TakeRemembered(draft)) return;
  std::vector<StatementResult> results;
  size_t error_bytes = 0;
  for (size_t number = outcome_.results.size(); number < request_.statements.size(); ++number) {
    std::unique_ptr<Action> action;
    std::optional<StatementResult> result;
    if (auto error = Attempt([&] {
          action = Parse(number);
          if (action->Creates() && !draft.basis().rules) throw MissingCollection{};
          if (action->NeedsPlan()) return;
          if (action->id_key()) result = RunOn(draft, *action, *action->id_key());
          if (!result) result = RunUnmatched(draft, *action);
        })) {
      error_bytes += std::strlen(error->what()) + error->details().size();
      result = {.error = std::move(error)};
    }
    if (!result && results.empty()) return RunPlanned(draft, std::move(action));
    if (!result) break;
    const bool stop = request_.ordered && result->error;
    results.push_back(std::move(*result));
    if (stop || results.size() >= batch_limit_ || draft.bytes() + error_bytes >= kBatchBytes) break;
  }
  Submit(draft, std::move(results));
}

bool Execution::TakeRemembered(Draft& draft) {
  if (!request_.retry) return false;
  auto results = Recall(draft, *request_.retry, outcome_.results.size());
  if (!results) return false;
  results->resize(std::min(results->size(), request_.statements.size() - outcome_.results.size()));
  const Sequenced sequenced = draft.Submit();
  if (sequenced.verdict == Verdict::kAccepted) {
    outcome_.position = sequenced.position;
    std::ranges::move(*results, std::back_inserter(outcome_.results));
  }
  return true;
}

void Execution::RunPlanned(Draft& draft, std::unique_ptr<Action> action) {
  const Position planned_at = draft.basis().snapshot->position();
  std::unique_ptr<Selection> selection;
  for (int round = 0;; ++round) {
    std::unique_lock<Sequencer::Mutex> exclusive;
    bool fits = true;
    auto error = Attempt([&] {
      if (!selection) selection = std::make_unique<Selection>(*action, draft.basis(), operation_);
      fits = selection->Refresh(context_.sequencer, draft);
      if (fits && action->statement().multi && round >= kOptimisticRounds) {
        exclusive = context_.sequencer.Exclude();
        fits = selection->Refresh(context_.sequencer, draft);
      }
    });
    // Only matches are corrected by the overlay. An error, now or in a sweep, could come of a
    // version that an earlier statement of this request has replaced.
    if ((error || !fits) && outcome_.position > planned_at) {
      throw Wait{outcome_.position, "the set is overloaded"};
    }
    if (error) {
      if (!TakeRemembered(draft)) Submit(draft, {{.error = std::move(error)}});
      return;
    }
    if (!fits) {
      operation_.RequirePool();
      sweep_ = std::make_unique<Sweep>(std::move(action), std::move(selection));
      return;
    }
    if (action->Creates() && !draft.basis().rules) return;  // Dropped meanwhile.
    if (round > 0 && TakeRemembered(draft)) return;
    std::vector<StatementResult> results(1);
    results[0].error = Attempt([&] { results[0] = selection->StageIn(draft); });
    const Verdict verdict = Submit(draft, std::move(results), &selection->watch());
    if (verdict == Verdict::kAccepted || verdict == Verdict::kRedefined) return;
    operation_.Check();
  }
}

// Each document is rechecked when its turn comes, and changed at most once.
void Execution::StepSweep() {
  operation_.RequirePool();
  operation_.Check();
  Sweep& sweep = *sweep_;
  if (!sweep.total.error) {
    sweep.total.error = Attempt([&] {
      for (std::optional<std::string> id;
           sweep.ids.size() < kBatchStatements && (id = sweep.selection->NextId());) {
        sweep.ids.push_back(std::move(*id));
      }
    });
  }
  if (sweep.ids.empty() || sweep.total.error) {
    outcome_.results.push_back(std::move(sweep.total));
    return sweep_.reset();
  }

  Draft draft(context_.sequencer, term_, request_.ns);
  StatementResult total = sweep.total;
  size_t done = 0;
  total.error = Attempt([&] {
    for (; done < std::min(sweep.ids.size(), batch_limit_) && draft.bytes() < kBatchBytes; ++done) {
      const auto result = RunOn(draft, *sweep.action, sweep.ids[done]).value_or(StatementResult{});
      total.matched += result.matched;
      total.modified += result.modified;
    }
  });
  if (Submit(draft, {}) != Verdict::kAccepted) return;
  sweep.total = std::move(total);
  sweep.ids.erase(sweep.ids.begin(), sweep.ids.begin() + static_cast<ptrdiff_t>(done));
  throw Wait{outcome_.position, "the set is overloaded"};  // One entry in flight leaves room.
}

Verdict Execution::Submit(Draft& draft, std::vector<StatementResult> results, const Watch* watch) {
  if (request_.retry) Remember(draft, *request_.retry, outcome_.results.size(), results);
  const bool logs = draft.has_effects();
  const Sequenced sequenced = draft.Submit(watch);
  if (sequenced.verdict != Verdict::kAccepted) {
    conflicts.Add();
    batch_limit_ = std::max<size_t>(batch_limit_ / 2, 1);
    return sequenced.verdict;
  }
  batch_limit_ = std::min(batch_limit_ * 2, kBatchStatements);
  waiting_since_.reset();
  logged_ |= logs;
  outcome_.position = sequenced.position;
  if (outcome_.results.empty()) {
    outcome_.results = std::move(results);
  } else {
    std::ranges::move(results, std::back_inserter(outcome_.results));
  }
  return Verdict::kAccepted;
}

}  // namespace underway::write
