#include "coordinator/migrations.h"

#include <algorithm>
#include <functional>

namespace underway::coordinator {
namespace {

using catalog::Job;
using Members = std::set<MemberId>;

// A new leader waits this long to learn who is reachable before it leaves anyone out.
constexpr int64_t kSettleMs = 3000;
// In percent. A turn is taken from its holder only for a copy that is further ahead than this.
constexpr int kHolderLead = 5;
constexpr int kAbsentHolderClaim = 1000;  // Above any other, since its progress is unknown.
// A stuck member gets only a turn that nobody else wants, without which it could not recover.
constexpr int kStuckClaim = -1;

// Whether the member should be advancing.
bool IsDueToAdvance(const Job& job, const MemberId& member, const Progress& progress) {
  if (job.paused || progress.stalled || progress.need == Need::kUnknown) return false;
  return progress.need == Need::kNothing || job.slots.contains(member) ||
         (progress.need == Need::kCopyTurn && job.copiers.contains(member));
}

}  // namespace

// One look at the catalog and at the reports that still count.
class Migrations::Round {
 public:
  Round(const Migrations& state, const View& view, const Reports& reports, int64_t now_ms)
      : state_(state), view_(view), reports_(reports), now_ms_(now_ms) {}

  std::vector<catalog::Change> Decide(const std::vector<const Job*>& jobs) const {
    for (const Job* job : jobs) {
      if (IsMajority(view_, job->votes) && !Switcher(*job) && !Awaits(*job, view_.self) &&
          !AwaitsFollower(*job)) {
        return {catalog::CommitJob{.job = job->id, .keep_controls = true}};
      }
    }
    // A turn is taken back before another is given.
    std::vector<catalog::Change> revocations, grants;
    const Members copiers = Copiers(jobs);
    for (const Job* job : jobs) {
      const catalog::AssignSlots wanted = Assignment(*job, copiers);
      catalog::AssignSlots kept = wanted;
      std::erase_if(kept.members, [&](const MemberId& m) {
        return !job->slots.contains(m) || (wanted.copiers.contains(m) && !job->copiers.contains(m));
      });
      std::erase_if(kept.copiers, [&](const MemberId& m) { return !job->copiers.contains(m); });
      if (kept.members != job->slots || kept.copiers != job->copiers) {
        revocations.emplace_back(kept);
      } else if (wanted.members != job->slots || wanted.copiers != job->copiers) {
        grants.emplace_back(wanted);
      }
    }
    return revocations.empty() ? grants : revocations;
  }

 private:
  const Progress& Of(const MemberId& member, const Job& job) const {
    return ProgressOf(reports_, member, job.id);
  }

  bool Stuck(const MemberId& member, const Job& job) const {
    const auto& members = state_.timings_.at(job.id).members;
    return members.contains(member) && members.at(member).stuck;
  }

  // Stuck members share the turns that are left, or one that hangs would keep another from showing
  // that it has recovered. The least goes first: a recent holder, and then the longest without one.
  int64_t PlaceAmongStuck(const MemberId& member, const Job& job) const {
    const Watch& watch = state_.timings_.at(job.id).members.at(member);
    return watch.due && now_ms_ - watch.advanced_ms < kStuckAfterMs ? -1 : watch.due_ms;
  }

  // Whether it is silent, but was heard from recently enough to keep a turn.
  bool Expected(const MemberId& member) const {
    return !reports_.contains(member) && now_ms_ - state_.counted_ms_.at(member) < kTurnLifeMs;
  }

  bool Wants(const MemberId& member, const Job& job) const {
    return !job.paused && !job.votes.contains(member) && !Of(member, job).stalled;
  }

  bool Awaits(const Job& job, const MemberId& member) const {
    if (job.votes.contains(member) || Of(member, job).stalled || Stuck(member, job)) return false;
    if (!view_.reachable.contains(member) && now_ms_ - *state_.since_ms_ >= kSettleMs) return false;
    const Timing& timing = state_.timings_.at(job.id);
    if (!timing.majority_ready_ms) return true;
    const int64_t took_ms = *timing.majority_ready_ms - timing.began_ms;
    return now_ms_ - *timing.majority_ready_ms < std::max(kLeastPatienceMs, took_ms / 4);
  }

  bool AwaitsFollower(const Job& job) const {
    return std::ranges::any_of(
        view_.voters, [&](const MemberId& m) { return m != view_.self && Awaits(job, m); });
  }

  // The one member that may switch now, if any.
  std::optional<MemberId> Switcher(const Job& job) const {
    std::optional<MemberId> fresh, stuck;
    for (const MemberId& member : view_.voters) {
      if (!Wants(member, job)) continue;
      const bool holds = job.slots.contains(member) && !job.copiers.contains(member);
      if (holds && Expected(member)) return member;
      if (Of(member, job).need != Need::kSwitchTurn) continue;
      if (Stuck(member, job)) {
        if (!stuck || PlaceAmongStuck(member, job) < PlaceAmongStuck(*stuck, job)) stuck = member;
      } else if (holds) {
        return member;
      } else if (member == view_.self ? !AwaitsFollower(job) && !fresh
                                      : !fresh || fresh == view_.self) {
        fresh = member;
      }
    }
    return fresh || IsMajority(view_, job.votes) ? fresh : stuck;
  }

  catalog::AssignSlots Assignment(const Job& job, const Members& copiers) const {
    catalog::AssignSlots assignment{job.id};
    if (const std::optional<MemberId> member = Switcher(job)) assignment.members.insert(*member);
    for (const MemberId& member : copiers) {
      if (Claim(member, job)) assignment.copiers.insert(member);
    }
    return assignment;
  }

  // Whether some member may be about to say what it needs.
  bool IsNew(const Job& job) const {
    return now_ms_ - state_.timings_.at(job.id).began_ms < kSettleMs &&
           !std::ranges::all_of(view_.voters, [&](const MemberId& m) { return Knows(m, job); });
  }

  bool Knows(const MemberId& member, const Job& job) const {
    return reports_.contains(member) && reports_.at(member)->progress.contains(job.id);
  }

  // The furthest copies are finished first, so that few members hold two. Among the rest, holders
  // keep their turn, and followers come before the leader.
  Members Copiers(const std::vector<const Job*>& jobs) const {
    std::vector<std::pair<int, MemberId>> claims;
    bool follower_waits = std::ranges::any_of(jobs, [&](const Job* job) { return IsNew(*job); });
    std::optional<int> own;
    for (const MemberId& member : view_.voters) {
      std::optional<int> claim;
      for (const Job* job : jobs) claim = std::max(claim, Claim(member, *job));
      if (member == view_.self) {
        own = claim;
      } else if (claim) {
        follower_waits |= *claim != kStuckClaim;
        claims.emplace_back(*claim, member);
      }
    }
    if (own && (*own > 0 || !follower_waits)) claims.emplace_back(*own, view_.self);
    std::ranges::stable_sort(claims, std::less(), [&](const auto& each) {
      int64_t place = 0;
      for (const Job* job : jobs) {
        if (each.first != kStuckClaim || !Claim(each.second, *job)) continue;
        place += PlaceAmongStuck(each.second, *job);
      }
      return std::pair(-each.first, place);
    });

    const size_t limit = std::max<size_t>(1, (view_.voters.size() - 1) / 2);
    Members copiers;
    for (const auto& [claim, member] : claims) {
      if (copiers.size() < limit) copiers.insert(member);
    }
    return copiers;
  }

  // How strong the member's claim to a turn at copying is, if it wants one.
  std::optional<int> Claim(const MemberId& member, const Job& job) const {
    if (!Wants(member, job)) return std::nullopt;
    if (!reports_.contains(member)) {
      const bool kept = job.copiers.contains(member) && Expected(member);
      return kept ? std::optional(kAbsentHolderClaim) : std::nullopt;
    }
    if (!Knows(member, job)) return std::nullopt;
    const Progress& progress = Of(member, job);
    const bool holds = job.copiers.contains(member);
    // A holder's own copy takes the space by which it judges, so it keeps its turn to the end.
    if (progress.need >= Need::kSwitchTurn || (progress.need == Need::kNothing && !holds)) {
      return std::nullopt;
    }
    return Stuck(member, job) ? kStuckClaim : progress.percent + (holds ? kHolderLead : 0);
  }

  const Migrations& state_;
  const View& view_;
  const Reports& reports_;
  const int64_t now_ms_;
};

void Migrations::Observe(const View& view, const Reports& reports, const Job& job, int64_t now_ms) {
  Timing& timing = timings_.try_emplace(job.id, Timing{now_ms}).first->second;
  Members ready = job.votes;
  for (const auto& [member, report] : reports) {
    const Progress& progress = ProgressOf(reports, member, job.id);
    if (progress.need == Need::kSwitchTurn) ready.insert(member);
    Watch& watch = timing.members.try_emplace(member, Watch{progress, now_ms}).first->second;
    if (progress.work != watch.seen.work || progress.need != watch.seen.need) {
      watch = {progress, now_ms};
    } else if (!IsDueToAdvance(job, member, progress)) {
      watch.advanced_ms = now_ms;
    } else if (now_ms - watch.advanced_ms >= kStuckAfterMs) {
      watch.stuck = true;
    }
    watch.due = IsDueToAdvance(job, member, progress);
    if (watch.due) watch.due_ms = now_ms;
  }
  if (job.paused || !IsMajority(view, ready)) {
    timing.majority_ready_ms.reset();
  } else if (!timing.majority_ready_ms) {
    timing.majority_ready_ms = now_ms;
  }
}

std::vector<catalog::Change> Migrations::Decide(const View& view, const Reports& reports,
                                                int64_t now_ms) {
  since_ms_ = since_ms_.value_or(now_ms);
  for (const MemberId& member : view.voters) counted_ms_.try_emplace(member, *since_ms_);
  for (const auto& [member, report] : reports) counted_ms_[member] = now_ms;
  std::vector<const Job*> jobs;
  for (const auto& [id, job] : view.catalog.jobs) {
    if (!job.running() || job.kind != catalog::JobKind::kMigration) continue;
    jobs.push_back(&job);
    Observe(view, reports, job, now_ms);
  }
  std::erase_if(timings_, [&](const auto& timing) {
    return std::ranges::count(jobs, timing.first, &Job::id) == 0;
  });
  return Round(*this, view, reports, now_ms).Decide(jobs);
}

}  // namespace underway::coordinator
