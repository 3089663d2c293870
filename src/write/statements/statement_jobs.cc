#include "write/statements/statement_jobs.h"

#include <algorithm>

#include "base/coding.h"
#include "base/logging.h"
#include "base/set_time.h"
#include "bson/builder.h"
#include "write/services.h"
#include "write/statements/statement_job.h"

namespace underway::write {
namespace {

Error HasEnded(int64_t id) {
  return {Code::kIllegalOperation, fmt::format("job {} has ended", id)};
}

// Drivers show the counts of a statement that failed only if the error itself holds them.
Error WithCounts(const Error& error, const StatementProgress& progress) {
  bson::Builder details;
  if (!error.details().empty()) details.AddAll(bson::View(error.details()));
  details.Add("n", progress.matched).Add("nModified", progress.modified);
  return {error.code(),
          fmt::format("{} (the statement stopped after changing {} documents)", error.what(),
                      progress.changed()),
          details.Finish().Release()};
}

Outcome ToOutcome(const std::optional<Error>& error, const StatementProgress& progress,
                  Position position) {
  if (error && progress.id == 0) return {.error = error};
  if (error) {
    // "Not primary" would tell the client that nothing was written.
    const char* why = error->code() == Code::kNotWritablePrimary
                          ? "leadership ended during the write"
                          : error->what();
    return {.error = Error(Code::kInterruptedDueToReplStateChange,
                           fmt::format("{}. The set finishes this statement by itself if listJobs "
                                       "with all: true shows it, as job {}",
                                       why, progress.id))};
  }
  Outcome outcome{.results = {{progress.matched, progress.modified}}, .position = position};
  if (progress.error) {
    (EndsRequest(progress.error->code()) ? outcome.error : outcome.results[0].error) =
        WithCounts(*progress.error, progress);
  }
  return outcome;
}

}  // namespace

void StatementJobs::Start(Term term, catalog::CollectionId collection, const Request& request,
                          size_t number, const expr::Variables& variables, const Operation& client,
                          std::function<void(Outcome)> done) {
  const Statement& statement = request.statements[number];
  const auto job = std::make_shared<StatementJob>(
      services_, term, StatementDefinition(request.verb, statement, request.let, variables),
      StatementProgress{.verb = request.verb,
                        .ns = request.ns,
                        .collection = collection,
                        .digest = StatementDigest(statement, request.let),
                        .started_ms = SetMillis(),
                        .docs_per_second = request.docs_per_second},
      request.caller);
  Run(job, client, std::move(done));
}

void StatementJobs::StartMerge(Term term, const catalog::Collection& target,
                               StatementDefinition definition, std::shared_ptr<const Caller> caller,
                               const Operation& client, std::function<void(Outcome)> done) {
  Resume(term);  // Jobs of earlier terms have the earlier turns.
  StatementProgress progress{
      .ns = target.ns,
      .collection = target.id,
      .digest = Checksum(definition.merge.stages.bytes(), Checksum(definition.merge.from)),
      .merge = MergeProgress(),
      .started_ms = SetMillis()};
  Run(std::make_shared<StatementJob>(services_, term, std::move(definition), std::move(progress),
                                     std::move(caller),
                                     merge_turns_.TakeForJob(target.ns, target.id)),
      client, std::move(done));
}

std::unique_ptr<MergeTurns::Turn> StatementJobs::TakeMergeTurn(Term term, const std::string& ns) {
  Resume(term);
  return merge_turns_.Take(ns, [&] {
    const std::shared_ptr<const store::Snapshot> snapshot = services_.store.Current();
    const catalog::Collection* target = snapshot->catalog().Find(ns);
    return target != nullptr ? target->id : 0;
  });
}

void StatementJobs::Run(const std::shared_ptr<StatementJob>& job, const Operation& client,
                        std::function<void(Outcome)> done) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.insert(entries_.end(), {job, &client});
  lock.unlock();
  Stop(client);  // In case it was killed before it was listed.
  job->Start([this, entry, done = std::move(done)](const auto& error, const auto& progress,
                                                   Position position) {
    Remove(entry, error, progress);
    done(ToOutcome(error, progress, position));
  });
}

void StatementJobs::AwaitEarlier(const Basis& basis, const Statement& statement, bson::View let) {
  if (!basis.rules) return;
  std::unique_lock lock(mutex_);
  const auto inherited = [](const Entry& entry) { return entry.client == nullptr; };
  if (resumed_ == basis.term && std::ranges::none_of(entries_, inherited)) return;
  lock.unlock();
  for (const StatementProgress& other : ListStatements(*basis.snapshot)) {
    if (!other.finished_ms && other.collection == basis.rules->collection().id &&
        other.digest == StatementDigest(statement, let)) {
      throw Wait{0, "the set is still finishing the same statement: see listJobs"};
    }
  }
}

bool StatementJobs::Runs(catalog::CollectionId collection, uint64_t digest) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_,
                             [&](const Entry& entry) { return entry.job->Is(collection, digest); });
}

void StatementJobs::Stop(const Operation& client) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, &client, &Entry::client);
  if (entry == entries_.end()) return;
  try {
    client.Check();
  } catch (const Error& reason) {
    entry->job->Stop(reason);
  }
}

void StatementJobs::Abort(int64_t id, Done done) {
  const Term term = services_.replica.WritableTerm();
  std::unique_lock lock(mutex_);
  if (const auto entry = Find(term, id); entry != entries_.end()) {
    entry->job->Stop({Code::kInterrupted, "the job was aborted"});
    return entry->waiters.push_back(std::move(done));
  }
  const Error error = NotRunning(term, id);
  lock.unlock();
  done(error);
}

void StatementJobs::Control(const catalog::ControlJob& control, Done done) {
  const Term term = services_.replica.WritableTerm();
  std::unique_lock lock(mutex_);
  const auto entry = Find(term, control.job);
  const std::shared_ptr<StatementJob> job = entry == entries_.end() ? nullptr : entry->job;
  const Error error = NotRunning(term, control.job);
  lock.unlock();
  job ? job->Control(control, std::move(done)) : done(error);
}

Error StatementJobs::NotRunning(Term term, int64_t id) const {
  if (term == 0 || resumed_ != term) return NotPrimaryError();
  return HasEnded(id);
}

void StatementJobs::OnTermChange() {
  const Term term = services_.replica.WritableTerm();
  std::unique_lock lock(mutex_);
  for (const Entry& entry : entries_) {
    if (entry.job->term() != services_.replica.WritableTerm()) entry.job->Interrupt();
  }
  if (term == 0) resumed_ = 0;
  if (term == resumed_) return;
  lock.unlock();
  services_.quick.Post([this, term] {
    try {
      Resume(term);
    } catch (const Error& error) {
      LogError("cannot resume the large statements: {}", error.what());
    }
  });
}

void StatementJobs::Resume(Term term) {
  std::vector<Entries::iterator> resumed;
  {
    // A job leaves `entries_` only once the store shows its end, so this finds none twice.
    const std::lock_guard lock(mutex_);
    if (resumed_ == term || services_.replica.WritableTerm() != term) return;
    const std::shared_ptr<const store::Snapshot> snapshot = services_.store.Current();
    Entries found;
    std::vector<StatementProgress> statements = ListStatements(*snapshot);
    // A $merge that has begun to write keeps its turn.
    std::ranges::stable_partition(statements, std::not_fn(&StatementProgress::IsSaving));
    for (StatementProgress& progress : statements) {
      if (progress.finished_ms || Find(term, progress.id) != entries_.end()) continue;
      LogInfo("job {}: resuming a statement on {}", progress.id, progress.ns);
      std::optional<StatementDefinition> definition = ReadDefinition(*snapshot, progress.id);
      const bool is_lost = !definition;
      auto turn =
          progress.merge ? merge_turns_.TakeForJob(progress.ns, progress.collection) : nullptr;
      found.push_back({std::make_shared<StatementJob>(
          services_, term, std::move(definition).value_or(StatementDefinition()),
          std::move(progress), nullptr, std::move(turn))});
      if (is_lost) {
        found.back().job->Stop(
            Error(Code::kDataCorruptionDetected, "a salvage has lost the job's statement"));
      }
      resumed.push_back(std::prev(found.end()));
    }
    entries_.splice(entries_.end(), found);
    resumed_ = term;
  }
  for (const Entries::iterator entry : resumed) {
    entry->job->Start([this, entry](const auto& error, const auto& progress, Position) {
      Remove(entry, error, progress);
    });
  }
}

void StatementJobs::Remove(Entries::iterator entry, const std::optional<Error>& error,
                           const StatementProgress& progress) {
  std::unique_lock lock(mutex_);
  const Entry removed = std::move(*entry);
  entries_.erase(entry);
  lock.unlock();
  // An abort comes too late for a job that has logged its last entry.
  for (const Done& waiter : removed.waiters)
    waiter(error || progress.error ? error : HasEnded(progress.id));
}

StatementJobs::Entries::iterator StatementJobs::Find(Term term, int64_t id) {
  return std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.job->term() == term && entry.job->id() == id;
  });
}

std::vector<bson::Document> StatementJobs::List(bool all) {
  std::vector<bson::Document> listed;
  for (const StatementProgress& progress : ListStatements(*services_.store.Current())) {
    if (!all && progress.finished_ms) continue;
    const Term term = services_.replica.WritableTerm();
    const std::lock_guard lock(mutex_);
    const auto entry = Find(term, progress.id);
    listed.push_back(
        DescribeStatement(progress, entry != entries_.end() ? entry->job->note() : ""));
  }
  return listed;
}

}  // namespace underway::write
