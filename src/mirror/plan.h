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

// The name of another mirror's block on some of this one's data. MongoDB's cannot be told apart.
std::optional<std::string> OthersBlock(Link& link, const Control& control);
inline constexpr std::string_view kNotTheWriter =
    "another mirror moves or has moved some of this data, so the source does not take its writes";

// Whether the old source still refuses writes, as the mirror that finished left it.
bool StillBlocks(Link& source, const Control& finished);

// Records the plan, and makes this process the mirror's one writer. Returns its control record.
Control TakeOver(Link& source, Link& target, const Plan& plan);

}  // namespace underway::mirror
