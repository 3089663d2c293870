#include "raft/follower.h"

#include <algorithm>
#include <utility>

#include "raft/fitness.h"

namespace underway::raft {

// With a full log it falls behind as a slow disk would, unless the set cannot do without it. Its
// silence keeps the leader from sending the same entries again and again.
bool Follower::DeclinesEntries() const {
  return node_.store.backlogged && node_.verified && majority_applied_ > node_.applied &&
         node_.now - set_moved_at_ < 2 * kRetryTicks;
}

// Every leader of an epoch has the entry that began it, unless another force began the same epoch.
bool Follower::MayReplace(Position position) const {
  if (position <= node_.commit) return false;
  const Term before = *node_.index().TermAt(position - 1);
  return before == 0 || node_.log_predates_force() || EpochOf(before) == EpochOf(node_.term());
}

// Terms repeat if a set is forced twice from the same state, or goes back to old disks.
Follower::Match Follower::Compare(LogPoint point, std::optional<uint64_t> history_id) {
  const std::optional<Term> term = node_.index().TermAt(point.position);
  if (term != point.term) {
    diverged_ |= term.value_or(Term()) != 0 && !MayReplace(point.position);
    return Match::kDiffers;
  }
  const uint64_t own_id = node_.index().HistoryAt(point.position).id;
  diverged_ |= point.term != 0 && history_id.value_or(own_id) != own_id &&
               history_id != node_.index().FingerprintAt(point.position);
  if (diverged_) return Match::kDiffers;
  return point.term == 0 || own_id == 0 || history_id ? Match::kSame : Match::kUnknown;
}

void Follower::On(Append& append) {
  if (node_.installing || DeclinesEntries()) return;
  const Position end = append.previous.position + append.entries.size();
  const Match match = Compare(append.previous, append.history_id);
  if (match == Match::kUnknown) return;  // The leader says, once it has this member's profile.
  if (match == Match::kDiffers || !Accept(append.entries)) return Refuse(append);
  matched_ = std::max(matched_, end);
  stream_ = append.stream;
  owes_reply_ |= append.probe;
  LearnCommit(append.commit);
}

bool Follower::Accept(std::vector<Entry>& entries) {
  auto entry = std::ranges::find_if_not(entries, [&](const Entry& candidate) {
    const LogIndex& log = node_.index();
    return candidate.position <= log.last().position &&
           Compare({candidate.term, candidate.position},
                   HistoryOf(candidate, log.HistoryAt(candidate.position - 1)).id) == Match::kSame;
  });
  if (diverged_) return false;
  for (; entry != entries.end(); ++entry) node_.log.Add(std::move(*entry));
  return true;
}

void Follower::Refuse(const Append& append) {
  if (diverged_) {
    const LogPoint nowhere{.term = 0, .position = append.previous.position + 1};
    return node_.Send(leader_, AppendRefusal{append.stream, nowhere, nowhere});
  }
  const LogPoint committed = node_.commit_point();
  const LogPoint hint = node_.index().LastPossibleMatch(append.previous).value_or(committed);
  node_.Send(leader_, AppendRefusal{append.stream, hint, committed});
}

void Follower::On(const Heartbeat& heartbeat) {
  // A heartbeat may overtake the appends that it speaks of, so it counts only as far as this log
  // is known to agree.
  if (!node_.installing && Compare(heartbeat.commit, heartbeat.history_id) == Match::kSame) {
    matched_ = std::max(matched_, heartbeat.commit.position);
  }
  LearnCommit(heartbeat.commit.position);
  if (heartbeat.commit.position == heartbeat.last) set_moved_at_ = node_.now;
  node_.set_moved_at = set_moved_at_;
  if (heartbeat.verify_position != 0 && heartbeat.verify_nonce == node_.nonce) {
    verify_position_ = std::max(verify_position_, heartbeat.verify_position);
  }
  const ApplyProgress apply = heartbeat.apply.value_or(ApplyProgress());
  health_.Hear({heartbeat.last, heartbeat.commit, apply.majority});
  majority_applied_ = apply.majority;
  awaited_ = std::max(awaited_, apply.awaited);
  round_ = heartbeat.round;
  HeartbeatReply reply = Report();
  reply.leader_last = heartbeat.last;
  if (heartbeat.wants_profile) reply.profile = node_.OwnProfile();
  const bool tells_indexes = reply.profile || !node_.config().IsVoter(node_.self());
  if (tells_indexes) reply.equipped_at = health_.ReportIndexes();
  if (heartbeat.line) reply.condition = OwnCondition();
  node_.Send(leader_, std::move(reply));
  if (const auto id = health_.TakeQuestion()) node_.Send(leader_, ReadRequest{*id});
}

HeartbeatReply Follower::Report() {
  reported_applied_ = node_.durable_applied();
  return {.round = round_,
          .durable = DurableMatch(),
          .applied = node_.durable_applied(),
          .installing = node_.installing};
}

Condition Follower::OwnCondition() const {
  const uint64_t waited = std::max(node_.read_wait_ticks, node_.log.StalledTicks(node_.now));
  const uint64_t steady_ticks = node_.now - std::min(node_.steady_from, node_.now);
  const uint64_t steady_seconds = steady_ticks * kTickInterval / std::chrono::seconds(1);
  return {
      .works = health_.health() == Health::kHealthy && waited < node_.limits().stall_ticks,
      .aside = node_.store.aside,
      .yields = node_.yields(),
      .steady_seconds = static_cast<uint32_t>(std::min<uint64_t>(steady_seconds, kSteadySeconds))};
}

void Follower::On(SnapshotOrder& order) {
  // The order may be old: the need is checked against the log as it is now.
  const bool needed = order.diverged
                          ? node_.index().Has(*order.diverged)
                          : node_.commit < order.base.position && !node_.index().Has(order.base);
  if (!(needed || diverged_) || node_.installing) return;
  diverged_ |= order.diverged && order.diverged->term != 0;
  node_.installing = true;
  node_.copies_for_indexes = order.for_indexes.value_or(false);
  node_.copy_called_off = false;
  node_.out.snapshot = {order.base.position, std::move(order.donors), order.base.term};
}

void Follower::LearnCommit(Position position) {
  if (position > leader_commit_) OnLeaderCommitted();
  leader_commit_ = std::max(leader_commit_, position);
  node_.commit = std::max(node_.commit, std::min(leader_commit_, matched_));
}

// Patience grows only for a fault that every leader has. A successor that still commits when it
// would have had to yield shows that the handover helped.
void Follower::OnLeaderCommitted() {
  set_moved_at_ = node_.now;
  if (node_.backoff.entries_were_lost && node_.now - began_at_ >= node_.limits().stall_ticks) {
    node_.backoff.forgiven = node_.backoff.yields;
  }
}

Position Follower::DurableMatch() const {
  return node_.log.vote_durable() ? std::min(matched_, node_.log.durable()) : 0;
}

void Follower::Flush() {
  const Position durable = DurableMatch();
  if (!node_.verified && verify_position_ != 0 && durable >= verify_position_) {
    node_.BecomeVerified(std::min(verify_position_, leader_commit_));
    owes_reply_ = true;
  }
  if (reported_applied_ < std::min(awaited_, node_.durable_applied()))
    node_.Send(leader_, Report());
  if (!std::exchange(owes_reply_, false) && durable <= acknowledged_) return;
  acknowledged_ = durable;
  node_.Send(leader_, AppendReply{stream_, matched_, durable});
}

}  // namespace underway::raft
