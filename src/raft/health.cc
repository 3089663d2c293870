#include "raft/health.h"

#include <algorithm>

namespace underway::raft {
namespace {

// A member that lags must do this many times better than the limit, so that it does not flap.
constexpr uint64_t kRecoveryFactor = 4;
// The time that a majority took may be an outage, which says nothing of its speed.
constexpr uint64_t kMaxAllowanceInLimits = 10;

}  // namespace

void HealthMonitor::Hear(const SetProgress& set) {
  NoteTerm();
  set_ = set;
  heard_at_ = node_.now;
  if (!target_) target_ = {set.last, node_.now};
}

// A term begins only if a quorum wanted an election, so the silence is not this member's fault.
void HealthMonitor::NoteTerm() {
  if (std::exchange(term_, node_.term()) == node_.term()) return;
  heard_at_ = node_.now;
  // A committed entry that it holds is due under any leader, so the time that it takes still
  // counts.
  const bool due =
      target_ && target_->majority_reached_at != 0 && target_->position <= node_.commit;
  if (!due) target_.reset();
  told_of_lack_ = false;
}

std::optional<uint64_t> HealthMonitor::TakeQuestion() {
  const bool answered = confirmed_ && (may_lack_ || !told_of_lack_);
  if (answered || node_.now < ask_at_) return std::nullopt;
  ask_at_ = node_.now + kRetryTicks;
  return question_;
}

void HealthMonitor::OnAnswer(uint64_t id, Position position) {
  if (id != question_) return;
  confirmed_ = confirmed_.value_or(position);
  may_lack_ |= told_of_lack_;
}

void HealthMonitor::OnConfirmed(Position position) {
  confirmed_ = confirmed_.value_or(position);
  may_lack_ = true;
}

Position HealthMonitor::ReportIndexes() {
  const bool asks = !caught_up_ && node_.store.lacks_unique_index;
  if (std::exchange(told_of_lack_, asks) != asks) {
    may_lack_ = false;
    ++question_;
    ask_at_ = 0;
  }
  if (asks) return kAsksForIndexes;
  const Position equipped_at = std::min(node_.store.equipped_at, node_.applied);
  return equipped_at == kAsksForIndexes ? Position() : equipped_at;
}

bool HealthMonitor::IndexesSettled() const {
  return may_lack_ || node_.store.equipped_at >= *confirmed_;
}

void HealthMonitor::OnSnapshotInstalled() {
  confirmed_.reset();
  ++question_;
  ask_at_ = 0;
  caught_up_ = told_of_lack_ = may_lack_ = false;
  target_.reset();
}

void HealthMonitor::Update() {
  NoteTerm();
  const Position progress = node_.durable_applied();
  // Time spent waiting for a commit is not this member's.
  const bool was_idle = std::exchange(idle_, progress >= node_.commit);
  if (std::exchange(progress_, progress) != progress || was_idle) moved_at_ = node_.now;
  if (CutOff()) {
    lagging_ = true;
    target_.reset();
  }
  if (!target_) return;
  if (target_->majority_reached_at == 0 && set_.majority_applied >= target_->position) {
    target_->majority_reached_at = node_.now;
  }
  const uint64_t limit = node_.limits().lag_ticks;
  const bool reached = progress >= target_->position;
  // A leader knows of every earlier commit only once it has committed an entry of its own.
  const bool has_all = set_.commit.term == node_.term() && progress >= set_.commit.position;
  if (has_all || (reached && !Late(limit / kRecoveryFactor))) {
    lagging_ = false;
    caught_up_ = caught_up_ || (confirmed_ && progress >= *confirmed_ && IndexesSettled());
  } else if (Late(limit)) {
    lagging_ = true;
  }
  if (reached) target_ = {set_.last, node_.now};
}

bool HealthMonitor::CutOff() const { return node_.now - heard_at_ > node_.limits().lag_ticks; }

// On equal disks one member may need twice as long as another: an entry that just misses one sync
// waits for two.
bool HealthMonitor::Late(uint64_t ticks) const {
  if (!target_ || target_->majority_reached_at == 0) return false;
  const uint64_t majority_took = target_->majority_reached_at - target_->set_at;
  const uint64_t allowance =
      std::min(2 * majority_took, kMaxAllowanceInLimits * node_.limits().lag_ticks);
  return node_.now >= std::max(target_->set_at + ticks, target_->majority_reached_at + allowance);
}

bool HealthMonitor::Stuck(uint64_t ticks) const {
  return node_.durable_applied() == progress_ && node_.now - moved_at_ >= ticks && Late(ticks);
}

Health HealthMonitor::health() const {
  if (CutOff()) return Health::kCutOff;
  if (!caught_up_) return Health::kCatchingUp;
  return lagging_ ? Health::kLagging : Health::kHealthy;
}

}  // namespace underway::raft
