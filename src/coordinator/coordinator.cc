#include "coordinator/coordinator.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace underway::coordinator {
namespace {

using catalog::Job;
using catalog::JobKind;

// A new leader waits this long to learn who is reachable before it leaves anyone out.
constexpr int64_t kSettleMs = 3000;
// In percent. A turn is taken from its holder only for a copy that is further ahead than this.
constexpr int kHolderLead = 5;
constexpr int kAbsentHolderClaim = 1000;  // Above any other, since its progress is unknown.

// One look at the catalog and at the reports that still count.
class Round {
 public:
  Round(const View& view, std::map<MemberId, const Report*> reports, std::set<MemberId> expected,
        bool settled)
      : view_(view),
        counted_on_(settled ? view.reachable : view.voters),
        reports_(std::move(reports)),
        expected_(std::move(expected)),
        own_(*reports_.at(view.self)) {}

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
    if (!IsMajority(job.votes)) return;
    const Progress& own = Of(view_.self, job);
    if (!IsUnique(job) || (job.enforced && own.verdict_clean)) {
      out.changes.emplace_back(catalog::CommitJob{job.id});
    } else if (!own.complete) {
      awaited_ = &job;
    } else if (!job.enforced && !enforcing_ && own_.has_all_enforced && IsMajority(Fit(&job))) {
      // One at a time: the next needs a majority that holds this one too.
      enforcing_ = true;
      out.changes.emplace_back(catalog::Enforce{job.id});
    }
  }

  void DecideMigration(const Job& job) {
    if (IsMajority(job.votes) && std::ranges::includes(job.votes, counted_on_)) {
      out.changes.emplace_back(catalog::CommitJob{job.id});
    }
  }

  // Turns belong to members, across all migrations, so that a majority is never migrating.
  void AssignTurns(const std::vector<const Job*>& migrations) {
    const std::set<MemberId> turns = Turns(migrations);
    std::vector<catalog::Change> grants;
    bool revoking = false;
    for (const Job* job : migrations) {
      std::set<MemberId> slots, kept;
      for (const MemberId& member : turns) {
        if (!Wants(member, *job)) continue;
        slots.insert(member);
        if (job->slots.contains(member)) kept.insert(member);
      }
      if (kept != job->slots) {
        revoking = true;
        out.changes.emplace_back(catalog::AssignSlots{job->id, kept});
      } else if (slots != job->slots) {
        grants.emplace_back(catalog::AssignSlots{job->id, slots});
      }
    }
    if (!revoking) out.changes.insert(out.changes.end(), grants.begin(), grants.end());
  }

  // A member that can do what this leader cannot, if the leader lacks anything.
  std::optional<MemberId> Successor() const {
    if (own_.has_all_enforced && own_.has_all_committed && awaited_ == nullptr) return {};
    std::optional<MemberId> second_best;
    for (const MemberId& member : Fit(own_.has_all_enforced ? awaited_ : nullptr)) {
      if (member == view_.self) continue;
      if (reports_.at(member)->has_all_committed) return member;
      if (!own_.has_all_enforced || awaited_ != nullptr) second_best = member;
    }
    return second_best;
  }

 private:
  const Progress& Of(const MemberId& member, const Job& job) const {
    static const Progress kNone;
    const auto& progress = reports_.at(member)->progress;
    const auto found = progress.find(job.id);
    return found == progress.end() ? kNone : found->second;
  }

  bool IsMajority(const std::set<MemberId>& members) const {
    const auto count =
        std::ranges::count_if(members, [&](const MemberId& m) { return view_.voters.contains(m); });
    return 2 * static_cast<size_t>(count) > view_.voters.size();
  }

  bool IsUnique(const Job& job) const {
    return std::ranges::any_of(view_.catalog.Find(job.ns)->indexes, [&](const auto& index) {
      return index.job == job.id && index.spec.unique;
    });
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

  bool Wants(const MemberId& member, const Job& job) const {
    return !job.paused && !job.votes.contains(member) &&
           !(reports_.contains(member) && Of(member, job).stalled);
  }

  // The furthest copies are finished first, so that few members hold two. Among the rest, holders
  // keep their turn, and followers come before the leader.
  std::set<MemberId> Turns(const std::vector<const Job*>& migrations) const {
    std::vector<std::pair<int, MemberId>> claims;
    bool follower_waits = false;
    for (const MemberId& member : view_.voters) {
      const std::optional<int> claim = Claim(member, migrations);
      if (!claim) continue;
      if (member != view_.self && counted_on_.contains(member)) follower_waits = true;
      if (*claim > 0 || (member != view_.self && reports_.contains(member))) {
        claims.emplace_back(*claim, member);
      }
    }
    std::ranges::stable_sort(claims, std::greater(), &std::pair<int, MemberId>::first);
    if (!follower_waits) claims.emplace_back(0, view_.self);

    const size_t limit = std::max<size_t>(1, (view_.voters.size() - 1) / 2);
    std::set<MemberId> turns;
    for (const auto& [claim, member] : claims) {
      if (turns.size() < limit) turns.insert(member);
    }
    return turns;
  }

  // How strong the member's claim to a turn is, if it wants one.
  std::optional<int> Claim(const MemberId& member,
                           const std::vector<const Job*>& migrations) const {
    std::optional<int> claim;
    for (const Job* job : migrations) {
      if (!Wants(member, *job)) continue;
      const bool holds = job->slots.contains(member);
      int strength = holds && expected_.contains(member) ? kAbsentHolderClaim : 0;
      if (reports_.contains(member)) {
        strength = Of(member, *job).percent + (holds ? kHolderLead : 0);
      }
      claim = std::max(claim.value_or(0), strength);
    }
    return claim;
  }

  const View& view_;
  const std::set<MemberId>& counted_on_;  // The voters that a migration waits for.
  std::map<MemberId, const Report*> reports_;
  std::set<MemberId> expected_;  // Heard from recently enough to keep a turn.
  const Report& own_;
  const Job* awaited_ = nullptr;  // A unique build that waits only for this leader's copy.
  bool enforcing_ = false;
};

}  // namespace

void Coordinator::OnReport(Report report, int64_t now_ms) {
  Heard& heard = heard_[report.member];
  heard = {std::move(report), now_ms};
}

Decisions Coordinator::Decide(const View& view, int64_t now_ms) {
  if (!view.leading) {
    leading_since_ms_.reset();
    behind_since_ms_.reset();
    counted_ms_.clear();
    return {};
  }
  leading_since_ms_ = leading_since_ms_.value_or(now_ms);
  const bool settled = now_ms - *leading_since_ms_ >= kSettleMs;

  OnReport(MakeReport(view), now_ms);
  std::erase_if(heard_,
                [&](const auto& item) { return now_ms - item.second.at_ms > kReportLifeMs; });
  std::map<MemberId, const Report*> reports;
  for (const auto& [member, heard] : heard_) {
    if ((member == view.self || view.reachable.contains(member)) &&
        heard.report.verifications == view.catalog.Verifications(member)) {
      reports[member] = &heard.report;
      counted_ms_[member] = now_ms;
    }
  }
  std::set<MemberId> expected;
  for (const MemberId& member : view.voters) {
    const int64_t counted_ms = counted_ms_.try_emplace(member, *leading_since_ms_).first->second;
    if (now_ms - counted_ms < kTurnLifeMs) expected.insert(member);
  }

  Round round(view, std::move(reports), std::move(expected), settled);
  std::vector<const Job*> migrations;
  for (const auto& [id, job] : view.catalog.jobs) {
    if (!job.running()) continue;
    if (job.kind == JobKind::kMigration) migrations.push_back(&job);
    if (!round.Tally(job)) continue;
    if (job.kind == JobKind::kIndex) {
      round.DecideBuild(job);
    } else {
      round.DecideMigration(job);
    }
  }
  if (round.out.changes.empty()) round.AssignTurns(migrations);

  const std::optional<MemberId> successor = round.Successor();
  behind_since_ms_ = successor ? behind_since_ms_.value_or(now_ms) : std::optional<int64_t>();
  // Without an enforced index the leader holds writes, so it does not wait.
  if (successor && (!view.has_all_enforced || now_ms - *behind_since_ms_ >= kHandOverAfterMs)) {
    round.out.hand_over_to = successor;
  }
  return std::move(round.out);
}

}  // namespace underway::coordinator
