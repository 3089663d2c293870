// How a leader hands its role over: on request, or because another member would do better.
#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "raft/leader.h"

namespace underway::raft {
namespace {

constexpr uint32_t kMaxPatienceDoublings = 3;
// A member that has yielded lets others stand first for ten minutes, or until it has led for ten
// seconds without trouble.
constexpr uint64_t kDeferTicks = 12'000;
constexpr uint64_t kProbationTicks = 200;
// Drivers do not retry a write that waited for a connection while its leader changed. So they are
// told to send no more, and those that wait get this long to finish.
constexpr uint64_t kNoticeTicks = 10;
// After this many requests in vain, those who were asked are taken to have yielded lately too.
constexpr size_t kAsksBeforeInsisting = 4;

}  // namespace

bool Leader::CanLead(const Peer& peer) const {
  return peer.live() && peer.progress().verified && !peer.progress().installing &&
         std::ranges::count(voters_, &peer) > 0;
}

void Leader::TransferLeadership(const MemberId& target, bool force, bool with_notice) {
  if (target == node_.self()) return;
  const bool possible = std::ranges::any_of(peers_, [&](const Peer& peer) {
    return CanLead(peer) && (target.empty() || peer.id() == target);
  });
  if (!possible && !force) {
    Fail(Code::kNodeNotFound, "cannot hand leadership over: {} a reachable, verified voter",
         target.empty() ? "no other member is" : target + " is not");
  }
  if (!handover_) BeginHandover(target, with_notice);
  handover_->must_step_down |= force;
}

void Leader::YieldTo(const MemberId& target) {
  if (handover_ || target == node_.self()) return;
  TransferLeadership(target, false, true);
  handover_->awaits_commit_until = node_.now + node_.limits().election_ticks;
}

void Leader::BeginHandover(const MemberId& target, bool with_notice) {
  const uint64_t begins_at = node_.now + (with_notice ? kNoticeTicks : 0);
  handover_ = {target, begins_at + uint64_t{2} * node_.limits().election_ticks};
  if (with_notice) handover_->notice_until = handover_->ask_at = begins_at;
}

uint64_t Leader::StalledTicks() const {
  return node_.commit == node_.log.last() ? 0 : node_.now - committed_at_;
}

// Entries that a follower has and cannot sync would wait under any leader. Only those that do not
// reach it are this one's fault, and another can use it only if a majority have working disks.
bool Leader::EntriesDoNotArrive(uint64_t ticks) const {
  if (StalledTicks() < ticks) return false;
  size_t able = self_votes_ && node_.log.durable() == node_.log.last() ? 1 : 0;
  bool starved = false;
  for (const Peer* voter : voters_) {
    if (!CanLead(*voter) || voter->syncing()) continue;
    ++able;
    starved |= voter->StarvedTicks() >= ticks;
  }
  return starved && able >= MajorityOf(voters_.size() + self_votes_);
}

// A member with a backlog must be free to win, since no other log may do. But it serves nothing
// until it has applied its term's first entry. That is no fault, so it does not back off.
void Leader::YieldIfReplaying() {
  const auto could_serve = [&](const Peer& peer) {
    return CanLead(peer) && peer.progress().applied >= term_start_;
  };
  if (node_.applied >= term_start_ || std::ranges::none_of(peers_, could_serve)) {
    not_overtaken_at_ = node_.now;
  } else if (node_.now - not_overtaken_at_ >= node_.limits().election_ticks) {
    BeginHandover({});
    handover_->least_applied = term_start_;
    node_.out.yields_because = "it is still applying its log, and another member has finished";
  }
}

void Leader::YieldIfStuck() {
  Backoff& backoff = node_.backoff;
  const uint32_t doublings =
      std::clamp(backoff.yields_in_vain(), 1U, kMaxPatienceDoublings + 1) - 1;
  const uint64_t patience = uint64_t{node_.limits().stall_ticks} << doublings;
  // With only its log stuck it still answers writes, so a notice helps.
  expects_to_yield_ = node_.applied > node_.log.durable() && patience > kNoticeTicks &&
                      health_.Stuck(patience - kNoticeTicks);
  const bool unheard = EntriesDoNotArrive(patience);
  const bool reads_hang =
      node_.read_wait_ticks >= patience &&
      std::ranges::any_of(peers_, [this](const Peer& peer) { return CanLead(peer); });
  if (unheard || reads_hang || health_.Stuck(patience)) {
    BeginHandover({});
    handover_->abandons_entries = unheard;
    node_.out.yields_because = unheard ? "its entries do not reach the other members"
                               : reads_hang
                                   ? "a read of its disk hangs"
                                   : "its log or its store has stopped, and the majority's go on";
    backoff = {.yields = backoff.yields + 1,
               .defer_until = node_.now + kDeferTicks,
               .entries_were_lost = unheard,
               .forgiven = backoff.forgiven};
    troubled_at_ = node_.now;
  } else if (std::max(StalledTicks(), node_.read_wait_ticks) >= node_.limits().stall_ticks ||
             health_.Stuck(node_.limits().stall_ticks)) {
    troubled_at_ = node_.now;
  } else if (node_.now - troubled_at_ > kProbationTicks) {
    backoff = {};
  }
}

// Nobody but this leader has counted its copy of its own uncommitted entries. Once it can no longer
// commit them, it may vote as if a crash had lost them.
std::optional<LogPoint> Leader::LogWithoutAbandonedEntries() const {
  if (!handover_ || !handover_->abandons_entries) return std::nullopt;
  const Position kept = std::max(node_.commit, term_start_ - 1);
  return LogPoint{*node_.index().TermAt(kept), kept};
}

// How much of the log a successor must hold, when entries are abandoned. A voter that has them may
// be behind the same bad link, so one that is starved will do, if a majority hold no more than it.
Position Leader::LogOfSuccessor() const {
  Position longest = 0;
  Position starved = 0;
  for (const Peer* voter : voters_) {
    if (!CanLead(*voter)) continue;
    longest = std::max(longest, voter->progress().match.any);
    if (Starved(*voter)) starved = std::max(starved, voter->progress().match.any);
  }
  const auto would_vote = [&](const Peer* voter) {
    return CanLead(*voter) && !voter->syncing() && voter->progress().match.any <= starved;
  };
  const size_t votes = std::ranges::count_if(voters_, would_vote) +
                       (self_votes_ && std::max(node_.commit, term_start_ - 1) <= starved);
  return starved > 0 && votes >= MajorityOf(voters_.size() + self_votes_) ? starved : longest;
}

bool Leader::Starved(const Peer& peer) const {
  return !peer.syncing() && peer.StarvedTicks() >= node_.limits().stall_ticks / 2;
}

// Waits, if it can, until everything proposed has committed, so that no write is left in doubt.
void Leader::ContinueHandover() {
  Handover& handover = *handover_;
  if (node_.now < handover.ask_at) return;
  Position needed = node_.log.last();
  if (handover.abandons_entries) {
    needed = LogOfSuccessor();
  } else if (node_.commit < needed && node_.now < handover.awaits_commit_until) {
    return;
  }
  // One that gets the entries may be behind the same bad link. It is tried only once a handover has
  // not helped.
  const bool first_try = node_.backoff.yields_in_vain() <= 1;
  // One that was asked and did not stand may be stalled, or may have yielded lately.
  const auto rank = [&, majority = MajorityApplied()](const Peer& peer) {
    const Position applied = peer.progress().applied;
    const bool starved = handover.abandons_entries && Starved(peer);
    return std::tuple(applied >= majority, starved && first_try,
                      -std::ranges::count(handover.asked, peer.id()), starved, applied);
  };
  const Peer* best = nullptr;
  for (const Peer& peer : peers_) {
    if (!CanLead(peer) || peer.progress().match.any < needed) continue;
    if (peer.progress().applied < handover.least_applied) continue;
    if (!handover.target.empty() && peer.id() != handover.target) continue;
    if (best == nullptr || rank(peer) > rank(*best)) best = &peer;
  }
  if (best == nullptr) return;
  handover.ask_at = node_.now + kRetryTicks;
  // If all defer, asking each in turn until one gives in would outlast the handover.
  const bool insists =
      handover.asked.size() >= kAsksBeforeInsisting && Contains(handover.asked, best->id());
  handover.asked.push_back(best->id());
  for (uint32_t left = insists ? kHandoversToDecline : 1; left > 0; --left) {
    node_.Send(best->id(), TimeoutNow{});
  }
}

}  // namespace underway::raft
