// Stands for election and casts this member's votes.
//
// Invariants: a vote is granted once per term and leaves only when it is durable; a term is
// entered only after a quorum of pre-votes addressed to this boot, so a member with an old disk
// never stands twice in one term; and an unverified member wins only with every voter's vote.
// That quorum reaches a current disk even if this one is from before the set grew.
// A crash mark cannot know that its address has since run on another machine. But any majority then
// includes a holder of that run's Verify entry, so a log that can win has it, and discounts the
// mark. While its vote is on the way to the disk, a member neither asks for nor grants a pre-vote:
// on disks slower than the timeout, each election would otherwise undo the last.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "raft/node_state.h"
#include "raft/status.h"
#include "raft/succession.h"

namespace underway::raft {

using Ballots = std::map<MemberId, Sender>;

// Those of `voters` whose logs are empty, if they are a majority and anyone knows of a commit.
std::vector<MemberId> LostLogs(const std::vector<MemberId>& voters, const Ballots& ballots);

class Election {
 public:
  explicit Election(NodeState& state);

  Role role() const;  // Never kLeader.
  // Whose votes count: a forced set, else the configuration, else the seeds.
  std::vector<MemberId> Voters() const;
  // A quorum of every member: the voters, and any joiners whose promotion would raise the bound.
  std::vector<MemberId> Everyone() const;
  // Others whose pre-votes it needs, since all the voters that this disk remembers may be stale.
  std::vector<MemberId> Witnesses() const;
  bool forcing() const { return node_.now < force_until_; }
  bool HasVote() const;
  // Members outside the seeds that hold the set of this member, which has none. It founds no other.
  std::vector<MemberId> Holders() const;
  // Members that have committed an entry which this log, though it is newer, lacks.
  std::vector<MemberId> OfOtherHistory() const;

  void OnRoster(const MemberId& from, bool holds_set);
  // Stops standing and restarts the timeout.
  void Withdraw();
  // `leader` may be this member.
  void OnLeaderHeard(const MemberId& leader);
  void SetLine(std::vector<MemberId> line) { succession_.SetLine(std::move(line)); }
  // Leaves a living leader just the time to connect again.
  void ShortenTimeout();
  // These two are the operator's. See Node.
  uint64_t Force(std::vector<MemberId> voters);
  bool AbandonForce(uint64_t attempt);

  // True if the timeout has passed, so that the leader is presumed dead.
  bool Tick();
  // Asks for pre-votes, as when the timeout has passed.
  void OnLeaderLost();
  // Skips the pre-vote, at the leader's request.
  void StandNow();
  // Until it next hears a leader or leads, it votes as if its log ended at `last`.
  void VoteAsIf(LogPoint last) { vouched_last_ = last; }
  void On(const MemberId& from, const Sender& sender, const VoteRequest& request, bool has_leader);
  void On(const MemberId& from, const Sender& sender, const VoteReply& reply);
  // Sends what waited for the disk. True if this member has won the current term.
  bool Flush();

 private:
  struct Poll {
    Term term = 0;
    uint64_t opened_at = 0;
    Ballots granted;
    std::set<MemberId> of_other_history;
  };

  void BeginForce(std::vector<MemberId> voters, const MemberId& sponsor);
  bool MayFound() const;
  bool MayStand() const;
  bool WantsToLead() const;
  // Names the force that began this log's epoch, if any. Two forces can begin the same epoch,
  // and the terms of their logs do not compare.
  std::optional<uint64_t> ForcedAt() const;
  std::optional<CommittedEntry> LastCommitted() const;
  // If so, this log is of a history that the set has undone, whatever its terms.
  bool Lacks(const CommittedEntry& entry) const;
  std::vector<MemberId> Asked(bool pre_vote) const;
  void Ask(bool pre_vote, Term term);
  void Stand(Term term);
  bool Carries(const Poll& poll, bool pre_vote) const;

  NodeState& node_;
  Succession succession_{node_};
  uint64_t timeout_at_ = 0;
  uint64_t needed_until_ = 0;             // Until then it stands even without a vote or a priority.
  std::map<MemberId, uint64_t> holders_;  // When each was last heard.
  uint64_t force_until_ = 0;
  std::vector<MemberId> forced_voters_;
  MemberId sponsor_;  // The survivor that the operator asked.
  uint64_t force_attempts_ = 0;
  bool backed_force_ = false;  // It has stood or granted a ballot since the operator last asked it.
  bool took_part_in_force_ = false;  // In this boot: an operator has vouched for this disk.
  uint32_t lost_terms_ = 0;
  std::optional<LogPoint> vouched_last_;
  // Both are open when a candidate polls for the next term: slow votes for this one still count.
  std::optional<Poll> pre_vote_;
  std::optional<Poll> vote_;
  std::optional<Outgoing> undurable_vote_;
};

}  // namespace underway::raft
