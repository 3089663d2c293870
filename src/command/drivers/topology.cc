#include "command/drivers/topology.h"

#include <algorithm>

#include "base/coding.h"
#include "command/handlers/member_documents.h"

namespace underway::command {
namespace {

// Long enough for the writes that a driver had sent by then to fail.
constexpr std::chrono::seconds kDeposedFor{2};
constexpr size_t kTicksKept = 24 * 3600;

std::string RoleBytes(const Topology::View& view) {
  bson::Builder role;
  view.AddRole(role, "isWritablePrimary");
  return role.FinishBytes();
}

// Drivers trust the primary with the greatest one that they have seen at these addresses. A
// restored set begins its terms again, so the time of its founding comes first. It counts up from
// kLeast, which releases before 0.5 put there.
bson::OwnedValue ElectionId(const replica::Status& status) {
  constexpr uint64_t kLeast = 0x7fffffff;
  constexpr uint64_t kOriginSeconds = 1'600'000'000;
  const uint64_t age =
      std::clamp(status.founded_at, kOriginSeconds, kOriginSeconds + kLeast) - kOriginSeconds;
  std::string id;
  PutBigEndian32(id, static_cast<uint32_t>(kLeast + age));
  PutBigEndian64(id, status.term.number());
  return {bson::Type::kObjectId, std::move(id)};
}

// Drivers read `hosts` and `passives`. The other lists are for an operator's commands, which must
// miss no member.
void AddMemberLists(bson::Builder& reply, const replica::Status& status) {
  std::map<std::string_view, std::vector<std::string_view>> lists{{"hosts", {}}};
  for (const replica::MemberStatus& member : status.members) {
    // A joiner that has not answered as one of this set may lead another, and drivers would follow.
    if (!member.voter && !member.learner && !member.reachable) continue;
    if (member.learner) lists["nonVoting"].push_back(member.id);
    const bool shown = !member.placement.hidden && (member.voter || member.heard);
    lists[member.stranger                  ? "displaced"
          : !shown                         ? "unlisted"
          : member.placement.priority == 0 ? "passives"
                                           : "hosts"]
        .push_back(member.id);
  }
  for (const auto& [name, members] : lists) {
    reply.OpenArray(name);
    for (const std::string_view member : members) reply.Push(member);
    reply.Close();
  }
}

}  // namespace

bool Topology::View::hidden() const {
  const auto self = std::ranges::find(status.members, status.self, &replica::MemberStatus::id);
  return self != status.members.end() && self->placement.hidden;
}

void Topology::View::AddVersion(bson::Builder& reply) const {
  reply.Open("topologyVersion")
      .Add("processId", process_id.value())
      .Add("counter", counter)
      .Close();
}

void Topology::View::AddRole(bson::Builder& reply, std::string_view primary_field) const {
  reply.Add(primary_field, primary).Add("secondary", secondary);
  if (status.state == replica::State::kRemoved || status.members.empty()) {
    reply.Add("isreplicaset", true).Add("info", "this member is not in a set's configuration");
    return;
  }
  reply.Add("setName", status.set_name);
  if (!status.set_id.empty()) reply.Add("setHash", SetHash(status));
  if (!status.former_set_id.empty()) reply.Add("formerSetHash", FormerSetHash(status));
  if (status.force_id != 0) reply.Add("forceId", static_cast<int64_t>(status.force_id));
  reply.Add("setVersion", static_cast<int32_t>(status.config_version));
  AddMemberLists(reply, status);
  for (const replica::MemberStatus& member : status.members) {
    if (member.id != status.self) continue;
    if (member.placement.priority == 0) reply.Add("passive", true);
    if (member.placement.hidden) reply.Add("hidden", true);
    if (!member.placement.tags.empty()) AddTags(reply, member.placement);
  }
  reply.Add("me", status.self);
  if (primary) {
    reply.Add("primary", status.self).Add("electionId", ElectionId(status).value());
  } else if (!status.leader.empty() && status.leader != status.self) {
    reply.Add("primary", status.leader);
  }
}

Topology::Topology(replica::Replica& replica)
    : replica_(replica),
      view_(std::make_shared<View>(bson::OwnedValue::NewObjectId())),
      signature_(&signatures_.emplace_back(view_->status)) {}

std::shared_ptr<const Topology::View> Topology::Current() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

std::shared_ptr<const Topology::View> Topology::Refresh() {
  std::unique_lock lock(mutex_);
  View fresh{view_->process_id, view_->counter + 1, replica_.status()};
  if (!withdrawn_) {
    fresh.primary = !fresh.status.leaving && fresh.status.term != 0 &&
                    replica_.WritableTerm() == fresh.status.term;
    fresh.secondary = !fresh.primary && fresh.status.healthy;
  }
  const bool takes_writes = fresh.primary || (!withdrawn_ && replica_.WritableTerm() != 0);
  if (std::exchange(takes_writes_, takes_writes) && !takes_writes) {
    deposed_at_ = Clock::now();
    deposed_until_ = deposed_at_ + kDeposedFor;
  }
  if (RoleBytes(fresh) == RoleBytes(*view_)) return view_;
  if (SetSignature signature(fresh.status);
      signature.document().bytes() != signatures_.back().document().bytes()) {
    signature_ = &signatures_.emplace_back(std::move(signature));
  }
  auto view = view_ = std::make_shared<const View>(std::move(fresh));
  const auto waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (const auto& [connection, done] : waiters) done(std::nullopt);
  return view;
}

bool Topology::JustDeposed(Clock::time_point informed) {
  Refresh();
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (informed < deposed_at_) deposed_until_ = now + kDeposedFor;
  return now < deposed_until_;
}

void Topology::Withdraw() {
  withdrawn_ = true;
  Refresh();
}

void Topology::AwaitChange(int64_t connection, int64_t counter, Done done) {
  std::unique_lock lock(mutex_);
  if (view_->counter <= counter) {
    waiters_[connection] = std::move(done);
    return;
  }
  lock.unlock();
  done(std::nullopt);
}

void Topology::Forget(int64_t connection) {
  const std::lock_guard lock(mutex_);
  waiters_.erase(connection);
}

void Topology::Tick() {
  Refresh();
  const replica::Status status = replica_.status();
  if (status.leader.empty()) return;
  // A follower's own commit position goes no further than its log, however far behind that is.
  Position committed = status.committed;
  const std::lock_guard lock(mutex_);
  for (const replica::MemberStatus& member : status.members) {
    if (member.id != status.leader) continue;
    committed = std::max(committed, member.applied);
    leader_ahead_ms_ = member.clock_ahead_ms;
  }
  committed_at_ms_[committed] = WallMillis();
  if (committed_at_ms_.size() > kTicksKept) committed_at_ms_.erase(committed_at_ms_.begin());
}

int64_t Topology::CurrentAsOf(Position applied) const {
  const std::lock_guard lock(mutex_);
  const auto after = committed_at_ms_.upper_bound(applied);
  return after == committed_at_ms_.begin() ? 0 : std::prev(after)->second + leader_ahead_ms_;
}

}  // namespace underway::command
