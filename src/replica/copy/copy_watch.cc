#include "replica/copy/copy_watch.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace underway::replica {
namespace {

constexpr int kMostFailures = 5;
constexpr std::chrono::seconds kPatience{30};

}  // namespace

bool CopyWatch::Copying(const Status& status, const std::vector<MemberId>& members,
                        Clock::time_point now) {
  bool copying = false;
  for (const MemberStatus& member : status.members) {
    if (!member.reachable || std::ranges::count(members, member.id) == 0) continue;
    copying |= member.state == State::kCopying;
    Seen& seen = seen_.try_emplace(member.id, Seen{member.failed_copies}).first->second;
    if (std::exchange(seen.reported, member.failed_copies) >= member.failed_copies) continue;
    if (seen.failures++ == 0) seen.first_failure = now;
    if (seen.failures < kMostFailures || now - seen.first_failure < kPatience) continue;
    Fail(
        Code::kExceededTimeLimit,
        "the change is unfinished and may still take effect: {} keeps failing to copy a store, and "
        "`underway status` or its log says why",
        member.id);
  }
  return copying;
}

}  // namespace underway::replica
