// `finish`, which moves the writes to the target. See state.h for the invariant that it keeps.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "mirror/writers.h"

namespace underway::mirror {

inline constexpr std::string_view kPauseTooLong =
    "the target did not catch up within the longest pause allowed";

// The target's latest mirror. Throws Halt unless it is from this source.
Control RequireMirror(Link& source, Link& target);

// What rules a pause out, and what to do about it.
std::optional<std::string> WhyNoPause(Link& source, Link& target, const Control& control,
                                      Rivals& rivals);

struct FinishOptions {
  Scope named;  // The scope that the operator gave, if any.
  Consents consents;
  Leaves leaves;
  std::chrono::milliseconds longest_pause{};
  std::function<void(const Status&)> show;
};

struct Cutover {
  std::optional<Clock::duration> pause;  // About how long neither set took writes, if it saw that.
  std::string note;                      // See Reach.
};

// Has `run` compare the sets and stop the source, and then opens the target.
Cutover Finish(Link& source, Link& target, const FinishOptions& options);

// Records that a finish which is under way and `applies` cannot pass, and then releases the source.
Control FailFinish(Link& source, Link& target, const std::string& id, std::string_view why,
                   const std::function<bool(const Control&)>& applies);

// Lifts what blocks the mirror has set in the source, unless they are due. False if one must stay,
// because the mirror may have finished after this copy of its record was made.
bool ReleaseSource(Link& source, Link& target, const std::string& id);

// Gives the TTL indexes of a MongoDB target their real times.
void ResumeExpiry(Link& target, const std::string& id);
// Lets the target of a mirror that has agreed take writes and expire documents. Any process may.
void OpenTarget(Link& target, const std::string& id);

}  // namespace underway::mirror
