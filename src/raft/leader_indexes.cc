// How a leader keeps the unique indexes on a majority, since a leader without one must borrow it.
//
// A majority had each when it took effect, and an old disk can undo that. So a follower that starts
// without one asks the leader, and has not caught up until it is answered. If too few of the others
// have them, it copies a store first, and gives that up if the set needs it. The rule rests on what
// members have now, so any leader can apply it, and it never takes away a member that has caught
// up. Safety rests on none of it.
#include <algorithm>

#include "raft/leader.h"

namespace underway::raft {

using Answer = IndexQuestion::Answer;

bool Leader::HasQuorumWithout(const Peer& peer) const {
  const size_t serving = std::ranges::count_if(voters_, [&](const Peer* voter) {
    return voter != &peer && voter->live() && voter->progress().verified && !voter->copies();
  });
  return node_.verified && serving + self_votes_ >= MajorityOf(voters_.size() + self_votes_);
}

Answer Leader::JudgeIndexes(Peer& asker) {
  if (std::ranges::count(voters_, &asker) == 0) return Answer::kServe;
  IndexQuestion& question = *asker.question();
  const bool is_source = node_.store.equipped_at >= question.position;
  if (!is_source && (node_.applied < question.position || !node_.store.lacks_unique_index)) {
    return Answer::kNone;
  }
  size_t holders = self_votes_ && is_source;
  size_t unknown = 0;
  bool may_have_source = is_source;
  for (const Peer* voter : voters_) {
    if (voter == &asker || (voter->LacksIndexes() && !voter->copies())) continue;
    if (!voter->live() && voter->progress().equipped_at == 0) continue;  // It has never said.
    ++(voter->progress().equipped_at >= question.position ? holders : unknown);
    may_have_source |= voter->live();
  }
  const size_t voters = voters_.size() + self_votes_;
  const size_t enough = voters - MajorityOf(voters) + 1;  // For every majority to have one.
  if (holders >= enough || holders + unknown == 0) return Answer::kServe;
  // One that went away with its indexes is taken to have them. If it starts without, it asks too.
  if (holders + unknown >= enough || !may_have_source || !HasQuorumWithout(asker)) {
    const uint64_t waited = asker.progress().reports_of_lack * node_.limits().heartbeat_ticks;
    return waited >= node_.limits().lag_ticks ? Answer::kServe : Answer::kNone;
  }
  if (is_source) return asker.LacksIndexes() && !handover_ ? Answer::kCopy : Answer::kNone;
  // This leader should soon hand over to a holder, and leaves the answer to it.
  if (holders > 0) ++question.ticks_beside_holder;
  return question.ticks_beside_holder > node_.limits().lag_ticks ? Answer::kServe : Answer::kNone;
}

void Leader::AnswerIndexQuestions() {
  for (Peer& peer : peers_) {
    IndexQuestion* question = peer.question();
    if (question == nullptr || question->answer == Answer::kServe) continue;
    if (question->answer == Answer::kNone) {
      question->answer = JudgeIndexes(peer);
      // A member obeys only an order for an entry that it lacks.
      if (question->answer == Answer::kCopy) question->withheld = LogNoop();
    } else if (peer.progress().installing) {
      question->copy_begun = true;
    } else if (question->copy_begun || peer.progress().store_position >= question->withheld ||
               !HasQuorumWithout(peer)) {
      question->answer = Answer::kServe;  // It has to build them after all.
    } else if (node_.applied >= question->withheld && peer.live()) {
      OrderSnapshot(peer, {.base = {node_.term(), question->withheld}, .for_indexes = true});
    }
  }
}

}  // namespace underway::raft
