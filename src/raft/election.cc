#include "raft/election.h"

#include <algorithm>
#include <utility>

#include "raft/membership.h"
#include "raft/quorum.h"

namespace underway::raft {
namespace {

constexpr uint64_t kForceTicks = 600;
constexpr uint64_t kHolderTicks = 600;  // A holder that only restarts is not forgotten.
constexpr uint32_t kMaxBackoffDoublings = 3;

}  // namespace

std::vector<MemberId> LostLogs(const std::vector<MemberId>& voters, const Ballots& ballots) {
  std::vector<MemberId> empty;
  bool commit_known = false;
  for (const auto& [member, sender] : ballots) {
    commit_known |= sender.knows_commit;
    if (sender.empty_log && Contains(voters, member)) empty.push_back(member);
  }
  if (!commit_known || empty.size() < MajorityOf(voters.size())) empty.clear();
  return empty;
}

Election::Election(NodeState& state) : node_(state) {
  if (Voters().size() > 1) {
    // A pre-vote disturbs no leader, so the first need not wait a whole timeout.
    timeout_at_ = state.now + state.RandomIn(1, 2 * kRetryTicks);
    if (!state.config().founded()) timeout_at_ += state.limits().listen_ticks;
    if (state.replays()) Withdraw();
  }
}

Role Election::role() const {
  if (vote_) return Role::kCandidate;
  return pre_vote_ ? Role::kPreCandidate : Role::kFollower;
}

std::vector<MemberId> Election::Voters() const {
  if (forcing()) return forced_voters_;
  return node_.config().founded() ? node_.config().Voters() : node_.options.seeds;
}

std::vector<MemberId> Election::Everyone() const {
  const Config& config = node_.config();
  const bool near_growth = !forcing() && config.founded() && PromotionRaisesBound(config);
  return near_growth ? config.EventualVoters() : Voters();
}

std::vector<MemberId> Election::Witnesses() const {
  // A verified voter knows of every joiner that has raised the bound.
  if ((node_.verified && HasVote()) || forcing() || took_part_in_force_) return {};
  // The seeds name a majority of the true set, so fewer disks than that are stale.
  std::vector<MemberId> seeds = node_.options.seeds;
  if (Voters().size() >= std::min(seeds.size(), MajorityOf(kMaxVoters))) return {};
  const std::vector<MemberId> everyone = Everyone();
  std::erase_if(seeds, [&](const MemberId& seed) { return Contains(everyone, seed); });
  return seeds;
}

bool Election::HasVote() const { return Contains(Voters(), node_.self()); }

// A seed needs no such guard, since a founding takes its vote.
void Election::OnRoster(const MemberId& from, bool holds_set) {
  if (!holds_set || node_.config().founded() || Contains(node_.options.seeds, from)) {
    holders_.erase(from);
    return;
  }
  holders_[from] = node_.now;
  if (!forcing() && role() != Role::kFollower) Withdraw();
}

std::vector<MemberId> Election::Holders() const {
  std::vector<MemberId> holders;
  if (node_.config().founded()) return holders;
  for (const auto& [member, heard_at] : holders_) {
    if (node_.now - heard_at <= kHolderTicks) holders.push_back(member);
  }
  return holders;
}

bool Election::MayFound() const {
  return node_.now > node_.limits().listen_ticks && Holders().empty();
}

std::vector<MemberId> Election::OfOtherHistory() const {
  if (!pre_vote_) return {};
  return {pre_vote_->of_other_history.begin(), pre_vote_->of_other_history.end()};
}

bool Election::MayStand() const {
  if (!node_.config().founded() && !forcing() && !MayFound()) return false;
  return !node_.installing && (HasVote() || node_.now < needed_until_) &&
         (forcing() || node_.is_new() || !node_.log_predates_force()) &&
         node_.log.StalledTicks(node_.now) < node_.limits().stall_ticks;
}

// With priority 0 it stands only for the sake of a member that is in touch and cannot win itself.
bool Election::WantsToLead() const {
  const auto electable = [&](const auto& ballot) {
    return node_.config().PriorityOf(ballot.first) > 0;
  };
  const bool needed = node_.now < needed_until_ ||
                      (node_.now - pre_vote_->opened_at >= node_.limits().election_ticks &&
                       std::ranges::any_of(pre_vote_->granted, electable));
  return (node_.electable() || forcing() || needed) && succession_.IsOwnTurn();
}

void Election::Withdraw() {
  pre_vote_.reset();
  vote_.reset();
  succession_.End();
  const uint64_t ticks = node_.limits().election_ticks;
  timeout_at_ = node_.now + node_.RandomIn(ticks, ticks + ticks / 2) + (node_.defers() ? ticks : 0);
}

// The timeout needs no random part, since the followers take turns.
void Election::OnLeaderHeard(const MemberId& leader) {
  pre_vote_.reset();
  vote_.reset();
  succession_.OnLeaderHeard(leader);
  timeout_at_ = node_.now + node_.limits().election_ticks + 1;
  force_until_ = 0;
  lost_terms_ = 0;
  vouched_last_.reset();
}

void Election::ShortenTimeout() {
  timeout_at_ = std::min(timeout_at_, node_.now + uint64_t{4} * node_.limits().heartbeat_ticks);
}

uint64_t Election::Force(std::vector<MemberId> voters) {
  BeginForce(std::move(voters), node_.self());
  backed_force_ = false;
  return ++force_attempts_;
}

bool Election::AbandonForce(uint64_t attempt) {
  if (attempt != force_attempts_ || sponsor_ != node_.self()) return false;
  if (forcing()) Withdraw();
  force_until_ = 0;
  return !backed_force_;
}

void Election::BeginForce(std::vector<MemberId> voters, const MemberId& sponsor) {
  Withdraw();
  sponsor_ = sponsor;
  forced_voters_ = std::move(voters);
  force_until_ = node_.now + kForceTicks;
  timeout_at_ = 0;
}

bool Election::Tick() {
  if (node_.now == force_until_) Withdraw();  // Its ballots must not count for another set.
  // The others' votes take about as long to sync as this member's own.
  if (vote_ && !node_.log.vote_durable()) ++timeout_at_;
  if (node_.now < timeout_at_) return false;
  OnLeaderLost();
  return true;
}

void Election::OnLeaderLost() {
  succession_.OnLeaderLost();
  timeout_at_ = node_.now + node_.RandomIn(kRetryTicks, 2 * kRetryTicks);
  if (MayStand() && node_.log.vote_durable()) {
    const Term term = node_.term();
    // Ballots are kept from one try to the next, for networks slower than the retries.
    Term next = forcing() ? FirstTermOfNextEpoch(term) : term.Next();
    if (node_.is_new()) next = std::max(next, node_.options.least_founding_term);
    if (!pre_vote_ || pre_vote_->term != next) pre_vote_ = Poll{next, node_.now};
    Ask(true, next);
  }
}

void Election::StandNow() {
  if (node_.verified && MayStand()) Stand(node_.term().Next());
}

void Election::Stand(Term term) {
  node_.log.SetVote(term, node_.self());
  took_part_in_force_ |= forcing();
  backed_force_ |= forcing();
  succession_.End();
  pre_vote_.reset();
  vote_ = Poll{term};
  const uint64_t wait = kRetryTicks << std::min(lost_terms_++, kMaxBackoffDoublings);
  timeout_at_ = node_.now + node_.RandomIn(wait, 2 * wait);
  Ask(false, term);
}

std::optional<uint64_t> Election::ForcedAt() const {
  const Config& config = node_.config();
  const bool forced = EpochOf(node_.index().last().term) > 0 && node_.log.state().knows_commit;
  if (!forced) return std::nullopt;
  return config.time_base ^ config.force_id;
}

// An unverified member names only an entry with a history id, so that no store that came without
// its log holds up an election.
std::optional<CommittedEntry> Election::LastCommitted() const {
  const LogIndex& log = node_.index();
  LogPoint point = node_.log.state().committed;
  if (point.position < node_.commit || !log.Has(point)) point = node_.commit_point();
  if (log.ConfigAt(point.position).set_version < kSetVersion7) return std::nullopt;
  if (!node_.verified && (point.term == 0 || log.HistoryAt(point.position).id == 0)) {
    return std::nullopt;
  }
  return CommittedEntry{point, log.FingerprintAt(point.position)};
}

bool Election::Lacks(const CommittedEntry& entry) const {
  const LogIndex& log = node_.index();
  const auto [term, position] = entry.point;
  if (forcing() || EpochOf(term) != EpochOf(log.last().term)) return false;
  if (position < log.base().position) {
    return term != 0 && log.base().term != 0 &&
           (term > log.base().term ||
            node_.options.applied_history_id(position) != entry.fingerprint);
  }
  return !log.Has(entry.point) || log.FingerprintAt(position) != entry.fingerprint;
}

void Election::Ask(bool pre_vote, Term term) {
  VoteRequest request{pre_vote, term, node_.index().last(), forcing()};
  if (forcing() || !node_.config().founded()) request.voters = Voters();
  if (forcing() && sponsor_ != node_.self()) request.sponsor = sponsor_;
  if (!forcing()) request.forced_at = ForcedAt();
  (pre_vote ? pre_vote_ : vote_)->granted[node_.self()] = node_.AsSender();
  for (const MemberId& member : Asked(pre_vote)) {
    if (member != node_.self()) node_.Send(member, request);
  }
}

// A pre-vote from a witness is enough: the set cannot raise its bound again without this boot.
std::vector<MemberId> Election::Asked(bool pre_vote) const {
  std::vector<MemberId> asked = Everyone();
  if (pre_vote) std::ranges::copy(Witnesses(), std::back_inserter(asked));
  return asked;
}

void Election::On(const MemberId& from, const Sender& sender, const VoteRequest& request,
                  bool has_leader) {
  const bool up_to_date = request.last >= vouched_last_.value_or(node_.index().last());
  const bool lapsed = request.sponsor == node_.self() &&
                      !(forcing() && sponsor_ == node_.self() && request.voters == forced_voters_);
  if (request.forced && !lapsed && !up_to_date && !has_leader && !forcing() &&
      EpochOf(sender.term) >= EpochOf(node_.term()) && Contains(request.voters, node_.self())) {
    // The best log among the survivors must lead.
    BeginForce(request.voters, request.sponsor.value_or(from));
  }
  // The candidate counts this member as a voter and cannot have its vote. While a change is
  // uncommitted, a member with no vote in its own configuration may hold the only log that can win.
  if (!up_to_date && request.last.term != 0) {
    needed_until_ = node_.now + uint64_t{2} * node_.limits().election_ticks;
  }
  // It has only now lost the leader, so it may have refused this member a moment ago.
  if (request.pre_vote && succession_.OnClaim(from, request.last) &&
      !(pre_vote_ && pre_vote_->granted.contains(from))) {
    OnLeaderLost();
  }
  // A better log outside this member's voters would have no say in their election, and shows that
  // their configuration may be an old one.
  if (!node_.verified && !forcing() && request.last > node_.index().last() &&
      request.last.term != 0 && !Contains(Voters(), from)) {
    Withdraw();
  }
  VoteReply reply{request.pre_vote, request.term, sender.nonce};
  reply.other_seeds = !request.forced && !request.voters.empty() && !node_.config().founded() &&
                      request.voters != node_.options.seeds;
  const bool wants_election = !has_leader && node_.log.vote_durable();
  const bool free = request.pre_vote
                        ? request.term > node_.term() && wants_election
                        : request.term == node_.term() && node_.log.state().vote.empty();
  const bool founds = request.last.term == 0 && node_.is_new();
  const bool fenced =
      !request.forced && !founds && EpochOf(request.last.term) < EpochOf(node_.term());
  // A log that started afresh has no term, yet its store holds committed entries up to its end.
  const LogPoint last = node_.index().last();
  const bool holds_more = request.forced && last.term == 0 && last.position > request.last.position;
  const bool other_force = request.forced_at && EpochOf(request.last.term) == EpochOf(last.term) &&
                           ForcedAt().value_or(*request.forced_at) != *request.forced_at;
  const bool vetoed = founds && !request.forced && !MayFound();
  reply.granted = free && up_to_date && !fenced && !other_force && !holds_more && !lapsed &&
                  !vetoed && !reply.other_seeds;
  if (reply.granted) reply.committed = LastCommitted();
  backed_force_ |= request.forced && reply.granted;
  if (request.pre_vote || !reply.granted) return node_.Send(from, reply);
  took_part_in_force_ |= request.forced;
  node_.log.SetVote(request.term, from);
  undurable_vote_ = {from, {node_.AsSender(), reply}};
  Withdraw();
}

void Election::On(const MemberId& from, const Sender& sender, const VoteReply& reply) {
  std::optional<Poll>& poll = reply.pre_vote ? pre_vote_ : vote_;
  if (!poll || poll->term != reply.term || reply.candidate_nonce != node_.nonce) return;
  const bool other_history = reply.committed && Lacks(*reply.committed);
  poll->of_other_history.erase(from);
  if (other_history) poll->of_other_history.insert(from);
  if (reply.granted && !other_history) {
    poll->granted[from] = sender;
  } else if (reply.pre_vote) {
    poll->granted.erase(from);
  }
}

bool Election::Carries(const Poll& poll, bool pre_vote) const {
  const std::vector<MemberId> voters = Voters();
  QuorumTally<uint64_t> tally;
  for (const MemberId& voter : voters) {
    Acknowledged<uint64_t> vote;
    if (const auto ballot = poll.granted.find(voter); ballot != poll.granted.end()) {
      const Sender& sender = ballot->second;
      vote.Raise(1, sender.verified && !node_.index().NamesOtherBoot(voter, sender.nonce));
    }
    tally.Add(vote);
  }
  if (forcing()) return tally.ReachedByAll() != 0;
  if (node_.verified && tally.ReachedByVerifiedMajority() != 0) return true;
  const auto granted = [&](const MemberId& member) { return poll.granted.contains(member); };
  return std::ranges::all_of(Asked(pre_vote), granted) &&
         (node_.being_forced() || LostLogs(voters, poll.granted).empty());
}

bool Election::Flush() {
  const bool durable = node_.log.vote_durable();
  if (undurable_vote_ && durable) {
    node_.out.messages.push_back(*std::exchange(undurable_vote_, std::nullopt));
  }
  if (vote_ && durable && Carries(*vote_, false)) return true;
  if (pre_vote_ && Carries(*pre_vote_, true) && WantsToLead()) Stand(pre_vote_->term);
  return false;
}

}  // namespace underway::raft
