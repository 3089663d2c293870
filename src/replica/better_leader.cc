#include "replica/better_leader.h"

#include <algorithm>
#include <utility>

#include "raft/options.h"
#include "raft/quorum.h"

namespace underway::replica {
namespace {

using Lags = std::function<bool(const MemberStatus&)>;
using std::chrono::milliseconds;

// A change of leader is worth its pause if commits wait this long, and would be that much faster.
constexpr milliseconds kSlowSync{50};
constexpr int kGain = 4;
// A member whose sync takes this long is stuck, and can neither stand nor lead.
constexpr milliseconds kStuckSync = raft::Limits().stall_ticks * raft::kTickInterval;
// Longer than the members differ in missing one that has died, and in saying so.
constexpr uint64_t kPatienceTicks = 24;
constexpr uint64_t kNextTryTicks = 100;
constexpr uint32_t kMaxNextTryDoublings = 7;

bool Hears(const MemberStatus& member, const MemberId& other) {
  return std::ranges::count(member.unheard, other) == 0;
}

bool InTouch(const Status& status, const MemberStatus& member) {
  return member.reachable && Hears(member, status.self);
}

size_t Majority(const Status& status) {
  return raft::MajorityOf(std::ranges::count(status.members, true, &MemberStatus::voter));
}

// Whether it could take over, and would gain voters that make a majority in which none `lags`.
bool GainsMajority(const Status& status, const MemberStatus& follower, const Lags& lags) {
  if (!follower.voter || follower.state != State::kSecondary) return false;
  if (!InTouch(status, follower)) return false;
  size_t kept = 0;
  size_t gained = 0;
  for (const MemberStatus& other : status.members) {
    if (!other.voter || !Hears(follower, other.id)) continue;
    if (other.reachable && !Hears(other, follower.id)) continue;
    gained += !InTouch(status, other);
    kept += InTouch(status, other) && !lags(other);
  }
  return gained > 0 && kept + gained >= Majority(status);
}

std::optional<MemberId> FasterLeader(const Status& status, const std::set<MemberId>& late) {
  std::vector<const MemberStatus*> voters;
  for (const MemberStatus& member : status.members) {
    if (member.voter && InTouch(status, member)) voters.push_back(&member);
  }
  const auto untold = [](const MemberStatus* voter) { return !voter->sync_time; };
  if (voters.size() < Majority(status) || std::ranges::any_of(voters, untold)) return std::nullopt;
  std::ranges::stable_sort(voters, {}, &MemberStatus::sync_time);
  const milliseconds pace = *voters[Majority(status) - 1]->sync_time;
  const auto slow = [&](const MemberStatus& voter) { return *voter.sync_time > pace / kGain; };
  // A voter that is cut off syncs nothing, so only one in touch can show that not all are slow.
  if (pace < kSlowSync || slow(*voters.front())) return std::nullopt;
  // The last resort is a slow one: a leader commits without its own disk.
  for (const MemberStatus* voter : voters) {
    if (*voter->sync_time >= kStuckSync) break;
    if (!late.contains(voter->id) && GainsMajority(status, *voter, slow)) return voter->id;
  }
  return std::nullopt;
}

}  // namespace

std::optional<MemberId> BetterLeader(const Status& status, const Lags& lags) {
  for (const MemberStatus& follower : status.members) {
    if (GainsMajority(status, follower, lags) && !lags(follower)) return follower.id;
  }
  return std::nullopt;
}

std::optional<MemberId> SlowMajorityWatch::Look(const Status& status, uint64_t now,
                                                const std::set<MemberId>& late) {
  std::vector<MemberId> out_of_touch;
  for (const MemberStatus& member : status.members) {
    if (member.voter && !InTouch(status, member)) out_of_touch.push_back(member.id);
  }
  if (std::exchange(out_of_touch_, out_of_touch) != out_of_touch) next_try_at_ = tries_ = 0;
  auto faster = status.state == State::kPrimary ? FasterLeader(status, late) : std::nullopt;
  if (!faster) best_at_ = now;
  if (now - best_at_ < kPatienceTicks || now < next_try_at_) return std::nullopt;
  best_at_ = now;
  next_try_at_ = now + (kNextTryTicks << std::min(tries_++, kMaxNextTryDoublings));
  return faster;
}

}  // namespace underway::replica
