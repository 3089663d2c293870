#include "job/courtesy.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/types.h"
#include "job/round.h"

namespace underway::job {
namespace {

constexpr int kNiceness = 10;  // A tenth of the weight of a thread that serves requests.
constexpr std::chrono::microseconds kLeastTurn{30};
// After giving way for some time, a worker keeps the core for this share of it.
constexpr int kTurnDivisor = 10;

}  // namespace

// On Linux a niceness belongs to one thread.
void LowerPriority() {
  if (Trying("nice"))
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kNiceness);
}

void OfferCore() {
  static const bool yield = Trying("yield");
  thread_local Clock::time_point next_offer;
  const Clock::time_point offered = Clock::now();
  if (offered < next_offer || !yield) return;
  sched_yield();
  const Clock::time_point back = Clock::now();
  next_offer = back + std::max<Clock::duration>(kLeastTurn, (back - offered) / kTurnDivisor);
}

}  // namespace underway::job
