// Decides the next step of a roll-out for every set, from what is wanted and what the sets show.
// No I/O. A run keeps nothing that the next needs: each set records its own trial (marks.h), from
// before its first change until it has passed its soak.
//
// Invariants, however often a roll-out is interrupted and begun again:
// - No set is changed until every set in reach has been surveyed, and none has an obstacle.
// - No set is changed while the canary, which is the file's first set, is out of reach.
// - A goal is tried on one set at a time, until it has passed a soak. Then up to `width` sets are
//   on trial at once, in the file's order.
// - After harm or a failure no further set begins. After harm, no later run pursues any of its
// goals
//   without consent.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "fleet/changes.h"
#include "fleet/marks.h"

namespace underway::fleet {

// The changes that a set with this schema lacks.
using Wish = std::function<Changes(const Schema&)>;

struct Assessment {
  Changes pending;
  Changes tried;         // Those, and what earlier runs have done in the set's trial.
  Goals goals;           // Of them all.
  Goals suspects;        // Those that could do harm. Without any, there is no soak.
  bool resumes = false;  // The set is on trial already, for all of its goals.
  Trial trial;           // To record before the first change, once it has its run and baseline.
};
Assessment Assess(const Wish& wish, const Schema& present, const Trial* earlier);

// How far a set has come in this run.
enum class Stage : uint8_t {
  kUnseen,
  kSeen,
  kClear,  // Of obstacles.
  kBegun,
  kChanged,
  kPassed,
  kHarmed,
  // The rest are final.
  kDone,
  kStopped,
  kRefused,
  kFailed,
  kUnreachable,
};

enum class Step : uint8_t {
  kNone,
  kObserve,  // Leads to kSeen.
  kSurvey,   // To kClear or kRefused.
  kBegin,   // Takes the baseline and records the trial. To kBegun, or kSeen if the set has changed.
  kChange,  // To kChanged.
  kSoak,    // To kPassed or kHarmed.
  kFinish,  // Drops what is hidden, and ends the trial. To kDone.
  kBrake,   // Takes back what it can, and records the stop. To kStopped.
};

struct SetState {
  Stage stage = Stage::kUnseen;
  bool busy = false;  // With a step.
  bool resumes = false;
  Goals goals;
  std::vector<Stop> stops;
};

struct Rules {
  size_t width = 1;
  bool past_harm = false;  // The operator has consented.
  bool dry_run = false;
};

enum class Halt : uint8_t { kNone, kCanaryUnreachable, kEarlierHarm, kObstacle, kFailure, kHarm };

struct Decision {
  std::vector<Step> steps;  // For each set. One that is busy has none.
  Halt halt = Halt::kNone;  // Why no further set begins.
  bool ended = false;       // No set is busy, and none has a step.
};
Decision Decide(std::span<const SetState> sets, const Rules& rules);

// The recorded stops that concern some goal of this run, each once.
std::vector<Stop> StopsInTheWay(std::span<const SetState> sets);

}  // namespace underway::fleet
