#include "sim/jobs.h"

#include <algorithm>
#include <bit>

#include "sim/process.h"

namespace underway::sim {
namespace {

// The coordinator's timeouts are seconds long. Its clock runs fast so that they fit into a run.
constexpr int64_t kClockSpeed = 4;
constexpr uint64_t kTicksPerReport = 4;
constexpr size_t kValuesPerVerdictStep = 4;

}  // namespace

Jobs::Jobs(Process& process)
    : process_(process),
      speed_percent_(process.world().random.OneOf({20, 70, 100, 100})),
      condition_(
          process.member().number() == 1 && process.world().random.Percent(30)
              ? process.world().random.OneOf({Condition::kHung, Condition::kFull})
              : process.world().random.OneOf({Condition::kRoomy, Condition::kRoomy,
                                              Condition::kShortOfSpace, Condition::kShortOfSpace})),
      pauses_(process.world().random.Percent(30)) {
  for (const auto& [id, index] : process.store().indexes) {
    if (index.underway()) process.world().coverage.Count(Outcome::kBuildResumed);
  }
}

int64_t Jobs::NowMs() const {
  return static_cast<int64_t>(process_.world().scheduler.now() / kMilli) * kClockSpeed;
}

void Jobs::Tick() {
  if (process_.world().random.Percent(speed_percent_)) {
    for (size_t collection = 0; collection < kCollections; ++collection) Work(collection);
  }
  ++ticks_;
  const bool leading = process_.leading();
  if (ticks_ % (leading ? 2 : kTicksPerReport) != 0) return;
  const auto catalog = process_.store().catalog;
  if (catalog->jobs.empty()) return;
  coordinator::View view = Look();
  if (leading) return Lead(view);
  coordinator_.Decide(view, NowMs());
  process_.node().SendNote(coordinator::Encode(coordinator::MakeReport(view)));
}

// One job per collection at a time, builds first.
void Jobs::Work(size_t collection) {
  Store& store = process_.store();
  catalog::JobId job = 0;
  for (auto& [id, index] : store.indexes) {
    if (index.collection != collection || index.complete()) continue;
    if (job == 0) job = index.job;
    if (index.job == job) index.Advance(store.data[collection]);
  }
  if (job != 0 && !store.catalog->retiring.empty()) store.FollowCatalog();
  if (job == 0 && store.formats[collection].version != store.DesiredFormat(collection)) {
    Migrate(collection);
  }
}

// Only while the others are a majority.
bool Jobs::Hindered() const {
  return (condition_ == Condition::kHung || condition_ == Condition::kFull) &&
         process_.world().oracle.config().Voters().size() >= 3;
}

void Jobs::Migrate(size_t collection) {
  const catalog::Catalog& catalog = *process_.store().catalog;
  const catalog::Collection& definition = *catalog.Find(Namespace(collection));
  const catalog::Job* job = catalog.FindJob(definition.migration);
  if (job != nullptr && job->running() && (job->paused || Hindered())) return;
  const coordinator::Turns turns = coordinator::TurnsOf(catalog, definition, process_.id());
  LocalFormat& format = process_.store().formats[collection];
  if (format.copied == kDocuments) {
    if (turns.to_switch) format = {.version = definition.format.version};
  } else if (turns.copy || condition_ != Condition::kShortOfSpace) {
    ++format.copied;
  }
}

void Jobs::Describe(const catalog::Job& job, coordinator::Progress& progress) const {
  using coordinator::Need;
  const size_t collection = job.ns.back() - '0';
  const Store& store = process_.store();
  const size_t copied = store.formats[collection].copied;
  progress.percent = static_cast<int>(100 * copied / kDocuments);
  progress.stalled = (condition_ == Condition::kFull && Hindered()) ||
                     std::ranges::any_of(store.indexes, [&](const auto& item) {
                       return item.second.collection == collection && !item.second.complete();
                     });
  progress.work = copied;
  progress.need = condition_ == Condition::kShortOfSpace ? Need::kCopyTurn : Need::kNothing;
  if (copied == kDocuments) progress.need = Need::kSwitchTurn;
  if (store.IsComplete(job)) progress.need = Need::kNothing;
}

// So the set converges only if a build ends beside a paused migration.
void Jobs::PauseForBuilds(const catalog::Catalog& catalog) {
  for (const auto& [id, job] : catalog.jobs) {
    if (!job.running() || job.kind != catalog::JobKind::kMigration) continue;
    const auto builds = [&ns = job.ns](const auto& other) {
      return other.second.running() && other.second.kind == catalog::JobKind::kIndex &&
             other.second.ns == ns;
    };
    const bool paused = pauses_ && std::ranges::any_of(catalog.jobs, builds);
    if (paused != job.paused) process_.service().Change(catalog::ControlJob{id, paused});
  }
}

void Jobs::Judge(const catalog::Job& job) {
  Store& store = process_.store();
  Verdict& verdict = store.verdicts[job.id];
  for (size_t step = 0; step < kValuesPerVerdictStep && !verdict.done(); ++step) {
    store.ForEachIndex([&](size_t, const catalog::Index& index) {
      if (index.job != job.id || !index.spec.unique) return;
      const DocumentSet holders = Lookup(store.indexes.at(index.id).entries, verdict.next_value);
      verdict.duplicates |= std::popcount(holders) > 1;
    });
    ++verdict.next_value;
  }
}

coordinator::View Jobs::Look() {
  const Store& store = process_.store();
  const Store& durable = process_.member().disk.store;
  coordinator::View view{.catalog = *store.catalog, .self = process_.id()};
  for (const auto& [id, job] : store.catalog->jobs) {
    if (!job.running()) continue;
    coordinator::Progress& progress = view.progress[id];
    progress.complete = store.IsComplete(job) && durable.IsComplete(job);
    if (progress.complete) process_.world().oracle.OnDurablyComplete(process_.id(), id);
    if (job.kind == catalog::JobKind::kMigration) Describe(job, progress);
    const auto verdict = store.verdicts.find(id);
    if (verdict == store.verdicts.end() || !verdict->second.done()) continue;
    progress.verdict_clean = !verdict->second.duplicates;
    if (!progress.verdict_clean) progress.objection = Error(Code::kDuplicateKey, "duplicates");
  }
  store.ForEachIndex([&](size_t, const catalog::Index& index) {
    if (store.IsComplete(index.id)) return process_.world().oracle.OnReady(process_.id(), index.id);
    view.unready.insert(index.job);
    if (index.RefusesDuplicates()) view.has_all_enforced = false;
    if (index.state == catalog::IndexState::kCommitted) view.has_all_committed = false;
  });
  return view;
}

void Jobs::Lead(coordinator::View& view) {
  view.leading = true;
  for (const raft::MemberStatus& member : process_.node().status().members) {
    if (member.voting != raft::VotingRole::kVoter) continue;
    view.voters.insert(member.id);
    if (member.live && member.verified) view.reachable.insert(member.id);
  }
  for (const auto& [id, job] : view.catalog.jobs) {
    if (coordinator::WantsVerdict(view, job)) Judge(job);
  }
  if (process_.service().changing()) return;
  const coordinator::Decisions decisions = coordinator_.Decide(view, NowMs());
  for (const catalog::Change& change : decisions.changes) process_.service().Change(change);
  PauseForBuilds(view.catalog);
  process_.node().OnIndexes(process_.node().term(), decisions.ratings);
}

void Jobs::OnNote(const raft::ReceivedNote& note) {
  coordinator_.OnReport(coordinator::DecodeReport(note.text), NowMs());
}

Phase Jobs::phase() const {
  const Store& store = process_.store();
  Phase phase = Phase::kIdle;
  for (const auto& [id, index] : store.indexes) {
    const catalog::Job* job = store.catalog->FindJob(index.job);
    const bool running = job != nullptr && job->running();
    if (index.complete() && running && job->enforced) return Phase::kVerdict;
    if (index.phase == Phase::kQueued) return Phase::kQueued;
    if (index.underway() || (running && phase == Phase::kIdle)) phase = index.phase;
  }
  const bool migrating = std::ranges::any_of(store.formats, &LocalFormat::copied);
  return migrating ? Phase::kMigrate : phase;
}

bool Jobs::idle() const {
  const Store& store = process_.store();
  for (size_t collection = 0; collection < kCollections; ++collection) {
    if (store.formats[collection].version != store.DesiredFormat(collection)) return false;
  }
  return phase() == Phase::kIdle;
}

}  // namespace underway::sim
