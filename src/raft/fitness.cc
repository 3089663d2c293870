#include "raft/fitness.h"

#include <algorithm>

namespace underway::raft {
namespace {

constexpr uint64_t kPriorityTicks = 40;
// A rival that is not trusted would probably give the lead back. The leader waits this long for a
// better one, and twice as long after each further failure. It is longer than a stuck follower
// stays healthy.
constexpr uint64_t kDoubtTicks = 80;
constexpr uint64_t kUnhurriedDoubtTicks = 10 * kDoubtTicks;  // If the leader serves everything.
constexpr int64_t kMostDoubtDoublings = 6;

}  // namespace

std::optional<Advantage> AdvantageOf(const Fitness& rival, const Fitness& leader,
                                     const Limits& limits) {
  if (rival <= leader || !rival.electable) return std::nullopt;
  const auto after = [&](uint64_t ticks, uint64_t doubt_ticks, std::string_view reason) {
    if (rival.trust < 0) ticks += doubt_ticks << std::min(-rival.trust - 1, kMostDoubtDoublings);
    return Advantage{ticks, reason};
  };
  if (rival.electable != leader.electable) return after(0, 1, "its priority is 0");
  if (rival.whole != leader.whole) return after(0, kDoubtTicks, "it has stepped aside for a job");
  if (rival.current != leader.current) {
    return after(limits.election_ticks, 0,
                 "it is still applying its log, and another member has finished");
  }
  if (rival.indexes != leader.indexes) {
    return after(0,
                 leader.indexes == IndexRating::kLacksUnique ? kDoubtTicks : kUnhurriedDoubtTicks,
                 "another member has the indexes that it lacks");
  }
  if (rival.priority > leader.priority && rival.steady_seconds >= kSteadySeconds) {
    return after(kPriorityTicks, kUnhurriedDoubtTicks, "another member has a higher priority");
  }
  return std::nullopt;
}

}  // namespace underway::raft
