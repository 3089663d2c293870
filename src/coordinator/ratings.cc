#include "coordinator/ratings.h"

#include <algorithm>
#include <utility>

namespace underway::coordinator {
namespace {

constexpr int kPaceDoubt = 2;  // The rest of a build may go this many times as fast.

// Only the leader can judge a unique build, and it needs its own copy for that.
bool AwaitsLeader(const View& view, const catalog::Job& job) {
  return job.running() && job.kind == catalog::JobKind::kIndex && IsMajority(view, job.votes) &&
         IsUnique(view, job);
}

// No member may have all that are awaited, so they are rated by the newest that the leader lacks.
const catalog::Job* NewestAwaited(const View& view) {
  const catalog::Job* awaited = nullptr;
  for (const auto& [id, job] : view.catalog.jobs) {
    if (!AwaitsLeader(view, job)) continue;
    if (awaited == nullptr || awaited->votes.contains(view.self) ||
        !job.votes.contains(view.self)) {
      awaited = &job;
    }
  }
  return awaited;
}

IndexRating RatingOf(const Report& report, const catalog::Job* awaited) {
  using enum IndexRating;
  if (!report.has_all_enforced) return kLacksUnique;
  if (awaited != nullptr && !awaited->votes.contains(report.member)) return kLacksAwaited;
  return report.has_all_committed ? kComplete : kLacksCommitted;
}

}  // namespace

bool Ratings::GraceHasEnded(const View& view, int64_t now_ms) {
  std::erase_if(led_, [&](const auto& led) { return !view.unready.contains(led.first); });
  const std::map<catalog::JobId, int64_t> before = std::exchange(late_since_ms_, {});
  for (const catalog::JobId id : view.unready) {
    const catalog::Job* job = view.catalog.FindJob(id);
    const bool running = job != nullptr && job->running();
    if (running && !IsMajority(view, job->votes)) led_.try_emplace(id, Led{now_ms});
    if (running && !AwaitsLeader(view, *job)) continue;
    if (led_.contains(id)) {
      auto& [since_ms, until_ms] = led_.at(id);
      if (!until_ms) until_ms = now_ms + std::max(kGraceMs, 2 * (now_ms - since_ms));
      // Waiting for a copy that will be far too late would not even spare the handover.
      const int64_t ms_left = view.ms_left.contains(id) ? view.ms_left.at(id) : 0;
      const bool hopeless = now_ms + ms_left / kPaceDoubt > *until_ms + kGraceMs;
      if (now_ms < *until_ms && !hopeless && !view.halted.contains(id)) continue;
    }
    late_since_ms_[id] = before.contains(id) ? before.at(id) : now_ms;
  }
  return std::ranges::any_of(late_since_ms_,
                             [&](const auto& late) { return now_ms - late.second >= kGraceMs; });
}

IndexRatings Ratings::Rate(const View& view, const Reports& reports, int64_t now_ms) {
  const catalog::Job* awaited = NewestAwaited(view);
  IndexRatings ratings;
  for (const auto& [member, report] : reports) {
    if (report->indexes_digest != view.catalog.indexes_digest) continue;
    ratings[member] = RatingOf(*report, awaited);
  }
  if (!GraceHasEnded(view, now_ms) && view.has_all_enforced) {
    ratings[view.self] = IndexRating::kComplete;
  }
  return ratings;
}

}  // namespace underway::coordinator
