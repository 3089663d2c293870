#include "replica/replica.h"

#include <future>

#include "base/check.h"
#include "raft/node_state.h"
#include "replica/driver.h"
#include "replica/lossy_force.h"

namespace underway::replica {
namespace {

constexpr int64_t kUnappliedLimitBytes = 64 << 20;

void ConfirmWithLeader(Replica& replica) {
  const auto outcome = std::make_shared<std::promise<std::optional<Error>>>();
  std::future<std::optional<Error>> ended = outcome->get_future();
  replica.LeaderRead([outcome](const std::optional<Error>& error) { outcome->set_value(error); });
  if (const std::optional<Error> error = ended.get()) throw Error(*error);
}

}  // namespace

Replica::Replica(Options options, StateMachine& machine) {
  CHECK(options.halt != nullptr);
  options.directory = std::filesystem::canonical(options.directory);
  driver_ = std::make_unique<Driver>(std::move(options), machine);
  driver_->tracker_.ReportLastUnboundedCopy(machine.LastUnboundedCopy());
  driver_->tracker_.NoteStoreHistory(driver_->recovery_.store_history);
}

Replica::~Replica() = default;

void Replica::OnNote(std::function<void(const MemberId&, std::string_view)> handler) {
  const std::lock_guard lock(driver_->on_note_mutex_);
  driver_->on_note_.push_back(std::move(handler));
}

void Replica::OnQuestion(Answerer answerer) {
  driver_->questions_.SetAnswerer(std::move(answerer));
}

void Replica::OnRunRequest(Answerer answerer) {
  driver_->run_requests_.SetAnswerer(std::move(answerer));
}

const Options& Replica::options() const { return driver_->options_; }

void Replica::Start() { driver_->Start(); }

void Replica::Stop() {
  driver_->Stop();
  log::Mark(RunningMarkPath(driver_->options_)).Remove();
}

void Replica::ReportUnhealthy(bool unhealthy) { driver_->tracker_.ReportUnhealthy(unhealthy); }

void Replica::ReportSwamped(bool swamped) { driver_->tracker_.ReportSwamped(swamped); }

void Replica::ReportIndexes(Term term, IndexRatings indexes) {
  driver_->node_.Use([&](raft::Node& node) { node.OnIndexes(term, std::move(indexes)); });
}

Term Replica::WritableTerm() const { return driver_->writable_term_; }

std::optional<Position> Replica::Propose(Term term, std::string payload) {
  CHECK(!payload.empty() && payload.size() <= kMaxPayloadBytes);
  Driver& driver = *driver_;
  const int64_t bytes = payload.size();
  raft::Payload shared(std::move(payload));
  std::optional<Position> position;
  driver.node_.Tell([&](raft::Node& node) {
    if (node.term() != term || driver.stopping_) return;
    position = node.Propose(std::move(shared));
    if (position) driver.unapplied_bytes_ += bytes;
  });
  return position;
}

void Replica::CountJoinedWrites(int64_t change) { driver_->joined_writes_ += change; }

bool Replica::Congested() const {
  return driver_->unapplied_bytes_ > kUnappliedLimitBytes || driver_->majority_lags_;
}

std::optional<Error> Replica::RefusalToGrow() const {
  if (!driver_->tracker_.set_is_full()) return std::nullopt;
  return NearlyFull("it takes no inserts or updates: delete or drop data, or add space");
}

MajorityRoom& Replica::majority_room() { return driver_->tracker_.majority_room(); }

int Replica::set_version() const { return std::max<int>(driver_->set_version_, kLeastSetVersion); }

void Replica::AwaitCommitted(Term term, Position position, Done done) {
  driver_->waits_.AwaitCommitted(term, position, std::move(done));
}

void Replica::AwaitAppliedBy(size_t members, Position position, Deadline deadline, Done done) {
  driver_->write_concerns_.Add(AppliedGoal(members, position, deadline), std::move(done));
  driver_->transport_.Wake();
}

bool Replica::CanRead() const { return driver_->can_read_; }

Position Replica::applied() const { return driver_->waits_.applied(); }

void Replica::LeaderRead(Done done) {
  driver_->reads_.Add(std::move(done));
  driver_->transport_.Wake();
}

void Replica::AwaitApplied(Position position, Deadline deadline, Done done) {
  driver_->waits_.AwaitApplied(position, deadline, std::move(done));
}

void Replica::AwaitHanded(Position position, Deadline deadline, Done done) {
  driver_->handed_.AwaitApplied(position, deadline, std::move(done));
}

std::shared_ptr<const log::Log> Replica::log() const { return driver_->writer_.log(); }

std::vector<raft::Entry> Replica::ReadHistory(Position first, size_t max_bytes) {
  return driver_->history_reader_.Read(first, max_bytes);
}

void Replica::AskTime(TimeDone done) {
  if (driver_->times_.Add(std::move(done))) driver_->transport_.Wake();
}

const MajorityClock& Replica::clock() const { return driver_->tracker_.clock(); }

Stamp Replica::LastStamp() const {
  const Stamp last = driver_->resources_.machine.stamps().last();
  return {last.wall_ms, std::max<uint64_t>(last.time_base, driver_->time_base_)};
}

uint64_t Replica::ClusterTime(Position position) const {
  return std::max(driver_->time_base_ + position.number(),
                  driver_->resources_.machine.stamps().ClusterTime(position));
}

Position Replica::PositionAt(uint64_t cluster_time) const {
  const uint64_t base = driver_->time_base_;
  if (cluster_time <= base) return 0;
  return std::min(Position(cluster_time - base),
                  driver_->resources_.machine.stamps().PositionAt(cluster_time));
}

std::optional<std::string> Replica::Ask(std::string_view question) {
  return driver_->questions_.Ask(question);
}

std::optional<std::string> Replica::AskForRuns(const MemberId& member, std::string request,
                                               const std::function<bool()>& cancelled) {
  return driver_->run_requests_.AskInTurn(member, std::move(request), cancelled);
}

void Replica::SendToLeader(std::string note) {
  driver_->node_.Tell([&](raft::Node& node) { node.SendNote(std::move(note)); });
}

Status Replica::status() const {
  Status status = driver_->tracker_.status();
  if (const uint64_t former = driver_->lineage_.former_set_id();
      former != 0 && raft::EpochOf(status.term) > 0) {
    status.former_set_id = fmt::format("{:016x}", former);
  }
  status.applied = applied();
  status.committed = std::max(status.committed, status.applied);
  for (MemberStatus& member : status.members) {
    if (member.id != status.self) continue;
    member.applied = status.applied;
  }
  return status;
}

void Replica::OnStatusChange(std::function<void()> listener) {
  driver_->tracker_.Listen(std::move(listener));
}

void Replica::StepDown(std::optional<MemberId> target, Done done, StepDownMode mode) {
  driver_->goals_.Add(StepDownGoal(std::move(target).value_or(""), mode), std::move(done));
  driver_->transport_.Wake();
}

void Replica::WaivePriority(std::chrono::seconds time) {
  driver_->node_.Use([&](raft::Node& node) { node.WaivePriority(time / raft::kTickInterval); });
}

HandoverNotice& Replica::handover_notice() { return driver_->notice_; }

void Replica::ChangeMembership(std::vector<raft::ConfigMember> members, Done done,
                               uint64_t version) {
  driver_->goals_.Add(MembershipGoal(std::move(members), version, driver_->wanted_members_,
                                     [this] { return driver_->tracker_.status(); }),
                      std::move(done));
}

void Replica::Force(std::vector<MemberId> members, Done done) {
  const Status now = status();
  if (const std::optional<Error> refusal = RefuseLossyForce(now, members)) {
    // Under a leader, a store that differs is only waiting for its copy.
    return done(now.leader.empty() ? *refusal : raft::NeedsNoForce(now.leader));
  }
  driver_->goals_.Add(ForceGoal(std::move(members), [this] { return driver_->tracker_.status(); }),
                      std::move(done));
}

Replica::Checkpoint Replica::OpenCheckpoint() {
  const bool led = !status().leader.empty();
  if (led ? !CanRead() : log()->index().last().position == 0) {
    Fail(Code::kNotPrimaryOrSecondary, "this member is catching up");
  }
  // The leader may have appeared since the caller looked for one.
  if (led) ConfirmWithLeader(*this);
  return {driver_->checkpoints_.Open({}, /*with_log_tail=*/!led).manifest, led};
}

std::string Replica::ReadCheckpoint(uint64_t id, size_t file, uint64_t offset) {
  return driver_->checkpoints_.ReadFile(id, file, offset);
}

void Replica::RecheckCheckpoint(uint64_t id, size_t file) {
  driver_->checkpoints_.Recheck(id, file);
}

void Replica::CloseCheckpoint(uint64_t id) { driver_->checkpoints_.Close(id); }

void Replica::AdoptPeer(int fd) { driver_->transport_.Adopt(fd); }

}  // namespace underway::replica
