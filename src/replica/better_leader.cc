#include "replica/better_leader.h"

#include <algorithm>
#include <utility>

#include "raft/options.h"
#include "raft/quorum.h"

namespace underway::replica {
namespace {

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
// Before a try that rests on the hope that a disk has recovered.
constexpr uint64_t kRecoveryTicks = 1200;
constexpr uint32_t kMaxRecoveryDoublings = 4;
// By this long after a commit, gossip has told who holds it.
constexpr uint64_t kToldTicks = 10;
// Longer than it takes every member to miss one that has died, and to say so.
constexpr uint64_t kLagTicks = 60;
// A store that lets no write in for this long may hang. If it recovers, the lead can come back.
constexpr uint64_t kHungTicks = 200;

bool Hears(const MemberStatus& member, const MemberId& other) {
  return std::ranges::count(member.unheard, other) == 0;
}

bool InTouch(const Status& status, const MemberStatus& member) {
  return member.reachable && Hears(member, status.self);
}

size_t Majority(const Status& status) {
  return raft::MajorityOf(std::ranges::count(status.members, true, &MemberStatus::voter));
}

bool Copies(const MemberStatus& member) { return member.state == State::kCopying; }

bool Anyone(const MemberStatus& /*member*/) { return true; }

// It has the log and does not apply it, which no other leader would cure.
bool Backlogged(const MemberStatus& member, const Arrears& arrears) {
  return !arrears.far_behind(member) && arrears.lags(member);
}

// How long it takes to acknowledge an entry.
milliseconds Pace(const MemberStatus& member) {
  return Copies(member) ? milliseconds::max() : member.sync_time.value_or(milliseconds());
}

bool CatchesUp(const MemberStatus& member) { return Pace(member) == milliseconds::max(); }

// One that still fetches committed entries acknowledges no new one, however fast its disk.
Status WithFetchersSlowest(Status status) {
  for (MemberStatus& member : status.members) {
    if (member.id == status.self || !InTouch(status, member) || !member.sync_time) continue;
    if (member.state == State::kRecovering && member.durable < status.committed) {
      member.sync_time = milliseconds::max();
    }
  }
  return status;
}

// If the follower passes nothing on, what this member last heard has to do.
MemberStatus AsHeardBy(const MemberStatus& follower, MemberStatus member) {
  const auto told = std::ranges::find(follower.hearsay, member.id, &Hearsay::id);
  if (told == follower.hearsay.end()) return member;
  member.state = told->state;
  member.durable = told->durable;
  member.applied = told->applied;
  member.sync_time = told->sync_time;
  return member;
}

// The voters that a follower could commit with.
struct Backers {
  size_t kept = 0;    // In touch with this leader, and none `lags`.
  size_t gained = 0;  // Out of its touch, and each `helps`.
};

Backers CountBackers(const Status& status, const MemberStatus& follower, const MemberTest& lags,
                     const MemberTest& helps) {
  Backers backers;
  for (const MemberStatus& other : status.members) {
    if (!other.voter || !Hears(follower, other.id)) continue;
    if (other.reachable && !Hears(other, follower.id)) continue;
    backers.gained += !InTouch(status, other) && helps(AsHeardBy(follower, other));
    backers.kept += InTouch(status, other) && !lags(other);
  }
  return backers;
}

// Whether it could take over, and would gain voters that give it a majority of backers.
bool GainsMajority(const Status& status, const MemberStatus& follower, const MemberTest& lags,
                   const MemberTest& helps) {
  if (!follower.voter || follower.state != State::kSecondary) return false;
  if (follower.id == status.self || !InTouch(status, follower)) return false;
  const auto [kept, gained] = CountBackers(status, follower, lags, helps);
  return gained > 0 && kept + gained >= Majority(status);
}

// What the disks of the voters that are out of touch are taken to be.
enum class FarDisks : uint8_t { kAsLastSeen, kRecovered };

std::optional<MemberId> FasterLeader(const Status& status, const Arrears& arrears,
                                     const std::set<MemberId>& late, FarDisks far_disks) {
  if (status.leader != status.self) return std::nullopt;
  std::vector<const MemberStatus*> voters;
  for (const MemberStatus& member : status.members) {
    if (member.voter && InTouch(status, member)) voters.push_back(&member);
  }
  const auto untold = [](const MemberStatus* voter) { return !voter->sync_time; };
  if (voters.size() < Majority(status) || std::ranges::any_of(voters, untold)) return std::nullopt;
  std::ranges::stable_sort(voters, {}, [](const MemberStatus* voter) { return Pace(*voter); });
  const MemberStatus& needed = *voters[Majority(status) - 1];
  // A new leader that waits for one to catch up cannot commit its first entry, and so become
  // primary.
  if (status.state != State::kPrimary && !CatchesUp(needed)) return std::nullopt;
  const auto slow = [&](const MemberStatus& voter) { return Pace(voter) > Pace(needed) / kGain; };
  // A voter that is cut off syncs nothing, so only one in touch can show that not all are slow.
  if (Pace(needed) < kSlowSync || slow(*voters.front())) return std::nullopt;
  // The last resort is a slow one: a leader commits without its own disk.
  for (const MemberStatus* voter : voters) {
    if (Pace(*voter) >= kStuckSync) break;
    // One that is further along may yet be slower, so every voter that fetches must go on.
    const bool feeds_all = std::ranges::all_of(voters, [&](const MemberStatus* other) {
      const bool fetches = CatchesUp(*other) && !Copies(*other);
      return !fetches || (Hears(*voter, other->id) && Hears(*other, voter->id));
    });
    // Slow writes are better than none while the voters that it gains catch up.
    const bool can_wait = (Copies(needed) && feeds_all) ||
                          CountBackers(status, *voter, CatchesUp, Anyone).kept >= Majority(status);
    const auto helps = [&](const MemberStatus& far) {
      const bool ready =
          CatchesUp(needed) ? feeds_all && far.durable > needed.durable : !arrears.far_behind(far);
      return !Copies(far) && !Backlogged(far, arrears) && (can_wait || ready) &&
             (far_disks == FarDisks::kRecovered || !slow(far));
    };
    if (!late.contains(voter->id) && GainsMajority(status, *voter, slow, helps)) return voter->id;
  }
  return std::nullopt;
}

// Whether the successor may be unable to commit until the voters that it gains have copied a store.
enum class Outage : uint8_t { kNone, kAccepted };

std::optional<MemberId> BetterLeader(const Status& status, const Arrears& arrears, Outage outage) {
  const auto absent = [&](const MemberStatus& voter) {
    return Copies(voter) || arrears.needs_copy(voter);
  };
  for (const MemberStatus& follower : status.members) {
    const bool can_wait = outage == Outage::kAccepted ||
                          CountBackers(status, follower, absent, Anyone).kept >= Majority(status);
    const auto helps = [&](const MemberStatus& far) {
      return !Backlogged(far, arrears) && (can_wait || !absent(far));
    };
    if (GainsMajority(status, follower, arrears.lags, helps) && !arrears.lags(follower)) {
      return follower.id;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<MemberId> LaggingMajorityWatch::Look(const Status& status, uint64_t now,
                                                   bool refuses_writes, const Arrears& arrears) {
  auto better = refuses_writes ? BetterLeader(status, arrears, Outage::kNone) : std::nullopt;
  auto rival = refuses_writes ? BetterLeader(status, arrears, Outage::kAccepted) : std::nullopt;
  if (!better) best_at_ = now;
  if (!rival) unrivalled_at_ = now;
  if (now - best_at_ < kLagTicks && now - unrivalled_at_ < kHungTicks) return std::nullopt;
  best_at_ = unrivalled_at_ = now;
  return better ? better : rival;
}

std::optional<MemberId> SlowMajorityWatch::Look(const Status& status, uint64_t now,
                                                const Arrears& arrears,
                                                const std::set<MemberId>& late) {
  std::vector<MemberId> out_of_touch;
  for (const MemberStatus& member : status.members) {
    if (member.voter && !InTouch(status, member)) out_of_touch.push_back(member.id);
  }
  if (std::exchange(out_of_touch_, out_of_touch) != out_of_touch) next_try_at_ = tries_ = 0;
  if (std::exchange(committed_, status.committed) != status.committed) committed_at_ = now;
  const Status paced = now - committed_at_ < kToldTicks ? status : WithFetchersSlowest(status);
  auto faster = FasterLeader(paced, arrears, late, FarDisks::kAsLastSeen);
  auto rival = FasterLeader(paced, arrears, late, FarDisks::kRecovered);
  if (!faster) best_at_ = now;
  if (!rival) unrivalled_at_ = now;
  const bool due = now - best_at_ >= kPatienceTicks ||
                   now - unrivalled_at_ >= kRecoveryTicks
                                               << std::min(tries_, kMaxRecoveryDoublings);
  if (!due || now < next_try_at_) return std::nullopt;
  best_at_ = unrivalled_at_ = now;
  next_try_at_ = now + (kNextTryTicks << std::min(tries_++, kMaxNextTryDoublings));
  return faster ? faster : rival;
}

}  // namespace underway::replica
