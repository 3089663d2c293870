#include "coordinator/report.h"

#include <algorithm>

#include "bson/record.h"

namespace underway::coordinator {

void Fields(Progress& progress, auto&& field) {
  field("complete", progress.complete);
  field("objection", progress.objection);
  field("verdictClean", progress.verdict_clean);
  field("stalled", progress.stalled);
  field("percent", progress.percent);
  field("need", progress.need);
  field("work", progress.work);
  field("lacksRoom", progress.lacks_room);
}

void Fields(Report& report, auto&& field) {
  field("member", report.member);
  field("progress", report.progress);
  field("hasAllEnforced", report.has_all_enforced);
  field("hasAllCommitted", report.has_all_committed);
  field("indexesDigest", report.indexes_digest);
  field("verifications", report.verifications);
  field("unready", report.unready);
  field("nextId", report.next_id);
}

namespace {

constexpr int32_t kVersion = 1;

}  // namespace

std::string Encode(const Report& report) { return bson::EncodeRecord(report, kVersion).Release(); }

Report DecodeReport(std::string_view bytes) {
  return bson::DecodeRecord<Report>(bytes, kVersion, "a member's job report");
}

Report MakeReport(const View& view) {
  Report report{.member = view.self,
                .progress = view.progress,
                .has_all_enforced = view.has_all_enforced,
                .has_all_committed = view.has_all_committed,
                .indexes_digest = view.catalog.indexes_digest,
                .verifications = view.catalog.Verifications(view.self),
                .unready = view.unready,
                .next_id = view.catalog.next_id};
  for (const auto& [id, job] : view.catalog.jobs) {
    if (job.running() && job.kind == catalog::JobKind::kIndex) report.unready.insert(id);
  }
  return report;
}

bool WantsVerdict(const View& view, const catalog::Job& job) {
  const auto found = view.progress.find(job.id);
  if (!view.leading || !job.running() || !job.enforced || found == view.progress.end()) {
    return false;
  }
  const Progress& progress = found->second;
  return progress.complete && !progress.objection;
}

// Once the job has committed, only members that were away or slow are left: a minority, who need no
// turns.
Turns TurnsOf(const catalog::Catalog& catalog, const catalog::Collection& collection,
              const MemberId& self) {
  const catalog::Job* job = catalog.FindJob(collection.migration);
  if (job == nullptr || !job->running() || job->slots.contains(self)) return {};
  return {.copy = job->copiers.contains(self), .to_switch = false};
}

const Progress& ProgressOf(const Reports& reports, const MemberId& member, catalog::JobId job) {
  static const Progress kNone;
  if (!reports.contains(member)) return kNone;
  const auto& progress = reports.at(member)->progress;
  const auto found = progress.find(job);
  return found == progress.end() ? kNone : found->second;
}

bool IsUnique(const View& view, const catalog::Job& build) {
  return std::ranges::any_of(view.catalog.Find(build.ns)->indexes, [&](const auto& index) {
    return index.job == build.id && index.spec.unique;
  });
}

bool IsMajority(const View& view, const std::set<MemberId>& members) {
  const auto count =
      std::ranges::count_if(members, [&](const MemberId& m) { return view.voters.contains(m); });
  return 2 * static_cast<size_t>(count) > view.voters.size();
}

}  // namespace underway::coordinator
