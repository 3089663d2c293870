#include "coordinator/coordinator.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

namespace underway::coordinator {
namespace {

using catalog::Job;
using catalog::JobKind;

bool IsUnique(const View& view, const Job& job) {
  return std::ranges::any_of(view.catalog.Find(job.ns)->indexes, [&](const auto& index) {
    return index.job == job.id && index.spec.unique;
  });
}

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
    } else if (!own.complete) {
      awaited_ = &job;
      all_awaited_.insert(job.id);
    } else if (!job.enforced && !enforcing_ && own_.has_all_enforced &&
               (IsMajority(view_, Fit(&job)) || LeavesNobodyUnfit(job))) {
      // One at a time: the next needs a majority that holds this one too.
      enforcing_ = true;
      out.changes.emplace_back(catalog::Enforce{job.id});
    }
  }

  // A member that is away may return, and use a retired index while it builds the successor.
  void ForgetRetired() {
    for (const auto& [ns, collection] : view_.catalog.retiring) {
      for (const catalog::Index& retired : collection->retired) {
        const catalog::Index& successor = *collection->FindIndex(retired.spec.name);
        const auto has_it = [&](const MemberId& member) {
          return reports_.contains(member) && reports_.at(member)->HasReady(successor.job);
        };
        if (!std::ranges::all_of(view_.voters, has_it)) continue;
        out.changes.emplace_back(catalog::ForgetRetired{ns, successor.id});
        break;
      }
    }
  }

  // A member that can do what this leader cannot, if the leader lacks anything.
  std::optional<MemberId> Successor(const std::map<MemberId, int64_t>& tried_ms) const {
    if (own_.has_all_enforced && own_.has_all_committed && awaited_ == nullptr) return {};
    const auto rank = [&](const MemberId& member) {
      const auto tried =
          tried_ms.contains(member) ? std::optional(tried_ms.at(member)) : std::nullopt;
      return std::tuple(Doubts(member) + (tried ? 1 : 0), tried,
                        !reports_.at(member)->has_all_committed);
    };
    const bool any_helps = !own_.has_all_enforced || awaited_ != nullptr;
    std::optional<MemberId> best;
    for (const MemberId& member : Fit(own_.has_all_enforced ? awaited_ : nullptr)) {
      if (member == view_.self || !(any_helps || reports_.at(member)->has_all_committed)) continue;
      if (!best || rank(member) < rank(*best)) best = member;
    }
    return best;
  }

  // How long to wait for a better successor than this.
  int64_t PatienceMs(const MemberId& successor) const {
    const int doubts = Doubts(successor);
    if (doubts == 0) return 0;
    return (own_.has_all_enforced ? kUnhurried : 1) * Coordinator::kLastResortAfterMs
           << std::min(doubts - 1, kMostDoublings);
  }

  // Whether the set is done with this build but for the leader's copy. Others may take their time.
  bool WaitsForOwnCopy(catalog::JobId id) const {
    const Job* job = view_.catalog.FindJob(id);
    return job == nullptr || !job->running() || all_awaited_.contains(id);
  }

 private:
  static constexpr int kUnhurried = 10;
  static constexpr int kMostDoublings = 6;

  int Doubts(const MemberId& member) const {
    return std::max(reports_.at(member)->yields, view_.replaying.contains(member) ? 1 : 0);
  }

  const Progress& Of(const MemberId& member, const Job& job) const {
    return ProgressOf(reports_, member, job.id);
  }

  // A member has an index of an empty collection as soon as it applies the job's start. So those
  // that are away will have it too, and to enforce it takes no member's fitness.
  bool LeavesNobodyUnfit(const Job& job) const {
    return view_.on_empty.contains(job.id) && !job.paused && job.docs_per_second == 0 &&
           std::ranges::includes(job.votes, view_.reachable);
  }

  // The members that hold every enforced index, and those of `job` if one is given.
  std::set<MemberId> Fit(const Job* job) const {
    std::set<MemberId> fit;
    for (const auto& [member, report] : reports_) {
      if (report->has_all_enforced && report->indexes_digest == own_.indexes_digest &&
          (job == nullptr || job->votes.contains(member))) {
        fit.insert(member);
      }
    }
    return fit;
  }

  const View& view_;
  const Reports& reports_;
  const Report& own_;
  std::set<catalog::JobId> all_awaited_;  // Unique builds that wait only for this leader's copy.
  const Job* awaited_ = nullptr;          // The newest of them.
  bool enforcing_ = false;
};

}  // namespace

bool IsLate(const View& view, const Report& report) {
  const auto awaits_it = [&](const auto& each) {
    const Job& job = each.second;
    return job.running() && !job.votes.contains(report.member) && IsMajority(view, job.votes) &&
           job.kind == JobKind::kIndex && IsUnique(view, job);
  };
  return !report.has_all_enforced || !report.has_all_committed ||
         std::ranges::any_of(view.catalog.jobs, awaits_it);
}

void Coordinator::OnReport(Report report, int64_t now_ms) {
  Heard& heard = heard_[report.member];
  heard = {std::move(report), now_ms};
}

Decisions Coordinator::Decide(const View& view, int64_t now_ms) {
  if (!view.leading) {
    if (heard_.contains(view.self)) heard_.clear();  // Any of them may lead and yield from now on.
    if (asked_) tried_ms_[*asked_] = now_ms;
    asked_.reset();
    led_.clear();
    behind_since_ms_.reset();
    migrations_ = {};
    return {};
  }
  OnReport(MakeReport(view), now_ms);
  std::erase_if(heard_,
                [&](const auto& item) { return now_ms - item.second.at_ms > kReportLifeMs; });
  Reports reports;
  for (const auto& [member, heard] : heard_) {
    if ((member == view.self || view.reachable.contains(member)) &&
        heard.report.verifications == view.catalog.Verifications(member)) {
      reports[member] = &heard.report;
    }
  }

  Round round(view, reports);
  for (const auto& [id, job] : view.catalog.jobs) {
    if (job.running() && round.Tally(job) && job.kind == JobKind::kIndex) round.DecideBuild(job);
  }
  if (round.out.changes.empty()) round.out.changes = migrations_.Decide(view, reports, now_ms);
  round.ForgetRetired();

  std::erase_if(tried_ms_, [&](const auto& each) { return now_ms - each.second > kTryLifeMs; });
  std::erase_if(led_, [&](catalog::JobId job) { return !view.unready.contains(job); });
  for (const catalog::JobId id : view.unready) {
    const Job* job = view.catalog.FindJob(id);
    if (job != nullptr && job->running() && !IsMajority(view, job->votes)) led_.insert(id);
  }
  const auto late_with = [&](catalog::JobId job) {
    return view.unready.contains(job) && round.WaitsForOwnCopy(job) &&
           (!led_.contains(job) || view.halted.contains(job));
  };
  const bool late = !view.has_all_enforced || std::ranges::any_of(view.unready, late_with);
  const std::optional<MemberId> successor = late ? round.Successor(tried_ms_) : std::nullopt;
  if (successor) {
    successor_seen_ms_ = now_ms;
    if (!behind_since_ms_) {
      behind_since_ms_ = now_ms;
      behind_with_ = view.unready;
      std::erase_if(behind_with_, std::not_fn(late_with));
    }
  } else if (now_ms - successor_seen_ms_ > kReportGapMs ||
             std::ranges::none_of(behind_with_, late_with)) {
    behind_since_ms_.reset();
  }
  if (successor && tried_ms_.contains(*successor) &&
      now_ms - *behind_since_ms_ < kTryAgainAfterMs) {
    return std::move(round.out);
  }
  // Without an enforced index the leader holds writes, so it does not wait.
  if (successor && now_ms - *behind_since_ms_ >= round.PatienceMs(*successor) &&
      (!view.has_all_enforced || now_ms - *behind_since_ms_ >= kHandOverAfterMs)) {
    round.out.hand_over_to = asked_ = successor;
  }
  return std::move(round.out);
}

}  // namespace underway::coordinator
