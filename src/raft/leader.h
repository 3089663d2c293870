// Leads one term: replicates, commits, verifies members, confirms reads and changes membership.
//
// Invariants: only an entry of this term is committed by counting; a read is confirmed only by a
// round that began after it arrived; and a configuration is logged only when the one before it and
// an entry of this term have committed.
#pragma once

#include <deque>
#include <list>
#include <optional>
#include <set>
#include <vector>

#include "raft/fitness.h"
#include "raft/health.h"
#include "raft/node_state.h"
#include "raft/peer.h"
#include "raft/read_tickets.h"
#include "raft/routes.h"
#include "raft/status.h"

namespace underway::raft {

class Leader {
 public:
  // Opens the term with `config` if given, and otherwise with an empty entry.
  Leader(NodeState& state, ReadTickets& own_reads, HealthMonitor& health,
         const std::optional<Config>& config);

  Position term_start() const { return term_start_; }
  bool handing_over() const { return handover_ && node_.now >= handover_->notice_until; }
  bool in_notice() const { return handover_ && !handing_over(); }
  bool gave_notice() const {
    return expects_to_yield_ || (handover_ && handover_->notice_until != 0);
  }
  // One that won with priority 0 only passes its log on.
  bool serves() const { return serves_; }
  Position awaited() const { return awaited_; }
  bool CommitCanAdvance() const { return HeldByQuorum() > node_.commit; }
  // How long entries have waited with none committing.
  uint64_t StalledTicks() const;
  // Where its log ends without them, if it is giving up entries that reach no majority.
  std::optional<LogPoint> LogWithoutAbandonedEntries() const;

  Position Log(EntryKind kind, Payload payload);
  Position CallRoll() { return roll_call_ = LogNoop(); }
  Position ChangeMembership(const MembershipChange& change);
  void TransferLeadership(const MemberId& target, bool force);
  void EndNotice();
  void OnIndexes(IndexRatings indexes) { indexes_ = std::move(indexes); }
  void OnLinks(BrokenLinks broken) { broken_links_ = std::move(broken); }
  size_t CountApplied(Position position);
  // `from` may be this member.
  void ConfirmRead(const MemberId& from, uint64_t id);
  bool reads_queued() const { return !reads_.empty() && reads_.back().round > round_; }
  void HurryReads() { round_wanted_ |= reads_queued(); }

  // Takes any message of this term that is meant for a leader.
  void Step(const MemberId& from, Message& message);
  void OnLoaded(uint64_t load_id, std::vector<Entry>& entries);
  void OnAppendsLost(const MemberId& id);
  void OnAppendsMoving(const MemberId& id);
  void OnAppendsMovingToward(const MemberId& id);
  // False if it must step down.
  bool Tick();
  void Flush();

  void Describe(MemberStatus& member) const;

 private:
  struct PendingRead {
    MemberId from;
    uint64_t id;
    uint64_t round;
    Position position;
  };
  struct Handover {
    MemberId target;  // Empty for whichever follower is best.
    uint64_t give_up_at;
    bool must_step_down = false;
    bool stuck = false;  // This leader makes no progress.
    bool abandons_entries = false;
    bool only_upward = false;    // To a member that outranks this one.
    uint64_t notice_until = 0;   // It still takes proposals until then.
    uint64_t choosy_until = 0;   // Until then it waits for the fittest to hold the whole log.
    uint64_t patient_until = 0;  // Until then, the wait for its last entry to commit is free.
    uint64_t ask_at = 0;
    std::vector<MemberId> asked;
  };
  // A span of time in which some member has outranked this one, for one reason.
  struct Outranked {
    std::string_view reason;
    uint64_t since = 0;
    uint64_t last = 0;
  };

  Peer* Find(const MemberId& id);
  const Peer* Find(const MemberId& id) const;
  void OrderSnapshot(const Peer& peer, SnapshotOrder order);

  // What the voters have acknowledged, this member's `own` included.
  template <class T>
  QuorumTally<T> Count(Acknowledged<T> PeerProgress::* field, T own) const;
  Position HeldByQuorum() const;
  Position MajorityApplied() const;
  void AdvanceCommit();
  void StartRound(bool periodic);
  void ServeReads();

  Position LogVerify(const Verify& boot);
  void RecordCurrentBoots();
  bool RefuseOutdated(const MemberId& from, const Message& message);
  void Hear(Peer& peer, const Sender& sender);
  // The last Verify entry of a voter that is still unverified.
  Position LastBoot() const;
  Position ConfirmedByAll() const;
  bool VerifiedVotersHold(Position position) const;
  void UnverifyLaggards();
  bool MajorityLostLogs() const;
  bool Admits(const Peer& peer) const;
  bool NeedsUniqueIndexes(const Peer& returned) const;

  bool HasQuorumWithout(const Peer& peer) const;
  IndexQuestion::Answer JudgeIndexes(Peer& asker);
  void AnswerIndexQuestions();

  // Of this term. Zero below set version 7.
  uint64_t HistoryId(int set_version) const;
  Position LogNoop();
  Position LogConfig(Config config);
  void MatchPeersToConfig(const Config& config);
  void ForgetRemovedPeers();
  bool MayChangeMembership() const;
  Config ConfigWithReportedSeeds() const;
  bool FarBehind(const Peer& peer) const;
  std::vector<MemberId> WorkingVoters(const Config& config) const;
  bool Reaches(const MemberId& from, const MemberId& to, const Config& config) const;
  void CheckSetGoesOn(const Config& next) const;
  // One that holds promotions back, by preference a silent one. Empty if none does.
  MemberId VoterUnawareOfJoiners() const;
  Position IndexesDueAt() const;
  bool Equipped(const Peer& joiner) const;
  void PromoteJoiners();
  void RaiseSetVersion();
  void RecordSeeds();
  std::string PromotionProblem(const MemberId& joiner) const;

  bool CanLead(const Peer& peer) const;
  bool EntriesDoNotArrive(uint64_t ticks) const;
  Fitness FitnessOf(const MemberId& member, const Condition& condition, Position applied) const;
  Fitness FitnessOf(const Peer& peer) const;
  std::optional<Advantage> AdvantageOf(const Peer& peer) const;
  std::vector<MemberId> Line() const;
  void YieldIfOutranked();
  void YieldIfStuck();
  void BeginHandover(const MemberId& target, bool with_notice);
  bool HandoverLapses();
  Position LogOfSuccessor() const;
  bool Starved(const Peer& peer) const;
  void ContinueHandover();

  NodeState& node_;
  ReadTickets& own_reads_;
  HealthMonitor& health_;
  const uint64_t elected_at_;
  uint64_t committed_at_ = elected_at_;  // Or when it last had nothing to commit.
  uint64_t troubled_at_ = elected_at_;
  bool serves_;
  Position term_start_ = 0;
  Position own_verify_position_ = 0;
  Position last_verify_ = 0;         // Of any member, from set version 6 on.
  std::set<uint64_t> logged_boots_;  // Their nonces, in this term.

  std::list<Peer> peers_;  // The other members, and removed ones until they have learnt of it.
  std::vector<const Peer*> voters_;
  bool self_votes_ = false;
  uint64_t config_logged_at_ = 0;
  Position roll_call_ = 0;

  uint64_t round_ = 0;
  uint64_t heartbeat_at_ = 0;
  bool round_wanted_ = false;
  Position awaited_ = 0;
  std::deque<PendingRead> reads_;
  // What a majority had applied at the last periodic heartbeat, and at the one before.
  Position applied_lately_ = 0;
  Position applied_earlier_ = 0;
  IndexRatings indexes_;
  BrokenLinks broken_links_;
  MemberId next_to_lead_;
  Outranked outranked_;
  std::optional<Handover> handover_;
  bool expects_to_yield_ = false;
};

template <class T>
QuorumTally<T> Leader::Count(Acknowledged<T> PeerProgress::* field, T own) const {
  QuorumTally<T> tally;
  for (const Peer* voter : voters_) tally.Add(voter->progress().*field);
  if (self_votes_) tally.Add({own, node_.verified ? own : T()});
  return tally;
}

}  // namespace underway::raft
