// Routes events to the role that the member holds in its current term.
#include "raft/node.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "raft/apply_feed.h"
#include "raft/contacts.h"
#include "raft/election.h"
#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/membership.h"
#include "raft/read_tickets.h"

namespace underway::raft {

class Node::Machine {
 public:
  Machine(Options options, Recovered recovered) : state(std::move(options), std::move(recovered)) {
    CHECK(state.nonce != 0 && state.index().TermAt(state.applied).has_value());
    CatchUpWithOwnLog();
    NoteCommit();
  }

  Role role() const { return leader ? Role::kLeader : election.role(); }
  const MemberId& LeaderId() const {
    static const MemberId kNobody;
    if (leader) return state.self();
    return follower && leader_heard_at_ != 0 ? follower->leader() : kNobody;
  }
  // Shorter than an election timeout, so the first member to time out finds the others free.
  bool HasLiveLeader() const {
    return leader || (!LeaderId().empty() && !leader_closed_ &&
                      state.now - leader_heard_at_ < state.limits().election_ticks * 3 / 4);
  }
  bool readable() const {
    return state.verified && state.applied >= state.verified_at && !state.log_predates_force() &&
           health_monitor.caught_up();
  }
  Health health() const {
    if (!leader) {
      const Health health = health_monitor.health();
      const bool reads_hang = state.read_wait_ticks >= state.limits().lag_ticks;
      return health == Health::kHealthy && reads_hang ? Health::kReadsHang : health;
    }
    if (leader->StalledTicks() >= state.limits().lag_ticks) return Health::kStalled;
    return health_monitor.caught_up() ? Health::kHealthy : Health::kCatchingUp;
  }

  Leader& AsLeader() {
    if (!leader) Fail(Code::kNotWritablePrimary, "this member is not the leader");
    return *leader;
  }

  void Tick() {
    ++state.now;
    reads.FailOverdue();
    state.copy_called_off |=
        state.copies_for_indexes && state.now - state.set_moved_at > state.limits().stall_ticks;
    if (leader || health() != Health::kHealthy) {
      state.steady_from = std::max(state.steady_from, state.now);
    }
    if (leader) {
      if (!leader->Tick()) LeaveRole();
    } else if (election.Tick()) {
      leader_heard_at_ = 0;
    }
  }

  // An election still takes a majority that have not heard from the leader since.
  void OnPeerClosed(const MemberId& peer) {
    if (leader || LeaderId() != peer) return;
    leader_closed_ = true;
    election.ShortenTimeout();
  }

  void OnPeerRefused(const MemberId& peer) {
    if (leader || LeaderId() != peer || !leader_closed_) return;
    leader_heard_at_ = 0;
    election.OnLeaderLost();
  }

  // A member without a vote sends nothing else, so this is where it learns that it was left out.
  void OnRoster(const MemberId& from, uint64_t set_id, bool ours) {
    election.OnRoster(from, set_id != 0 && ours);
    if (leader && EpochOf(state.term()) > 0 && set_id == state.config().set_id &&
        state.config().Find(from) == nullptr) {
      state.Send(from, LeftOut{});
    }
  }

  void Step(const MemberId& from, Message& message) {
    if (!Screen(from, message)) return;
    const Sender& sender = message.sender;
    const auto* request = std::get_if<VoteRequest>(&message.body);
    if (sender.term > state.term() && !(request && request->pre_vote)) {
      EnterTerm(sender.term, sender.set_id);
    }

    if (request != nullptr) {
      election.On(from, sender, *request, HasLiveLeader());
    } else if (const auto* reply = std::get_if<VoteReply>(&message.body)) {
      election.On(from, sender, *reply);
    } else if (sender.term < state.term()) {
      // The reply's term deposes the sender.
      if (std::holds_alternative<Heartbeat>(message.body)) state.Send(from, HeartbeatReply{});
    } else if (leader) {
      leader->Step(from, message);
    } else {
      StepAsFollower(from, message);
    }
  }

  // A snapshot may hold entries of a term that this member has not heard of.
  void CatchUpWithOwnLog() {
    const Term last = state.index().last().term;
    if (last > state.term()) EnterTerm(last, state.config().set_id);
  }

  void Flush() {
    if (state.verified && state.index().NamesOtherBoot(state.self(), state.nonce)) RenewNonce();
    if (state.verified && follower && follower->diverged()) RenewNonce();
    if (!leader) FlushElection();
    FlushReads();
    if (leader) leader->Flush();
    if (follower) follower->Flush();
    health_monitor.Update();
    NoteCommit();
    feed.Flush();
    state.out.write = state.log.TakeWrite(state.now);

    const Summary summary{role(),
                          state.term(),
                          LeaderId().empty(),
                          state.verified,
                          readable(),
                          health(),
                          state.index().config_position(),
                          state.config_committed(),
                          leader && leader->handing_over(),
                          leader && leader->gave_notice(),
                          state.installing};
    state.out.status_changed = std::exchange(summary_, summary) != summary;
  }

  NodeState state;
  ApplyFeed feed{state};
  ReadTickets reads{state};
  Election election{state};
  Contacts contacts{state};
  HealthMonitor health_monitor{state};
  // At most one of these, and only for the current term.
  std::optional<Leader> leader;
  std::optional<Follower> follower;

 private:
  using Summary =
      std::tuple<Role, Term, bool, bool, bool, Health, Position, bool, bool, bool, bool>;

  // False for another set's member, and for one that was left out when this set was forced,
  // which is told so.
  bool Screen(const MemberId& from, const Message& message) {
    const uint64_t own_set = state.AsSender().set_id;
    const Sender& sender = message.sender;
    const bool other_set = sender.set_id == 0 ? BringsStrayEpoch(from, message)
                                              : own_set != 0 && sender.set_id != own_set;
    contacts.Hear(from, message, other_set);
    if (other_set || from == state.self()) return false;
    // A witness without a set takes no term from this one, so it answers from an earlier epoch.
    const auto* reply = std::get_if<VoteReply>(&message.body);
    if (reply != nullptr && reply->pre_vote && sender.set_id == 0) return true;
    if (EpochOf(sender.term) >= EpochOf(state.term())) return true;
    if (state.index().last().term == 0) return ScreenEarlierEpochWithFreshLog(from, message);
    const bool left_out = state.config().Find(from) == nullptr;
    if (left_out && !std::holds_alternative<LeftOut>(message.body)) state.Send(from, LeftOut{});
    return !left_out;
  }

  // A later epoch stops this member until it is forced or replaced. So one that has a set takes it
  // only from a sender that names that set, or that an operator has named as a fellow survivor.
  bool BringsStrayEpoch(const MemberId& from, const Message& message) const {
    if (EpochOf(message.sender.term) <= EpochOf(state.term())) return false;
    const auto* request = std::get_if<VoteRequest>(&message.body);
    if (request != nullptr && request->forced) return false;
    if (election.forcing() && Contains(election.Voters(), from)) return false;
    return state.AsSender().set_id != 0 || state.installing || HasLiveLeader();
  }

  // A fresh log's epoch counts only in the set from which it was learnt. That set's members are
  // told of the force. For any other set that has a leader or the seeds' word, this member becomes
  // one that has lost its log.
  bool ScreenEarlierEpochWithFreshLog(const MemberId& from, const Message& message) {
    const uint64_t set_id = message.sender.set_id;
    if (set_id == 0) return true;
    if (set_id == state.log.state().epoch_set_id) {
      state.Send(from, LeftOut{});
      state.out.messages.back().message.sender.set_id = set_id;
      return false;
    }
    const bool is_its_set =
        std::holds_alternative<Heartbeat>(message.body) || contacts.SeedsAgreeOn(set_id);
    if (is_its_set && !state.installing && !HasLiveLeader() && !election.forcing() &&
        state.log.vote_durable()) {
      LeaveRole();
      RenewNonce();
      state.log.ForgetTerm();
    }
    return true;
  }

  void LeaveRole() {
    if (const auto last = leader ? leader->LogWithoutAbandonedEntries() : std::nullopt) {
      election.VoteAsIf(*last);
    }
    leader.reset();
    follower.reset();
    leader_heard_at_ = 0;
    reads.FailAll();
    election.Withdraw();
  }

  void EnterTerm(Term term, uint64_t set_id) {
    // A follower keeps its timeout: a candidate that cannot win must not hold back one that can.
    if (role() != Role::kFollower) LeaveRole();
    follower.reset();
    if (EpochOf(term) > EpochOf(state.term())) state.log.SetEpochSet(set_id);
    state.log.SetVote(term, {});
  }

  // From here on it is a new boot, whose disk may be stale.
  void RenewNonce() {
    CHECK(!leader);
    state.nonce = state.random() | 1;
    state.verified = false;
    election.Withdraw();
    if (follower) follower->OnNonceRenewed();
  }

  Follower& Follow(const MemberId& from) {
    if (!follower) {
      follower.emplace(state, health_monitor, from);
      state.vain_asks.erase(from);
      state.asked_to_lead_by.clear();
    }
    leader_heard_at_ = state.now;
    leader_closed_ = false;
    election.OnLeaderHeard(from);
    return *follower;
  }

  void StepAsFollower(const MemberId& from, Message& message) {
    std::visit(Overloaded{
                   [&](Append& append) {
                     // A dead leader's last appends may trail the news, and are no sign of life.
                     if (!follower || !leader_closed_) Follow(from).On(append);
                   },
                   [&](Heartbeat& heartbeat) {
                     Follow(from).On(heartbeat);
                     if (heartbeat.line) election.SetLine(std::move(*heartbeat.line));
                   },
                   [&](SnapshotOrder& order) { Follow(from).On(order); },
                   [&](ReadReply& reply) {
                     reads.OnAnswer(reply.id, reply.position);
                     health_monitor.OnAnswer(reply.id, reply.position);
                   },
                   [&](Outdated& outdated) {
                     if (outdated.nonce == state.nonce) RenewNonce();
                   },
                   [&](TimeoutNow&) {
                     state.asked_to_lead_by = from;
                     election.StandNow();
                     if (election.role() == Role::kCandidate) follower.reset();
                   },
                   [](auto&) {},
               },
               message.body);
  }

  void FlushElection() {
    const bool won = election.Flush();
    if (election.role() == Role::kCandidate) follower.reset();
    if (!won) return;
    std::optional<Config> opening;
    if (election.forcing()) {
      opening =
          ForcedConfig(state.config(), election.Voters(), state.log.last(), state.wall_seconds);
      opening->force_id = state.random();
      if (!opening->founded()) opening->set_id = state.random() | 1;
    } else if (!state.config().founded()) {
      opening = FoundingConfig(state.options.seeds, state.random() | 1,
                               std::max(state.wall_seconds, state.options.least_founding_seconds));
    }
    if (opening) {
      opening->set_version = std::max(opening->set_version, state.options.least_set_version);
      opening->base_id = state.config().base_id;
    }
    election.OnLeaderHeard(state.self());
    leader.emplace(state, reads, health_monitor, opening);
  }

  void FlushReads() {
    if (LeaderId().empty()) return reads.FailAll();
    const std::optional<uint64_t> id = reads.TakeQuestion(!leader);
    if (!id) return;
    if (leader) {
      leader->ConfirmRead(state.self(), *id);
    } else {
      state.Send(follower->leader(), ReadRequest{*id});
    }
  }

  void NoteCommit() {
    if (!state.log.state().knows_commit &&
        state.index().ConfigAt(state.durable_commit()).founded()) {
      state.log.SetKnowsCommit();
    }
    // A term's first write follows its first commit, so each disk that has the write has this too.
    const LogPoint saved = state.log.state().committed, point = state.commit_point();
    if (point.term != saved.term && (point.term > saved.term || !state.index().Has(saved))) {
      state.log.SetCommitted(point);
    }
  }

  uint64_t leader_heard_at_ = 0;  // Zero once the leader is presumed dead.
  bool leader_closed_ = false;    // Its connection, since then.
  std::optional<Summary> summary_;
};

Node::Node(Options options, Recovered recovered) {
  options.seeds = CheckedVoters(std::move(options.seeds));
  machine_ = std::make_unique<Machine>(std::move(options), std::move(recovered));
}

Node::~Node() = default;

void Node::TakeEffects(Effects& effects) {
  machine_->Flush();
  effects.messages.clear();
  effects.write.reset();
  effects.loads.clear();
  effects.apply.clear();
  effects.reads.clear();
  effects.notes.clear();
  effects.snapshot.reset();
  effects.yields_because = {};
  std::swap(effects, machine_->state.out);
}

void Node::Tick(uint64_t wall_seconds) {
  OnClock(wall_seconds);
  machine_->Tick();
}

void Node::OnClock(uint64_t wall_seconds) { machine_->state.wall_seconds = wall_seconds; }

void Node::Step(const MemberId& from, Message message) { machine_->Step(from, message); }

void Node::OnAppendsLost(const MemberId& peer) {
  if (machine_->leader) machine_->leader->OnAppendsLost(peer);
}

void Node::OnPeerClosed(const MemberId& peer) { machine_->OnPeerClosed(peer); }

void Node::OnPeerRefused(const MemberId& peer) { machine_->OnPeerRefused(peer); }

void Node::OnAppendsMoving(const MemberId& peer) {
  if (machine_->leader) machine_->leader->OnAppendsMoving(peer);
}

void Node::OnAppendsMovingToward(const MemberId& peer) {
  if (machine_->leader) machine_->leader->OnAppendsMovingToward(peer);
}

void Node::OnLinks(BrokenLinks broken) {
  if (machine_->leader) machine_->leader->OnLinks(std::move(broken));
}

void Node::OnRoster(const MemberId& from, uint64_t set_id, bool ours) {
  machine_->OnRoster(from, set_id, ours);
}

void Node::OnReadWait(uint64_t ticks) { machine_->state.read_wait_ticks = ticks; }

void Node::OnStoreState(const StoreState& store) { machine_->state.store = store; }

void Node::OnIndexes(Term term, IndexRatings indexes) {
  if (machine_->leader && term == this->term()) machine_->leader->OnIndexes(std::move(indexes));
}

bool Node::OnPersisted(uint64_t write_id) {
  NodeState& state = machine_->state;
  const Position before = state.log.durable();
  state.log.OnPersisted(write_id);
  // A leader's sync usually ends before its followers' replies, and then decides nothing.
  return !machine_->leader || state.commit > before || machine_->leader->CommitCanAdvance();
}

void Node::OnLoaded(uint64_t load_id, std::vector<Entry> entries) {
  if (!machine_->feed.OnLoaded(load_id, entries) && machine_->leader) {
    machine_->leader->OnLoaded(load_id, entries);
  }
}

bool Node::OnApplied(Position position) {
  Machine& machine = *machine_;
  const Position awaited = machine.leader     ? machine.leader->awaited()
                           : machine.follower ? machine.follower->awaited()
                                              : 0;
  const bool eventful = machine.state.applied < std::max(awaited, term_start()) ||
                        machine.feed.has_more() || !readable();
  machine.feed.OnApplied(position);
  return eventful;
}

void Node::Compact(Position position) {
  CHECK(position <= machine_->state.applied);
  machine_->state.log.Compact(position);
}

void Node::OnSnapshotInstalled(LogIndex log, Position applied) {
  NodeState& state = machine_->state;
  CHECK(state.installing && log.TermAt(applied).has_value());
  state.installing = false;
  state.log.Replace(std::move(log));
  state.commit = state.log.last();
  machine_->feed.Restart(applied);
  machine_->health_monitor.OnSnapshotInstalled();
  if (machine_->follower) machine_->follower->Restart();
  machine_->CatchUpWithOwnLog();
}

void Node::OnSnapshotAbandoned() { machine_->state.installing = false; }

bool Node::copy_called_off() const {
  return machine_->state.installing && machine_->state.copy_called_off;
}

std::optional<Position> Node::Propose(Payload payload) {
  if (!accepts_proposals()) return std::nullopt;
  return machine_->leader->Log(EntryKind::kData, std::move(payload));
}

uint64_t Node::RequestRead() { return machine_->reads.Request(); }

bool Node::reads_queued() const {
  return machine_->leader ? machine_->leader->reads_queued() : machine_->reads.queued();
}

void Node::HurryReads() {
  machine_->leader ? machine_->leader->HurryReads() : machine_->reads.Hurry();
}

size_t Node::CountApplied(Position position) {
  return machine_->leader ? machine_->leader->CountApplied(position) : 0;
}

void Node::SendNote(std::string text) {
  NodeState& state = machine_->state;
  if (!state.verified || leader().empty()) return;
  if (machine_->leader) {
    state.out.notes.push_back({state.self(), std::move(text)});
  } else {
    state.Send(leader(), Note{std::move(text)});
  }
}

Position Node::CallRoll() { return machine_->AsLeader().CallRoll(); }

Position Node::ChangeMembership(const MembershipChange& change) {
  return machine_->AsLeader().ChangeMembership(change);
}

void Node::TransferLeadership(const MemberId& target, bool force) {
  machine_->AsLeader().TransferLeadership(target, force);
}

void Node::EndNotice() {
  if (machine_->leader) machine_->leader->EndNotice();
}

void Node::WaivePriority(uint64_t ticks) {
  constexpr uint64_t kSteadyTicks = std::chrono::seconds(kSteadySeconds) / kTickInterval;
  machine_->state.steady_from = machine_->state.now + ticks - std::min(ticks, kSteadyTicks);
}

Error NeedsNoForce(const MemberId& leader) {
  return {Code::kIllegalOperation,
          "the set has a leader, " + leader +
              ", so it needs no force: change its members there, one at a time"};
}

uint64_t Node::Force(std::vector<MemberId> voters) {
  voters = CheckedVoters(std::move(voters));
  const MemberId& self = machine_->state.self();
  if (std::ranges::count(voters, self) == 0) {
    Fail(Code::kInvalidReplicaSetConfig, "a forced set must include this member, {}", self);
  }
  if (!leader().empty()) throw NeedsNoForce(leader());
  return machine_->election.Force(std::move(voters));
}

bool Node::AbandonForce(uint64_t attempt) { return machine_->election.AbandonForce(attempt); }

Role Node::role() const { return machine_->role(); }
Term Node::term() const { return machine_->state.term(); }
const MemberId& Node::leader() const { return machine_->LeaderId(); }
bool Node::accepts_proposals() const {
  return machine_->leader && !machine_->leader->handing_over();
}
bool Node::leaving() const { return machine_->leader && machine_->leader->gave_notice(); }
bool Node::in_notice() const { return machine_->leader && machine_->leader->in_notice(); }
bool Node::serves_as_leader() const { return machine_->leader && machine_->leader->serves(); }
Position Node::term_start() const { return machine_->leader ? machine_->leader->term_start() : 0; }
uint64_t Node::nonce() const { return machine_->state.nonce; }
bool Node::verified() const { return machine_->state.verified; }
bool Node::diverged() const { return machine_->follower && machine_->follower->diverged(); }
bool Node::readable() const { return machine_->readable(); }
Health Node::health() const { return machine_->health(); }
Position Node::commit() const { return machine_->state.commit; }
Position Node::durable_commit() const { return machine_->state.durable_commit(); }
const LogIndex& Node::log() const { return machine_->state.index(); }

Status Node::status() const {
  const NodeState& state = machine_->state;
  Status status{.role = role(),
                .term = term(),
                .leader = leader(),
                .verified = state.verified,
                .installing = state.installing,
                .leaving = leaving(),
                .health = health(),
                .last = log().last(),
                .durable = state.log.durable(),
                .commit = state.commit,
                .applied = state.applied,
                .config = state.config(),
                .config_committed = state.config().founded() && state.config_committed(),
                .committed_set_version = log().ConfigAt(state.commit).set_version,
                .now = state.now};
  if (!status.config.founded()) {
    status.config.members = FoundingConfig(state.options.seeds, 0, 0).members;
  }
  for (const ConfigMember& configured : status.config.members) {
    MemberStatus& member =
        status.members.emplace_back(MemberStatus{configured.id, configured.voting});
    if (member.id == state.self()) {
      member.live = true;
      member.verified = status.verified;
      member.installing = status.installing;
      member.match = status.durable;
      member.applied = status.applied;
      member.profile = state.OwnProfile();
      continue;
    }
    machine_->contacts.Describe(member);
    if (machine_->leader) machine_->leader->Describe(member);
  }
  if (status.leader.empty()) {
    const Election& election = machine_->election;
    if (election.forcing()) status.forced_voters = election.Voters();
    if (state.log_predates_force() && status.last.term != 0 && !election.forcing()) {
      status.wait = {Wait::Reason::kForced};
    } else {
      status.wait = election.HasVote() ? machine_->contacts.Explain(election)
                                       : Wait{Wait::Reason::kNotAMember};
    }
  }
  return status;
}

}  // namespace underway::raft
