#include "job/listing.h"

#include <algorithm>
#include <map>

#include "bson/builder.h"

namespace underway::job {
namespace {

// The catalog forgets old jobs, which a slow or new member may still have to do.
std::map<catalog::JobId, catalog::Job> KnownJobs(const store::Snapshot& snapshot) {
  std::map<catalog::JobId, catalog::Job> jobs(snapshot.catalog().jobs.begin(),
                                              snapshot.catalog().jobs.end());
  for (const store::CollectionView& collection : snapshot.unfinished()) {
    const catalog::Collection& definition = collection.definition();
    const auto recall = [&](catalog::JobId id) -> catalog::Job& {
      const catalog::Job job{.id = id,
                             .state = catalog::JobState::kCommitted,
                             .collection = definition.id,
                             .ns = definition.ns};
      return jobs.try_emplace(id, job).first->second;
    };
    for (const catalog::Index& index : definition.indexes) {
      if (collection.CompleteIndex(index.id) || snapshot.catalog().FindJob(index.job)) continue;
      recall(index.job).index_names.push_back(index.spec.name);
    }
    if ((collection.format() != definition.format || collection.layout().HasMoved()) &&
        !jobs.contains(definition.migration)) {
      catalog::Job& job = recall(definition.migration);
      job.kind = catalog::JobKind::kMigration;
      job.from = collection.format();
      job.to = definition.format;
    }
  }
  return jobs;
}

uint64_t Backlog(const LocalState& local) {
  const Tally& tally = local.reading.tally;
  if (local.reading.phase == Phase::kQueued || local.reading.phase == Phase::kVerify) return 0;
  if (local.reading.phase != Phase::kDrain || tally.side_records == 0) return tally.buffered;
  return tally.side_records - std::min(tally.side_records, tally.drained);
}

void AddDefinition(bson::Builder& out, const catalog::Job& job) {
  const bool migration = job.kind == catalog::JobKind::kMigration;
  out.Add("id", job.id).Add("kind", migration ? "migration" : "index").Add("ns", job.ns);
  out.OpenArray("indexes");
  for (const std::string& name : job.index_names) out.Push(name);
  out.Close();
  if (migration) out.Add("from", job.from.version).Add("to", job.to.version);
  if (!job.to.cluster_by.empty()) out.Add("clusterBy", job.to.cluster_by);
  out.Add("paused", job.paused).Add("docsPerSecond", job.docs_per_second);
  out.Add("committed", job.state == catalog::JobState::kCommitted);
  if (job.started_ms != 0) out.Add("started", bson::Date{job.started_ms});
  if (job.finished_ms != 0) out.Add("finished", bson::Date{job.finished_ms});
}

// Whether it has committed a successor, and some member may still need the index that it replaced.
bool Replaces(const catalog::Catalog& catalog, const catalog::Job& job) {
  const catalog::Collection* collection = catalog.Find(job.ns);
  return collection != nullptr &&
         std::ranges::any_of(collection->retired, [&](const catalog::Index& retired) {
           const catalog::Index* successor = collection->FindIndex(retired.spec.name);
           return successor != nullptr && successor->job == job.id;
         });
}

void AddUnfinished(bson::Builder& out, const store::CollectionView& collection,
                   const LocalState& local) {
  const Reading& reading = local.reading;
  const uint64_t total =
      reading.phase == Phase::kQueued ? collection.count() : reading.tally.AllDocuments();
  out.Add("phase", kPhaseNames.at(static_cast<size_t>(reading.phase)));
  out.Add("docsDone", reading.high.scanned).Add("docsTotal", std::max(total, reading.high.scanned));
  out.Add("percent", reading.high.percent).Add("backlog", Backlog(local));
  if (reading.seconds_left && local.note.empty()) out.Add("secondsLeft", *reading.seconds_left);
}

// The others have committed it, and this member's result is not yet durable. Work that a drop has
// cut short has no result, though its task may still run.
bool IsSettling(const catalog::Job& job, const LocalState& local) {
  return job.state == catalog::JobState::kCommitted && local.working &&
         local.reading.high.percent >= kCompletePercent;
}

std::string_view PhaseBeforeEnd(const catalog::Job& job, const LocalState& local) {
  if (local.judging && !local.verdict) return "verdict";
  // It has not voted, and a crash could still undo its last phases.
  if (local.unsettled) return job.kind == catalog::JobKind::kMigration ? "verify" : "drain";
  return "waiting";
}

// Nothing is left for this member to build.
void AddFinished(bson::Builder& out, const catalog::Job& job, const LocalState& local) {
  const HighWater& high = local.reading.high;
  if (job.state == catalog::JobState::kAborted) {
    out.Add("phase", "aborted").Add("percent", high.percent);
  } else if (job.running() || IsSettling(job, local)) {
    out.Add("phase", PhaseBeforeEnd(job, local));
    out.Add("percent", std::max(high.percent, kCompletePercent));
  } else {
    out.Add("phase", "done").Add("percent", 100.0);
  }
  const uint64_t total = std::max(high.scanned, local.reading.tally.AllDocuments());
  const bool aborted = job.state == catalog::JobState::kAborted;
  out.Add("docsDone", aborted ? high.scanned : total).Add("docsTotal", total).Add("backlog", 0);
}

void AddOutcome(bson::Builder& out, const catalog::Job& job, const std::vector<MemberId>& voters) {
  out.OpenArray("missingVotes");
  for (const MemberId& member : voters) {
    if (job.running() && !job.votes.contains(member)) out.Push(member);
  }
  out.Close();
  if (!job.error) return;
  out.Add("error", job.error->what()).Add("code", static_cast<int32_t>(job.error->code()));
  if (!job.error->details().empty()) out.AddAll(bson::View(job.error->details()));
}

// The note of a unique build while too few members hold the earlier ones, if any is paused.
std::string HeldByPauses(const catalog::Catalog& catalog, const catalog::Job& job,
                         const std::set<catalog::JobId>& lacking) {
  const catalog::Collection* collection = catalog.Find(job.ns);
  const auto unique = [&](const catalog::Index& index) {
    return index.job == job.id && index.spec.unique;
  };
  if (!job.running() || job.enforced || collection == nullptr ||
      std::ranges::none_of(collection->indexes, unique)) {
    return {};
  }
  std::string paused;
  for (const auto& [id, other] : catalog.jobs) {
    if (other.paused && lacking.contains(id) && other.state != catalog::JobState::kAborted) {
      paused += fmt::format("; job {} is paused", id);
    }
  }
  return paused.empty() ? "" : "waiting for a majority with every earlier unique index" + paused;
}

}  // namespace

std::vector<bson::Document> ListJobs(const store::Snapshot& snapshot, const Runner& runner,
                                     const std::vector<MemberId>& voters, bool all,
                                     const std::set<catalog::JobId>& lacking) {
  std::vector<bson::Document> listed;
  for (const auto& [id, job] : KnownJobs(snapshot)) {
    const bool complete = IsComplete(snapshot, job);
    const LocalState local = runner.State(id);
    if (complete && !job.running() && !IsSettling(job, local) && !all) continue;
    bson::Builder out;
    AddDefinition(out, job);
    if (Replaces(snapshot.catalog(), job)) out.Add("replaces", true);
    if (complete) {
      AddFinished(out, job, local);
    } else {
      AddUnfinished(out, *snapshot.FindCollection(job.collection), local);
    }
    out.Add("docsRedone", local.reading.high.redone).Add("resumes", local.reading.high.resumes);
    if (const auto age = local.reading.checkpoint_age_seconds;
        age && (!complete || local.judging)) {
      out.Add("checkpointAgeSeconds", *age);
    }
    std::string note = local.note;
    if (note.empty() && complete) note = HeldByPauses(snapshot.catalog(), job, lacking);
    if (!note.empty()) out.Add("note", note);
    if (const auto activity = local.reading.activity; activity && (!complete || local.judging)) {
      out.Add("activity", runtime::kActivityNames.at(static_cast<size_t>(*activity)));
    }
    AddOutcome(out, job, voters);
    listed.push_back(out.Finish());
  }
  return listed;
}

}  // namespace underway::job
