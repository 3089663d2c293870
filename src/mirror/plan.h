// Decides how a mirror starts: afresh, from where it was, or as the way back of one that finished.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mirror/state.h"

namespace underway::mirror {

struct Options {
  Scope scope;
  bool users = true;
  int64_t docs_per_second = 0;  // Of the copy and the comparison. 0 is unlimited.
  Consents consents;
  Leaves leaves;
};

struct Obstacle {
  std::string problem;
  std::string remedy;
};

struct Plan {
  enum class Kind { kFresh, kWayBack, kResume, kFinished };

  Kind kind = Kind::kFresh;
  std::optional<Control> last;  // The target's latest mirror.
  Control control;
  Contents contents;
  uint64_t start_time = 0;  // Of a way back.
  std::vector<Obstacle> obstacles;
  std::vector<std::string> notes;
};

// It changes nothing that lasts. A mirror that resumes is checked for obstacles only if `thorough`.
Plan MakePlan(Link& source, Link& target, const Options& options, bool thorough);

// Whether the sets are still as a finished mirror left them: the source refuses writes, and the
// target has the data and takes them.
bool StillHolds(Link& source, Link& target, const Control& finished);
inline constexpr std::string_view kLiftedAfterAgreeing =
    "the source's write block was lifted before the target was opened: run `mirror abort`, and "
    "then `mirror run` again";

// Gives the target's block the control's epoch. False if the mirror has lapsed, or a later process
// has the block.
bool TakeTargetsBlock(Link& target, const Control& control);

// Records the plan, and makes this process the mirror's one writer. Returns its control record.
Control TakeOver(Link& source, Link& target, const Plan& plan);
// Voids what this process has sent so far, as a takeover by another would. Updates `own`, even if
// it then throws.
void TakeOverAgain(Link& target, Control& own);

}  // namespace underway::mirror
