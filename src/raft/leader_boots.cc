// How a leader treats each boot of a member: verifies it, or refuses it as outdated.
//
// Invariant: before a boot counts toward a commit, its Verify entry is held by enough other members
// that every verified majority has it. No earlier boot of that member then counts as verified
// again.
#include <algorithm>

#include "raft/leader.h"

namespace underway::raft {

Position Leader::LogVerify(const Verify& boot) {
  const Position position = Log(EntryKind::kVerify, Payload(EncodeVerify(boot)));
  if (node_.records_boots()) last_verify_ = position;
  // Also before the set records boots: a founder's is logged only then.
  logged_boots_.insert(boot.nonce);
  return position;
}

// A member may have moved under an older release, and left a crash mark behind.
void Leader::RecordCurrentBoots() {
  LogVerify({node_.self(), node_.nonce});
  for (const Peer& peer : peers_) LogVerify({peer.id(), peer.progress().nonce});
}

// A late message must not make an outdated boot the newest again: its crash mark may still exist.
// Only a leader of this term or a later one can verify a boot that is unverified in this term.
bool Leader::RefuseOutdated(const MemberId& from, const Message& message) {
  const Sender& sender = message.sender;
  if (!node_.index().NamesOtherBoot(from, sender.nonce)) return false;
  if (!sender.verified && !logged_boots_.contains(sender.nonce)) return false;
  const auto* reply = std::get_if<HeartbeatReply>(&message.body);
  if (reply != nullptr && reply->profile) {
    node_.Send(from, Outdated{sender.nonce});
  }
  return true;
}

void Leader::Hear(Peer& peer, const Sender& sender) {
  if (!peer.Hear(sender)) return;
  peer.SetVerifyPosition(LogVerify({peer.id(), sender.nonce}));
  round_wanted_ = true;
}

Position Leader::LastBoot() const {
  Position last_boot = node_.verified ? 0 : own_verify_position_;
  for (const Peer* voter : voters_) {
    const PeerProgress& progress = voter->progress();
    if (!progress.verified) last_boot = std::max(last_boot, progress.verify_position);
  }
  return last_boot;
}

// The entry after whose append every voter has confirmed the term. It counts only if it is past
// the Verify entry of each unverified voter: confirmations from before such a boot say nothing
// about votes that the previous boot went on to cast and this one has forgotten.
Position Leader::ConfirmedByAll() const {
  Position confirmed = node_.log.last();
  for (const Peer* voter : voters_) confirmed = std::min(confirmed, voter->progress().confirmed);
  return confirmed >= LastBoot() ? confirmed : 0;
}

// Unverified voters need not hold it yet: the heartbeat that they have confirmed, or any later one,
// makes them hold last_verify_ before they are verified.
bool Leader::VerifiedVotersHold(Position position) const {
  const auto holds = [&](const Peer* voter) {
    return !voter->progress().verified || voter->progress().match.any >= position;
  };
  return (!self_votes_ || node_.log.durable() >= position) && std::ranges::all_of(voters_, holds);
}

// A verified voter that is copying, or far behind, would keep a quorum of every member waiting for
// as long as that takes. An unverified one does not.
void Leader::UnverifyLaggards() {
  if (!node_.records_boots() || StalledTicks() < node_.limits().stall_ticks) return;
  const Position last_boot = LastBoot();
  const Position held = Count(&PeerProgress::match, node_.log.durable()).ReachedByAnyMajority();
  if (ConfirmedByAll() <= node_.commit || held < last_boot || held <= node_.commit) return;
  for (const Peer* voter : voters_) {
    const PeerProgress& progress = voter->progress();
    if (progress.verified && progress.match.any < last_boot && voter->ReadsSetVersion()) {
      node_.Send(voter->id(), Outdated{progress.nonce});
    }
  }
}

bool Leader::MajorityLostLogs() const {
  if (!node_.log.state().knows_commit || node_.being_forced()) return false;
  const size_t empty =
      std::ranges::count_if(voters_, [](const Peer* voter) { return voter->progress().empty_log; });
  return empty >= MajorityOf(voters_.size() + self_votes_);
}

// An empty log is filled only once a quorum has shown that it is not one of a majority. Filling
// them one by one would hide from the operator that a majority were lost.
bool Leader::Admits(const Peer& peer) const {
  const PeerProgress& progress = peer.progress();
  // An older binary would stop at the first entry that it cannot read. A voter is taken for a
  // current one until it answers, so that a new leader loses no time.
  const bool asked = peer.profile().set_version != 0;
  if (!peer.ReadsSetVersion() && (asked || std::ranges::count(voters_, &peer) == 0)) return false;
  if (!progress.empty_log || !node_.log.state().knows_commit || node_.being_forced()) {
    return true;
  }
  return progress.verify_position <= node_.commit ||
         (progress.verify_position <= ConfirmedByAll() && !MajorityLostLogs());
}

// A majority had each unique index when it took effect. If the others that have them are fewer, an
// unverified voter has lost one with its disk, and by replaying the log would serve without it. It
// is kept away for a copy only while there is a source, and a quorum without it.
bool Leader::NeedsUniqueIndexes(const Peer& returned) const {
  const StoreState& store = node_.store;
  if (!store.has_unique_indexes || !node_.verified || returned.progress().verified ||
      std::ranges::count(voters_, &returned) == 0) {
    return false;
  }
  const bool just_elected = node_.now - elected_at_ < node_.limits().election_ticks;
  bool has_source = store.equipped_at >= store.unique_since;
  size_t holders = self_votes_ && has_source;
  size_t serving = self_votes_;
  for (const Peer* voter : voters_) {
    if (voter == &returned) continue;
    const PeerProgress& progress = voter->progress();
    const bool holds = progress.equipped_at >= store.unique_since;
    const bool serves = voter->live() && progress.verified && !progress.installing;
    holders += holds;
    serving += serves || (just_elected && progress.nonce == 0);
    has_source |= holds && serves;
  }
  const size_t majority = MajorityOf(voters_.size() + self_votes_);
  return holders < majority && serving >= majority && (has_source || just_elected);
}

}  // namespace underway::raft
