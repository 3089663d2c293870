#include "member/repair.h"

#include <future>

#include "base/coding.h"
#include "base/logging.h"
#include "base/pool.h"
#include "member/faults.h"
#include "raft/quorum.h"

namespace underway::member {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 100ms;
constexpr auto kNoticeTime = 700ms;  // For the others to hear of a change of state.
constexpr auto kHaltPatience = 10s;

bool IsAlone(const replica::Status& status) {
  return status.members.size() == 1 && status.members.front().id == status.self;
}

}  // namespace

bool HandOver(replica::Replica& replica) {
  const replica::Status status = replica.status();
  if (status.leader != status.self) return false;
  const auto ended = std::make_shared<std::promise<bool>>();
  std::future<bool> replaced = ended->get_future();
  replica.StepDown(std::nullopt,
                   [ended](const std::optional<Error>& error) { ended->set_value(!error); });
  return replaced.get();
}

bool CanSpareSelf(const replica::Status& status) {
  size_t voters = 0;
  size_t others = 0;
  size_t healthy = 0;
  for (const replica::MemberStatus& member : status.members) {
    if (!member.voter) continue;
    ++voters;
    if (member.id == status.self) continue;
    ++others;
    healthy +=
        member.state == replica::State::kPrimary || member.state == replica::State::kSecondary;
  }
  return others > 0 && healthy >= std::min(others, raft::MajorityOf(voters));
}

void Repair::Start(replica::Replica& replica) {
  thread_ = std::jthread([this, &replica](const std::stop_token& stop) { Run(stop, replica); });
}

void Repair::Stop() {
  thread_.request_stop();
  if (thread_.joinable()) thread_.join();
}

void Repair::OnStoreFault(const Error& fault) {
  if (!IsDamage(fault)) Halt(fault);
  const std::lock_guard lock(mutex_);
  if (!damage_) damage_ = fault;
  damaged_.notify_all();
}

void Repair::OnStoreReplaced() {
  const std::lock_guard lock(mutex_);
  damage_.reset();
}

void Repair::OnFailedStart() {
  const std::optional<Error> found = damage();
  if (!found || HasOnlyCopy(options_)) return;
  NoteDamage(options_, *found);
  member::Halt(*found);
}

void Repair::Halt(const std::exception& fault) {
  // A store stops a moment before it reports why.
  if (!damage()) std::this_thread::sleep_for(kPollInterval);
  const std::optional<Error> found = damage();
  if (!found) member::Halt(fault);
  for (const Deadline end = Clock::now() + kHaltPatience;
       Clock::now() < end && !IsStopping() && !alone_;) {
    std::this_thread::sleep_for(kPollInterval);
  }
  if (alone_) {
    // Another start would only meet the same block.
    LogError(
        "the only copy is damaged, and the member cannot go on. It waits: restore a backup. {}",
        fault.what());
    while (!IsStopping() && damage()) std::this_thread::sleep_for(kPollInterval);
  }
  member::Halt(*found);
}

std::optional<Error> Repair::damage() {
  const std::lock_guard lock(mutex_);
  return damage_;
}

void Repair::Run(const std::stop_token& stop, replica::Replica& replica) {
  NameThread("repair");
  std::unique_lock lock(mutex_);
  while (damaged_.wait(lock, stop, [this] { return damage_.has_value(); }) &&
         !stop.stop_requested()) {
    const Error found = *damage_;
    lock.unlock();
    AwaitTurn(stop, replica, found);
    lock.lock();
  }
}

// Returns only if the member stops, or has installed another store.
void Repair::AwaitTurn(const std::stop_token& stop, replica::Replica& replica, const Error& found) {
  if (const replica::Status status = replica.status(); !CanSpareSelf(status)) {
    LogError("{}. {}, so the member serves what it can", found.what(),
             IsAlone(status) ? "This is the only copy" : "Repair waits for healthy other members");
  }
  while (!TakeTurn(stop, replica)) {
    alone_ = IsAlone(replica.status());
    if (!Sleep(stop, kPollInterval) || !damage()) return;
  }
  NoteDamage(options_, found);
  member::Halt(found);
}

// Members can meet damage at the same moment, as when all build one index. So each first tells the
// others that it is unhealthy, and goes on only if they still are healthy afterwards.
bool Repair::TakeTurn(const std::stop_token& stop, replica::Replica& replica) {
  if (!CanSpareSelf(replica.status())) return false;
  HandOver(replica);
  replica.ReportUnhealthy(true);
  if (Sleep(stop, kNoticeTime) && CanSpareSelf(replica.status()) && damage()) return true;
  replica.ReportUnhealthy(false);
  Sleep(stop, kNoticeTime * (static_cast<uint8_t>(RandomBytes(1)[0]) % 8));
  return false;
}

}  // namespace underway::member
