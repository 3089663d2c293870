#include "runtime/weighted_queue.h"

#include <algorithm>
#include <utility>

namespace underway::runtime {
namespace {

// A thread goes on while this much is still owed, so that its priority keeps its share while it
// prepares its next piece of work.
constexpr Seconds kCredit{0.01};

}  // namespace

void WeightedQueue::SetShares(Clock::time_point now, const ByPriority<Share>& shares) {
  Advance(now);
  shares_ = shares;
}

WeightedQueue::Ticket WeightedQueue::Charge(Clock::time_point now, Priority priority,
                                            Seconds cost) {
  Advance(now);
  return {priority, (charged_[priority] += cost) - kCredit};
}

Deadline WeightedQueue::Due(Clock::time_point now, Ticket ticket) {
  Advance(now);
  ByPriority<Seconds> paid = paid_;
  ByPriority<Seconds> goals = charged_;
  goals[ticket.priority] = ticket.paid;
  Seconds wait{};
  while (paid[ticket.priority] < ticket.paid) wait += Pay(paid, goals, Seconds::max());
  return now + std::chrono::duration_cast<Clock::duration>(wait);
}

void WeightedQueue::Advance(Clock::time_point now) {
  if (now <= advanced_to_) return;
  Seconds left = now - std::exchange(advanced_to_, now);
  while (left > Seconds::zero()) left -= Pay(paid_, charged_, left);
}

Seconds WeightedQueue::Pay(ByPriority<Seconds>& paid, const ByPriority<Seconds>& goals,
                           Seconds most) const {
  double weights = 0;
  for (const Priority each : kPriorities) {
    if (paid[each] < goals[each]) weights += shares_[each].weight;
  }
  const auto needs = [&](Priority each) {
    return (goals[each] - paid[each]) * weights / shares_[each].weight;
  };
  for (const Priority each : kPriorities) {
    if (paid[each] < goals[each]) most = std::min(most, needs(each));
  }
  for (const Priority each : kPriorities) {
    if (paid[each] >= goals[each]) continue;
    // Exactly, so that each call but the last ends a debt.
    paid[each] =
        needs(each) <= most ? goals[each] : paid[each] + most * shares_[each].weight / weights;
  }
  return most;
}

}  // namespace underway::runtime
