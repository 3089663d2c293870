#include "coordinator/coordinator.h"

#include <algorithm>
#include <utility>

namespace underway::coordinator {
namespace {

using catalog::Job;
using catalog::JobKind;

// One look at the catalog and at the reports that still count.
class Round {
 public:
  Round(const View& view, const Reports& reports)
      : view_(view), reports_(reports), own_(*reports_.at(view.self)) {}

  Decisions out;

  // Brings the job's votes in line with the reports. Returns whether they already were.
  bool Tally(const Job& job) {
    const size_t before = out.changes.size();
    for (const auto& [member, report] : reports_) {
      if (const auto& objection = Of(member, job).objection) {
        out.changes.emplace_back(catalog::AbortJob{job.id, *objection});
        return false;
      }
    }
    for (const auto& [member, report] : reports_) {
      const bool complete = Of(member, job).complete;
      if (complete != job.votes.contains(member)) {
        out.changes.emplace_back(catalog::Vote{job.id, member, complete, report->verifications});
      }
    }
    return out.changes.size() == before;
  }

  void DecideBuild(const Job& job) {
    if (!IsMajority(view_, job.votes)) return;
    const Progress& own = Of(view_.self, job);
    if (!IsUnique(view_, job) || (job.enforced && own.verdict_clean)) {
      out.changes.emplace_back(catalog::CommitJob{.job = job.id, .keep_controls = true});
    } else if (own.complete && !job.enforced && !enforcing_ && own_.has_all_enforced &&
               (IsMajority(view_, Fit(job)) || LeavesNobodyUnfit(job))) {
      // One at a time: the next needs a majority that holds this one too.
      enforcing_ = true;
      out.changes.emplace_back(catalog::Enforce{job.id});
    }
  }

  // A member that is away may return, and use a retired index while it builds the successor.
  void ForgetRetired(const Reports& all) {
    for (const auto& [ns, collection] : view_.catalog.retiring) {
      for (const catalog::Index& retired : collection->retired) {
        const catalog::Index& successor = *collection->FindIndex(retired.spec.name);
        const auto has_it = [&](const MemberId& member) {
          return all.contains(member) && all.at(member)->HasReady(successor.job);
        };
        if (!std::ranges::all_of(view_.voters, has_it) ||
            !std::ranges::all_of(view_.nonvoters, has_it)) {
          continue;
        }
        out.changes.emplace_back(catalog::ForgetRetired{ns, successor.id});
        break;
      }
    }
  }

 private:
  const Progress& Of(const MemberId& member, const Job& job) const {
    return ProgressOf(reports_, member, job.id);
  }

  // A member has an index of an empty collection as soon as it applies the job's start. So those
  // that are away will have it too, and to enforce it takes no member's fitness.
  bool LeavesNobodyUnfit(const Job& job) const {
    return view_.on_empty.contains(job.id) && !job.paused && job.docs_per_second == 0 &&
           std::ranges::includes(job.votes, view_.reachable);
  }

  // The members that hold every enforced index, and those of `job`. An emptied member copies one
  // store, so it is not enough that each index is on some majority.
  std::set<MemberId> Fit(const Job& job) const {
    std::set<MemberId> fit;
    for (const auto& [member, report] : reports_) {
      if (report->has_all_enforced && report->indexes_digest == own_.indexes_digest &&
          job.votes.contains(member)) {
        fit.insert(member);
      }
    }
    return fit;
  }

  const View& view_;
  const Reports& reports_;
  const Report& own_;
  bool enforcing_ = false;
};

}  // namespace

void Coordinator::OnReport(Report report, int64_t now_ms) {
  Heard& heard = heard_[report.member];
  heard = {std::move(report), now_ms};
}

Decisions Coordinator::Decide(const View& view, int64_t now_ms) {
  if (!view.leading) {
    if (heard_.contains(view.self)) heard_.clear();  // They would be old by its next term.
    ratings_ = {};
    migrations_ = {};
    return {};
  }
  OnReport(MakeReport(view), now_ms);
  std::erase_if(heard_,
                [&](const auto& item) { return now_ms - item.second.at_ms > kReportLifeMs; });
  Reports reports, all;
  for (const auto& [member, heard] : heard_) {
    if (heard.report.verifications != view.catalog.Verifications(member)) continue;
    all[member] = &heard.report;
    if (member == view.self || view.reachable.contains(member)) reports[member] = &heard.report;
  }

  Round round(view, reports);
  for (const auto& [id, job] : view.catalog.jobs) {
    if (job.running() && round.Tally(job) && job.kind == JobKind::kIndex) round.DecideBuild(job);
  }
  if (round.out.changes.empty()) round.out.changes = migrations_.Decide(view, reports, now_ms);
  round.ForgetRetired(all);
  round.out.ratings = ratings_.Rate(view, reports, now_ms);
  return std::move(round.out);
}

}  // namespace underway::coordinator
