#include "runtime/backlog.h"

#include <algorithm>
#include <cmath>

namespace underway::runtime {
namespace {

constexpr Share kAwaited{.weight = 16, .floor = 1.0 / 16};
constexpr Share kOnTime{.weight = 1, .floor = 1.0 / 32};
constexpr Share kNearStall{.weight = 1024, .floor = 1.0 / 3};

// Its weight passes a job's at a backlog of 0.4.
Share OfUpkeep(double backlog) {
  backlog = std::clamp(backlog, 0.0, 1.0);
  return {.weight = kOnTime.weight * std::pow(kNearStall.weight / kOnTime.weight, backlog),
          .floor = std::lerp(kOnTime.floor, kNearStall.floor, backlog * backlog)};
}

}  // namespace

ByPriority<Share> SharesFor(const Backlogs& backlogs) {
  ByPriority<Share> shares;
  shares[Priority::kJob] = shares[Priority::kCopy] = kAwaited;
  shares[Priority::kUpkeep] = OfUpkeep(backlogs.compactions);
  Share& flush = shares[Priority::kFlush] = OfUpkeep(backlogs.flushes);
  if (backlogs.flush_is_awaited) {
    flush = {flush.weight + kAwaited.weight, flush.floor + kAwaited.floor};
  }
  return shares;
}

}  // namespace underway::runtime
