#include "replica/status_tracker.h"

#include <algorithm>

#include "base/coding.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "replica/space.h"

namespace underway::replica {
namespace {

constexpr uint64_t kShortBit = 1, kStandstillBit = 2;  // In gossip.
constexpr size_t kMostHeard = 4 * raft::kMaxMembers;   // Past this, outsiders are forgotten.
constexpr std::chrono::seconds kGossipTimeout{2};
constexpr std::chrono::seconds kDeafnessDelay{1};
constexpr std::chrono::seconds kNoteDelay{1};

metrics::Gauge term_gauge("underway_term", "The current term of consensus.");
metrics::Gauge state_gauge("underway_member_state",
                           "1 primary, 2 secondary, 3 recovering, 4 copying, 5 removed.");
metrics::Gauge committed_gauge("underway_committed_position", "The last entry known committed.");
metrics::Gauge applied_gauge("underway_applied_position", "The last entry applied.");

auto Landmarks(const Status& status) {
  return std::tie(status.state, status.term, status.leader, status.config_version, status.set_id,
                  status.founded_at, status.leaving);
}

// Later releases may add fields at the end. It throws for a member that is too old.
MemberStatus ReadGossip(Reader& reader, int64_t& wall_ms) {
  MemberStatus member{.state = reader.Fixed<State>(),
                      .durable = Position(reader.Varint()),
                      .applied = Position(reader.Varint()),
                      .heard = true,
                      .newest_format = static_cast<int>(reader.Varint()),
                      .set_version = static_cast<int>(reader.Varint())};
  if (member.set_version < kLeastSetVersion) throw TooOld("it");
  member.spooled = Position(reader.Varint());
  for (uint64_t left = reader.Varint(); left > 0; --left)
    member.unheard.emplace_back(reader.Bytes());
  member.log_is_fresh = reader.Varint() != 0;
  const uint64_t space = reader.Varint();
  member.short_of_space = (space & kShortBit) != 0;
  member.needs_standstill = (space & kStandstillBit) != 0;
  wall_ms = reader.Fixed<int64_t>();
  member.clock_ahead_ms = wall_ms - WallMillis();
  member.last_unbounded_copy = reader.Varint();
  reader.Varint();  // Unused.
  member.last_term = Term(reader.Varint());
  member.data_set_id = reader.Fixed<uint64_t>();
  member.failed_copies = reader.Varint();
  reader.Varint();  // Unused.
  member.release = reader.Bytes();
  member.store_history_id = reader.Fixed<uint64_t>();
  return member;
}

// The gossip goes on with how far ahead each member's clock looked to its sender. In the sum of two
// members' views of each other, their offset cancels and the delays remain.
int64_t ReadRoundTrip(Reader& reader, const MemberId& self, const MemberStatus& sender) {
  int64_t millis = 0;
  for (uint64_t left = reader.Varint(); left > 0; --left) {
    const bool own = reader.Bytes() == self;
    const auto ahead_ms = reader.Fixed<int64_t>();
    if (own) millis = -(ahead_ms + sender.clock_ahead_ms);
  }
  return millis;
}

}  // namespace

std::string_view StateName(State state) {
  switch (state) {
    case State::kPrimary:
      return "PRIMARY";
    case State::kSecondary:
      return "SECONDARY";
    case State::kRecovering:
      return "RECOVERING";
    case State::kCopying:
      return "STARTUP2";
    case State::kRemoved:
      return "REMOVED";
    default:
      return "(not reachable/healthy)";
  }
}

StatusTracker::StatusTracker(const Options& options, const Transport& transport)
    : options_(options), transport_(transport) {}

Status StatusTracker::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void StatusTracker::Listen(std::function<void()> listener) {
  const std::lock_guard lock(mutex_);
  listeners_.push_back(std::move(listener));
}

void StatusTracker::ReportRoom(const Room& room, uint64_t counted, Position last) {
  const std::lock_guard lock(mutex_);
  room_ = room;
  majority_room_.Update(status_.members, options_.self, room, counted, last);
}

void StatusTracker::PutGossip(std::string& out) const {
  PutFixed(out, own_.set_id);
  PutFixed(out, own_.member.state);
  PutVarint(out, own_.member.durable.number());
  PutVarint(out, own_.member.applied.number());
  PutVarint(out, own_.member.newest_format);
  PutVarint(out, options_.set_version);
  PutVarint(out, own_.member.spooled.number());
  PutVarint(out, std::ranges::count(status_.members, false, &MemberStatus::reachable));
  for (const MemberStatus& member : status_.members) {
    if (!member.reachable) PutBytes(out, member.id);
  }
  PutVarint(out, own_.member.log_is_fresh);
  PutVarint(out,
            own_.member.short_of_space * kShortBit | own_.member.needs_standstill * kStandstillBit);
  PutFixed(out, WallMillis());
  PutVarint(out, own_.member.last_unbounded_copy);
  PutVarint(out, 0);  // Unused, but release 0.6.1 expects it.
  PutVarint(out, own_.member.last_term.number());
  PutFixed(out, own_.member.data_set_id);
  PutVarint(out, own_.member.failed_copies);
  PutVarint(out, 0);  // Likewise.
  PutBytes(out, own_.member.release);
  PutFixed(out, own_.member.store_history_id);
  PutVarint(out, heard_.size());
  for (const auto& [id, heard] : heard_) {
    PutBytes(out, id);
    PutFixed(out, heard.member.clock_ahead_ms);
  }
  const std::lock_guard lock(mutex_);
  for (const uint64_t bytes : {room_.writes, room_.deletes, room_.copies}) PutVarint(out, bytes);
  PutVarint(out, room_.applied.number());
}

void StatusTracker::OnGossip(const MemberId& from, std::string_view gossip) {
  const auto listed = [&](const MemberId& id) {
    return std::ranges::count(status_.members, id, &MemberStatus::id) != 0;
  };
  if (heard_.size() > kMostHeard) {
    std::erase_if(heard_, [&](const auto& each) { return !listed(each.first); });
  }
  Reader reader(gossip);
  Heard& heard = heard_[from];
  const Heard before =
      std::exchange(heard, {.set_id = reader.Fixed<uint64_t>(), .when = Clock::now()});
  MemberStatus& member = heard.member;
  int64_t wall_ms = 0, round_trip_ms = 0;
  try {
    member = ReadGossip(reader, wall_ms);
    round_trip_ms = ReadRoundTrip(reader, options_.self, member);
    member.room = {reader.Varint(), reader.Varint(), reader.Varint(), Position(reader.Varint())};
  } catch (const Error&) {
    heard.too_old = true;
    return;
  }
  member.id = from;
  if (listed(from) || raft::Contains(forced_voters_, from))
    clock_.Hear(from, wall_ms, LocalTime::Now(), round_trip_ms);
  if (raft::Contains(member.unheard, options_.self)) {
    heard.deaf_since = before.deaf_since.value_or(heard.when);
  }
  if (member.spooled > member.durable) return;
  // A member takes a moment to begin a copy, or to find it again after a restart. Meanwhile it
  // needs the log from about here, or from where it last said.
  const bool begins = member.state == State::kCopying && before.member.spooled <= member.durable;
  member.spooled = begins ? own_.member.applied : before.member.spooled;
}

const StatusTracker::Heard* StatusTracker::HeardLately(const MemberId& member) const {
  const auto found = heard_.find(member);
  const bool lately = found != heard_.end() && own_.when - found->second.when < kGossipTimeout;
  return lately ? &found->second : nullptr;
}

const MemberStatus* StatusTracker::LastGossip(const MemberId& member) const {
  const Heard* heard = HeardLately(member);
  return heard != nullptr && !heard->too_old ? &heard->member : nullptr;
}

bool StatusTracker::IsTooOld(const MemberId& member) const {
  const Heard* heard = HeardLately(member);
  return heard != nullptr && heard->too_old;
}

MemberStatus StatusTracker::Describe(const raft::ConfigMember& member) const {
  const auto found = heard_.find(member.id);
  const Heard& heard = member.id == options_.self ? own_
                       : found == heard_.end()    ? Heard{}
                                                  : found->second;
  MemberStatus status = heard.member;
  status.id = member.id;
  status.voter = member.voting == raft::VotingRole::kVoter;
  status.learner = member.voting == raft::VotingRole::kLearner;
  status.placement = member.placement;
  const bool lately = own_.when - heard.when < kGossipTimeout;
  // A set with another key sends no gossip.
  status.stranger = IsOtherSet(heard.set_id) || (!lately && transport_.HasOtherKey(member.id));
  status.reachable = !status.stranger && !heard.too_old && lately;
  if (!status.reachable) status.state = State::kUnknown;
  return status;
}

// It must keep saying so, since a member that wakes from a pause has heard nobody.
bool StatusTracker::IsDeafToUs(const MemberId& member) const {
  const auto found = heard_.find(member);
  return found != heard_.end() && found->second.deaf_since &&
         found->second.when - *found->second.deaf_since >= kDeafnessDelay;
}

std::string StatusTracker::Explain(const raft::Status& node, State state) const {
  std::string note = raft::Describe(node.wait);
  if (node.wait.reason == raft::Wait::Reason::kNotAMember) {
    std::vector<MemberId> strangers = node.config.Voters();
    std::erase_if(strangers, [&](const MemberId& voter) {
      const Heard* heard = HeardLately(voter);
      return heard == nullptr || !IsOtherSet(heard->set_id);
    });
    if (!strangers.empty()) {
      note += "; " + raft::Describe({raft::Wait::Reason::kOtherSet, std::move(strangers)});
    }
  }
  for (const raft::ConfigMember& member : node.config.members) {
    if (IsTooOld(member.id)) return TooOld(member.id).what();
  }
  for (const MemberId& member : node.wait.members) {
    const std::string problem = transport_.Problem(member);
    if (!problem.empty()) note += fmt::format("; cannot talk to {}: {}", member, problem);
  }
  if (!note.empty()) return note;
  if (state == State::kCopying) {
    return "copying the store of another member" +
           (copy_failure_.empty() ? "" : "; the last try failed: " + copy_failure_);
  }
  if (state == State::kRemoved) return "this member is not in the set's configuration";
  if (!node.verified) return "catching up before it votes or answers";
  const bool replaying = state == State::kRecovering && node.health == raft::Health::kHealthy;
  return std::string(replaying ? "replaying the log" : raft::Describe(node.health));
}

std::optional<CatchUpProgress> StatusTracker::CountDown(const Status& status) {
  using Phase = CatchUpProgress::Phase;
  if (status.state == State::kCopying && copy_bytes_ > 0) {
    return countdown_.Update(Phase::kCopying, copy_bytes_left_, copy_bytes_, own_.when);
  }
  const auto self = std::ranges::find(status.members, status.self, &MemberStatus::id);
  const bool joins = self != status.members.end() && !self->voter && !self->learner;
  const MemberStatus* leader = LastGossip(status.leader);
  if ((status.state == State::kRecovering || (joins && status.state == State::kSecondary)) &&
      leader != nullptr && leader->applied > status.applied) {
    return countdown_.Update(Phase::kApplying, leader->applied - status.applied, 0, own_.when);
  }
  countdown_.Reset();
  return std::nullopt;
}

// A note is logged only once it has lasted: every election passes through several.
void StatusTracker::Log(const Status& next, bool changed) {
  if (changed) {
    LogInfo("{} in term {} of configuration {}, applied {}, leader {}", StateName(next.state),
            next.term.number(), next.config_version, next.applied,
            next.leader.empty() ? "unknown" : next.leader);
  }
  if (next.note != status_.note) note_due_ = own_.when + kNoteDelay;
  if (next.note.empty() || own_.when < note_due_) return;
  note_due_ = kNoDeadline;
  LogWarning("{}", next.note);
}

void StatusTracker::Update(const raft::Status& node, State state, Position spooled,
                           std::string_view trouble) {
  if (unhealthy_ && state == State::kSecondary) {
    state = State::kRecovering;
    trouble = "its store is damaged";
  } else if (state == State::kSecondary && IsDeafToUs(node.leader)) {
    state = State::kRecovering;
    trouble = "the leader does not hear it";
  } else if (swamped_ && state == State::kSecondary) {
    state = State::kRecovering;
    trouble = "it lacks an index, and cannot keep up with its reads";
  }
  own_ = {
      .member = {.state = state,
                 .durable = node.durable,
                 .applied = node.applied,
                 .spooled = spooled,
                 .heard = true,
                 .log_is_fresh = node.last.term == 0,
                 .short_of_space = short_of_space_,
                 .needs_standstill = needs_standstill_,
                 .newest_format = options_.newest_format,
                 .last_unbounded_copy = last_unbounded_copy_,
                 .last_term = node.last.term != 0 ? node.last.term : store_history_.term,
                 .data_set_id = node.last.term != 0 ? node.config.set_id : store_history_.set_id,
                 .failed_copies = failed_copies_,
                 .release = UNDERWAY_VERSION,
                 .store_history_id = store_history_.id,
                 .set_version = options_.set_version},
      .set_id = node.config.set_id,
      .when = Clock::now()};
  Status next{.set_name = options_.set_name,
              .set_id = node.config.founded() ? fmt::format("{:016x}", node.config.set_id) : "",
              .force_id = node.config.force_id,
              .self = options_.self,
              .state = state,
              .healthy = (state == State::kPrimary || state == State::kSecondary) &&
                         node.health != raft::Health::kStalled,
              .leaving = node.leaving,
              .term = node.term,
              .leader = node.leader,
              .config_version = node.config.version,
              .founded_at = node.committed_set_version >= kSetVersion6
                                ? node.config.time_base >> kSecondsShift
                                : 0,
              .committed = node.commit,
              .applied = node.applied,
              .waiting_for = node.wait.members,
              .earlier_set_on = earlier_set_on_,
              .note = trouble.empty() ? Explain(node, state) : std::string(trouble)};
  for (const raft::ConfigMember& member : node.config.members) {
    next.members.push_back(Describe(member));
  }
  next.catch_up = CountDown(next);
  forced_voters_ = node.forced_voters;
  std::vector<MemberId> other_voters =
      forced_voters_.empty() ? node.config.Voters() : forced_voters_;
  std::erase(other_voters, options_.self);
  clock_.SetVoters(std::move(other_voters));
  set_is_full_ = SetIsFull(next.members);
  if (next.note.empty() && !earlier_set_on_.empty()) {
    next.note = fmt::format(
        "two sets: this one was founded anew, and the earlier set's data is still on {}. To go "
        "back "
        "to it, back this set up, empty its members and force the set there. Otherwise stop or "
        "empty those members",
        fmt::join(earlier_set_on_, ", "));
  }
  if (next.note.empty() && needs_standstill_) {
    next.note =
        "its disk is nearly full, so the set takes no inserts or updates while it is copied";
  }
  if (next.note.empty() && short_of_space_) next.note = "its disk is nearly full";
  term_gauge.Set(next.term.number());
  state_gauge.Set(static_cast<int>(state));
  committed_gauge.Set(next.committed.number());
  applied_gauge.Set(next.applied.number());

  const bool changed = Landmarks(next) != Landmarks(status_);
  Log(next, changed);
  std::vector<std::function<void()>> listeners;
  {
    const std::lock_guard lock(mutex_);
    status_ = std::move(next);
    if (changed) listeners = listeners_;
  }
  for (const auto& listener : listeners) listener();
}

}  // namespace underway::replica
