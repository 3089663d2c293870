// Replication, commitment and reads. The other leader_*.cc files have the rest.
#include "raft/leader.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"

namespace underway::raft {

Leader::Leader(NodeState& state, ReadTickets& own_reads, HealthMonitor& health,
               const std::optional<Config>& config)
    : node_(state),
      own_reads_(own_reads),
      health_(health),
      elected_at_(state.now),
      serves_(config || state.electable()) {
  MatchPeersToConfig(config.value_or(state.config()));
  term_start_ = config ? LogConfig(*config) : LogNoop();
  if (!state.verified) own_verify_position_ = LogVerify({state.self(), state.nonce});
}

Position Leader::Log(EntryKind kind, Payload payload) {
  if (node_.commit == node_.log.last()) committed_at_ = node_.now;
  const Position position = node_.log.last() + 1;
  node_.log.Add({position, node_.term(), kind, std::move(payload)});
  return position;
}

// The seed is fresh at every start, and one start leads a term only once.
uint64_t Leader::HistoryId(int set_version) const {
  if (set_version < kSetVersion7) return 0;
  return Checksum(std::to_string(node_.term().number()), node_.options.random_seed) | 1;
}

Position Leader::LogNoop() {
  return Log(EntryKind::kNoop, Payload(EncodeNoop(HistoryId(node_.config().set_version))));
}

const Peer* Leader::Find(const MemberId& id) const {
  const auto peer = std::ranges::find(peers_, id, &Peer::id);
  return peer == peers_.end() ? nullptr : &*peer;
}

Peer* Leader::Find(const MemberId& id) { return const_cast<Peer*>(std::as_const(*this).Find(id)); }

void Leader::Step(const MemberId& from, Message& message) {
  Peer* peer = Find(from);
  if (peer == nullptr || RefuseOutdated(from, message)) return;
  const Sender& sender = message.sender;
  std::visit(Overloaded{
                 [&](AppendReply& reply) {
                   Hear(*peer, sender);
                   peer->On(sender, reply);
                 },
                 [&](HeartbeatReply& reply) {
                   Hear(*peer, sender);
                   peer->On(sender, reply);
                 },
                 [&](AppendRefusal& refusal) {
                   Hear(*peer, sender);
                   auto order = peer->On(refusal, NeedsUniqueIndexes(*peer));
                   if (order) OrderSnapshot(*peer, std::move(*order));
                 },
                 [&](ReadRequest& request) {
                   if (!peer->AwaitsIndexes()) ConfirmRead(from, request.id);
                 },
                 [&](Note& note) {
                   if (!sender.verified || sender.nonce != peer->progress().nonce) return;
                   node_.out.notes.push_back({from, std::move(note.text)});
                 },
                 [](auto&) {},
             },
             message.body);
}

void Leader::OrderSnapshot(const Peer& peer, SnapshotOrder order) {
  if (!Admits(peer)) return;
  std::vector<const Peer*> donors;
  for (const Peer& donor : peers_) {
    const PeerProgress& progress = donor.progress();
    if (&donor != &peer && donor.live() && progress.verified && !progress.installing &&
        std::min(progress.applied, progress.match.any) >=
            std::max<Position>(order.base.position, 1)) {
      donors.push_back(&donor);
    }
  }
  // One without a vote may be far away.
  std::ranges::sort(donors, std::greater{}, [this](const Peer* donor) {
    return std::pair(node_.config().IsVoter(donor->id()), donor->progress().applied);
  });
  for (const Peer* donor : donors) order.donors.push_back(donor->id());
  order.donors.push_back(node_.self());
  node_.Send(peer.id(), std::move(order));
}

void Leader::OnLoaded(uint64_t load_id, std::vector<Entry>& entries) {
  for (Peer& peer : peers_) {
    if (peer.OnLoaded(load_id, entries)) return;
  }
}

void Leader::OnAppendsLost(const MemberId& id) {
  if (Peer* peer = Find(id)) peer->OnAppendsLost();
}

void Leader::OnAppendsMoving(const MemberId& id) {
  if (Peer* peer = Find(id)) peer->OnAppendsMoving();
}

// The second hop may be broken, so this excuses a stall only for so long.
void Leader::OnAppendsMovingToward(const MemberId& id) {
  constexpr uint64_t kMostTicks = std::chrono::minutes(1) / kTickInterval;
  if (StalledTicks() < kMostTicks) OnAppendsMoving(id);
}

size_t Leader::CountApplied(Position position) {
  if (position > awaited_) {
    awaited_ = position;
    round_wanted_ = true;
  }
  const auto has_it = [&](const Peer& peer) { return peer.progress().applied >= position; };
  return std::ranges::count_if(peers_, has_it) + (node_.durable_applied() >= position ? 1 : 0);
}

Position Leader::MajorityApplied() const {
  Tally<Position> applied;
  for (const Peer* voter : voters_) applied.Add(voter->progress().applied);
  if (self_votes_) applied.Add(node_.durable_applied());
  return applied.ReachedByMajority();
}

Position Leader::HeldByQuorum() const {
  const QuorumTally held = Count(&PeerProgress::match, node_.log.durable());
  const Position verified = held.ReachedByVerifiedMajority();
  const Position any = held.ReachedByAnyMajority();
  if (any == verified || (node_.records_boots() && !VerifiedVotersHold(LastBoot()))) {
    return verified;
  }
  return std::max(verified, std::min(any, ConfirmedByAll()));
}

void Leader::AdvanceCommit() {
  if (node_.commit < node_.log.last()) {
    const Position reached = HeldByQuorum();
    if (reached >= term_start_ && reached > node_.commit) {
      for (const Peer& peer : peers_) {
        const Position verify = peer.progress().verify_position;
        round_wanted_ |= verify > node_.commit && verify <= reached;
      }
      node_.commit = reached;
      committed_at_ = node_.now;
    }
  }
  if (!node_.verified && node_.durable_commit() >= own_verify_position_) {
    node_.BecomeVerified(own_verify_position_);
  }
}

void Leader::ConfirmRead(const MemberId& from, uint64_t id) {
  reads_.push_back({from, id, round_ + 1, std::max(node_.commit, term_start_)});
}

void Leader::StartRound(bool periodic) {
  ++round_;
  round_wanted_ = false;
  if (periodic) heartbeat_at_ = node_.now + node_.limits().heartbeat_ticks;
  Heartbeat heartbeat{.round = round_,
                      .last = node_.log.last(),
                      .commit = node_.commit_point(),
                      .wants_profile = periodic};
  heartbeat.apply = {MajorityApplied(), awaited_};
  if (periodic) {
    heartbeat.line = Line();
    if (!heartbeat.line->empty()) next_to_lead_ = heartbeat.line->front();
    applied_earlier_ = std::exchange(applied_lately_, heartbeat.apply->majority);
  }
  for (Peer& peer : peers_) {
    if (periodic || peer.live()) peer.SendHeartbeat(heartbeat, last_verify_);
  }
}

// One round is in flight at a time, and the reads that arrive meanwhile share the next.
void Leader::ServeReads() {
  if (reads_.empty()) return;
  const auto confirmed = [&] { return Count(&PeerProgress::round, round_).ReachedByQuorum(); };
  if (reads_queued() && confirmed() >= round_) StartRound(false);
  if (node_.commit < term_start_) return;
  for (const uint64_t round = confirmed(); !reads_.empty() && reads_.front().round <= round;
       reads_.pop_front()) {
    const PendingRead& read = reads_.front();
    if (read.from == node_.self()) {
      own_reads_.OnAnswer(read.id, read.position);
    } else {
      node_.Send(read.from, ReadReply{read.id, read.position});
    }
  }
}

bool Leader::Tick() {
  const uint64_t now = node_.now;
  const uint64_t quorum_at =
      std::max(elected_at_, Count(&PeerProgress::heard, now).ReachedByQuorum());
  if (now - quorum_at > node_.limits().quorum_ticks || MajorityLostLogs()) return false;

  if (!self_votes_ && node_.config_committed()) {
    if (!handover_) BeginHandover({}, /*with_notice=*/true);
    handover_->must_step_down = true;
  }
  const auto electable = [&](const Peer* voter) {
    return voter->live() && FitnessOf(*voter).electable;
  };
  serves_ |= node_.electable();
  if (!serves_ && now - elected_at_ > node_.limits().quorum_ticks &&
      std::ranges::none_of(voters_, electable)) {
    return false;
  }
  if (!handover_) YieldIfStuck();
  if (!handover_) YieldIfOutranked();
  if (handover_ && HandoverLapses()) {
    if (handover_->must_step_down) return false;
    handover_.reset();
  }
  UnverifyLaggards();
  AnswerIndexQuestions();
  ForgetRemovedPeers();
  PromoteJoiners();
  RecordSeeds();
  return true;
}

void Leader::Flush() {
  const bool opening = node_.commit < term_start_;
  AdvanceCommit();
  RaiseSetVersion();
  if (opening) RecordSeeds();  // Before the term's first write, which then commits them too.
  if (node_.commit >= term_start_) health_.OnConfirmed(term_start_);
  health_.Hear({node_.log.last(), node_.commit_point(), MajorityApplied()});
  const bool periodic = node_.now >= heartbeat_at_;
  if (periodic || round_wanted_) StartRound(periodic);
  ServeReads();
  for (Peer& peer : peers_) peer.Flush(Admits(peer));
  if (handover_) ContinueHandover();
}

void Leader::Describe(MemberStatus& member) const {
  const Peer* peer = Find(member.id);
  if (peer == nullptr) return;
  const PeerProgress& progress = peer->progress();
  member.live = peer->live();
  member.verified = progress.verified;
  member.installing = progress.installing;
  member.match = progress.match.any;
  member.applied = progress.applied;
  member.profile = peer->profile();
  if (member.voting != VotingRole::kJoining) return;
  member.held_back = PromotionProblem(member.id);
  member.awaited_voter = VoterUnawareOfJoiners();
  member.lacks_indexes = progress.applied >= IndexesDueAt() && !Equipped(*peer);
}

}  // namespace underway::raft
