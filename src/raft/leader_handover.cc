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
// told to send no more this long before a leader with a stuck log yields.
constexpr uint64_t kWarningTicks = 10;
// A rival drops out for a moment after each change of an index, until it has reported again.
constexpr uint64_t kRivalGapTicks = 60;
constexpr uint64_t kVainAskTicks = 1200;
constexpr uint64_t kSlowCommitTicks = 300;

}  // namespace

bool Leader::CanLead(const Peer& peer) const {
  return peer.live() && peer.progress().verified && !peer.progress().installing &&
         std::ranges::count(voters_, &peer) > 0;
}

Fitness Leader::FitnessOf(const MemberId& member, const Condition& condition,
                          Position applied) const {
  const double priority = node_.config().PriorityOf(member);
  Fitness fitness{.works = condition.works,
                  .electable = priority > 0,
                  .whole = !condition.aside,
                  .current = applied >= term_start_,
                  .trust = -int64_t{condition.yields},
                  .priority = priority,
                  .steady_seconds = condition.steady_seconds,
                  .next_to_lead = member == next_to_lead_,
                  .applied = applied};
  if (!indexes_.empty()) {
    fitness.indexes = indexes_.contains(member) ? indexes_.at(member) : IndexRating::kUnknown;
  }
  return fitness;
}

Fitness Leader::FitnessOf(const Peer& peer) const {
  Fitness fitness = FitnessOf(peer.id(), peer.progress().condition, peer.progress().applied);
  fitness.current &= fitness.applied >= applied_earlier_;
  if (const auto asks = node_.vain_asks.find(peer.id());
      asks != node_.vain_asks.end() && node_.now < asks->second.forget_at) {
    fitness.trust -= asks->second.count;
  }
  return fitness;
}

std::optional<Advantage> Leader::AdvantageOf(const Peer& peer) const {
  if (!CanLead(peer)) return std::nullopt;
  const Condition own{.aside = node_.store.aside, .yields = node_.yields()};
  return raft::AdvantageOf(FitnessOf(peer), FitnessOf(node_.self(), own, node_.applied),
                           node_.limits());
}

std::vector<MemberId> Leader::Line() const {
  std::vector<MemberId> line;
  for (const Peer* voter : voters_) {
    if (CanLead(*voter)) line.push_back(voter->id());
  }
  std::ranges::stable_sort(line, std::greater(), [this](const MemberId& id) {
    const Fitness fitness = FitnessOf(*Find(id));
    return std::pair(fitness.electable, fitness);  // The others would not take their turns.
  });
  return line;
}

void Leader::TransferLeadership(const MemberId& target, bool force) {
  if (target == node_.self()) return;
  const bool possible = std::ranges::any_of(peers_, [&](const Peer& peer) {
    return CanLead(peer) && FitnessOf(peer).electable && (target.empty() || peer.id() == target);
  });
  if (!possible && !force) {
    Fail(Code::kNodeNotFound,
         "cannot hand leadership over: {} a reachable, verified voter with a priority above 0",
         target.empty() ? "no other member is" : target + " is not");
  }
  if (!handover_) BeginHandover(target, /*with_notice=*/possible);
  handover_->must_step_down |= force;
}

void Leader::BeginHandover(const MemberId& target, bool with_notice) {
  const bool has_clients = serves_ && node_.applied >= term_start_;
  const uint64_t notice_ticks = with_notice && has_clients ? node_.limits().notice_ticks : 0;
  const uint64_t begins_at = node_.now + notice_ticks;
  handover_ = {.target = target,
               .give_up_at = begins_at + uint64_t{2} * node_.limits().election_ticks,
               .notice_until = notice_ticks > 0 ? begins_at : 0,
               .choosy_until = begins_at + node_.limits().heartbeat_ticks};
}

// On slow disks, a handover that is tried again by itself would never see its last entry commit. A
// later write could not commit before that entry either.
bool Leader::HandoverLapses() {
  Handover& handover = *handover_;
  const uint64_t ticks = node_.limits().election_ticks;
  if (handing_over() && node_.now < handover.patient_until && !handover.must_step_down &&
      node_.commit < node_.log.last() && !EntriesDoNotArrive(ticks)) {
    handover.give_up_at = std::max(handover.give_up_at, node_.now + 2 * ticks);
  }
  return node_.now >= handover.give_up_at;
}

void Leader::EndNotice() {
  if (!in_notice()) return;
  const uint64_t saved = handover_->notice_until - node_.now;
  handover_->notice_until -= saved;
  handover_->choosy_until -= saved;
  handover_->give_up_at -= saved;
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

// Any member must be free to win, since no other log may do. It then passes the lead upward.
void Leader::YieldIfOutranked() {
  std::optional<Advantage> soonest;
  for (const Peer* voter : voters_) {
    const std::optional<Advantage> advantage = AdvantageOf(*voter);
    if (!advantage) continue;
    if (!soonest || advantage->patience_ticks < soonest->patience_ticks) soonest = advantage;
  }
  if (!soonest) return;
  if (soonest->reason != outranked_.reason || node_.now - outranked_.last > kRivalGapTicks) {
    outranked_ = {soonest->reason, node_.now};
  }
  outranked_.last = node_.now;
  if (node_.now - outranked_.since < soonest->patience_ticks) return;
  outranked_ = {};
  BeginHandover({}, /*with_notice=*/true);
  handover_->only_upward = true;
  handover_->patient_until = node_.now + kSlowCommitTicks;
  node_.out.yields_because = soonest->reason;
}

// That a leader does not work shows only while it leads, so it remembers that afterwards.
void Leader::YieldIfStuck() {
  Backoff& backoff = node_.backoff;
  const uint32_t doublings =
      std::clamp(backoff.yields_in_vain(), 1U, kMaxPatienceDoublings + 1) - 1;
  const uint64_t patience = uint64_t{node_.limits().stall_ticks} << doublings;
  // With only its log stuck it still answers writes, so a notice helps.
  expects_to_yield_ = node_.applied > node_.log.durable() && patience > kWarningTicks &&
                      health_.Stuck(patience - kWarningTicks);
  const bool unheard = EntriesDoNotArrive(patience);
  const bool reads_hang =
      node_.read_wait_ticks >= patience &&
      std::ranges::any_of(peers_, [this](const Peer& peer) { return CanLead(peer); });
  if (unheard || reads_hang || health_.Stuck(patience)) {
    BeginHandover({}, /*with_notice=*/false);
    handover_->stuck = true;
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
  if (!handing_over() || node_.now < handover.ask_at) return;
  Position needed = node_.log.last();
  if (handover.abandons_entries) {
    needed = LogOfSuccessor();
  } else if (node_.commit < needed) {
    return;
  }
  // One that gets the entries may be behind the same bad link. It is tried only once a handover has
  // not helped.
  const bool first_try = node_.backoff.yields_in_vain() <= 1;
  // One that was asked and did not stand may be stalled.
  const auto rank = [&](const Peer& peer) {
    const Fitness fitness = FitnessOf(peer);
    const bool starved = handover.abandons_entries && Starved(peer);
    return std::tuple(fitness.electable, starved && first_try && fitness.current,
                      -std::ranges::count(handover.asked, peer.id()), starved, fitness);
  };
  const bool choosy = !handover.abandons_entries && node_.now < handover.choosy_until;
  // One with priority 0 may hold the only log that will do. It passes that on to one that may lead.
  const bool through_any =
      handover.stuck && std::ranges::any_of(voters_, [this](const Peer* voter) {
        return CanLead(*voter) && FitnessOf(*voter).electable;
      });
  // That one gives the others time to catch up, before it returns the lead to the one that was
  // stuck.
  const bool onward =
      !serves_ && node_.now < elected_at_ + node_.limits().election_ticks &&
      std::ranges::any_of(
          voters_,
          [this](const Peer* voter) {
            return FitnessOf(*voter).electable && voter->id() != node_.asked_to_lead_by;
          });
  const Peer* best = nullptr;
  for (const Peer& peer : peers_) {
    if (!CanLead(peer) || !(through_any || FitnessOf(peer).electable)) continue;
    if (onward && peer.id() == node_.asked_to_lead_by) continue;
    if (!choosy && peer.progress().match.any < needed) continue;
    if (handover.only_upward && !AdvantageOf(peer)) continue;
    if (!handover.target.empty() && peer.id() != handover.target) continue;
    if (best == nullptr || rank(peer) > rank(*best)) best = &peer;
  }
  if (best == nullptr || best->progress().match.any < needed) return;
  handover.ask_at = node_.now + kRetryTicks;
  if (!Contains(handover.asked, best->id())) {
    VainAsks& asks = node_.vain_asks[best->id()];
    asks = {(node_.now < asks.forget_at ? asks.count : 0) + 1, node_.now + kVainAskTicks};
  }
  handover.asked.push_back(best->id());
  node_.Send(best->id(), TimeoutNow{});
}

}  // namespace underway::raft
