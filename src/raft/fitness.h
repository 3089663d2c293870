// The one ranking of who should lead. A leader hands over to a member that outranks it, chooses
// the successor for a step-down by it, and tells its followers in which order to stand if it dies.
//
// Invariant: the order is total, and a handover goes only upward. So under steady conditions the
// lead comes to rest. Safety rests on none of it.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>

#include "raft/options.h"

namespace underway::raft {

// Drivers look for a member that they have lost every 10 s, so by then they know it again.
inline constexpr uint32_t kSteadySeconds = 12;

// Greater is fitter, and the first field that differs decides.
struct Fitness {
  bool works = true;      // Its log, its store and its links make progress.
  bool electable = true;  // Its priority is above 0.
  bool whole = true;      // It has not stepped aside.
  bool current = true;    // It could serve at once, having applied about what a majority has.
  IndexRating indexes = IndexRating::kComplete;
  int64_t trust = 0;  // Less for each time that it lately got stuck as leader, or failed to win.
  double priority = 1;
  // The rest only break ties.
  uint32_t steady_seconds = 0;  // As a healthy follower, up to kSteadySeconds.
  bool next_to_lead = false;    // It was first in the last line, and so has kept its cache warm.
  Position applied = 0;

  friend auto operator<=>(const Fitness&, const Fitness&) = default;
};

struct Advantage {
  uint64_t patience_ticks = 0;  // How long it must last to be worth a handover.
  std::string_view reason;      // For the operator.
};

// Nothing unless the rival outranks a leader that works, in something that is worth a handover.
std::optional<Advantage> AdvantageOf(const Fitness& rival, const Fitness& leader,
                                     const Limits& limits);

}  // namespace underway::raft
