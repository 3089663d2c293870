#include "raft/follower.h"

#include <algorithm>
#include <utility>

namespace underway::raft {

void Follower::On(Append& append) {
  if (context_.installing) return;
  const Position end = append.previous.position + append.entries.size();
  if (!context_.index().Has(append.previous) || !Accept(append.entries)) return Refuse(append);
  matched_ = std::max(matched_, end);
  stream_ = append.stream;
  owes_reply_ |= append.probe;
  LearnCommit(append.commit);
}

bool Follower::Accept(std::vector<Entry>& entries) {
  auto entry = std::ranges::find_if_not(entries, [&](const Entry& candidate) {
    return context_.index().Has({candidate.term, candidate.position});
  });
  if (entry != entries.end() && entry->position <= context_.commit) return false;
  for (; entry != entries.end(); ++entry) context_.log.Add(std::move(*entry));
  return true;
}

void Follower::Refuse(const Append& append) {
  const LogPoint committed = context_.commit_point();
  const LogPoint hint = context_.index().LastPossibleMatch(append.previous).value_or(committed);
  context_.Send(leader_, AppendRefusal{append.stream, hint, committed});
}

void Follower::On(const Heartbeat& heartbeat) {
  // A heartbeat may overtake the appends that it speaks of, so it counts only as far as this log
  // is known to agree.
  if (!context_.installing && context_.index().Has(heartbeat.commit)) {
    matched_ = std::max(matched_, heartbeat.commit.position);
  }
  LearnCommit(heartbeat.commit.position);
  if (heartbeat.verify_position != 0 && heartbeat.verify_nonce == context_.nonce) {
    verify_position_ = heartbeat.verify_position;
  }
  const bool untold = context_.config().set_version < kSetVersion4;
  const ApplyProgress apply =
      heartbeat.apply.value_or(ApplyProgress{untold ? heartbeat.commit.position : 0});
  health_.Hear({heartbeat.last, heartbeat.commit, apply.majority});
  awaited_ = std::max(awaited_, apply.awaited);
  round_ = heartbeat.round;
  HeartbeatReply reply = Report();
  reply.leader_last = heartbeat.last;
  if (heartbeat.wants_profile) reply.profile = context_.OwnProfile();
  context_.Send(leader_, std::move(reply));
}

HeartbeatReply Follower::Report() {
  reported_applied_ = context_.applied;
  return {.round = round_,
          .durable = DurableMatch(),
          .applied = context_.applied,
          .installing = context_.installing};
}

void Follower::On(SnapshotOrder& order) {
  // The order may be old: the need is checked against the log as it is now.
  const bool needed =
      order.diverged ? context_.index().Has(*order.diverged)
                     : context_.commit < order.base.position && !context_.index().Has(order.base);
  if (!needed || context_.installing) return;
  context_.installing = true;
  context_.out.snapshot = {order.base.position, std::move(order.donors), order.base.term};
}

void Follower::LearnCommit(Position position) {
  leader_commit_ = std::max(leader_commit_, position);
  context_.commit = std::max(context_.commit, std::min(leader_commit_, matched_));
}

Position Follower::DurableMatch() const {
  return context_.log.vote_durable() ? std::min(matched_, context_.log.durable()) : 0;
}

void Follower::Flush() {
  const Position durable = DurableMatch();
  if (!context_.verified && verify_position_ != 0 && durable >= verify_position_) {
    context_.BecomeVerified(verify_position_);
    owes_reply_ = true;
  }
  if (reported_applied_ < std::min(awaited_, context_.applied)) context_.Send(leader_, Report());
  if (!std::exchange(owes_reply_, false) && durable <= acknowledged_) return;
  acknowledged_ = durable;
  context_.Send(leader_, AppendReply{stream_, matched_, durable});
}

}  // namespace underway::raft
