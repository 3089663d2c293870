// The end of a mirror: `finish`, `abort` and `remove`. See state.h for the invariant that they
// keep.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "mirror/state.h"

namespace underway::mirror {

inline constexpr std::string_view kPauseTooLong =
    "the target did not catch up within the longest pause allowed";

// The target's latest mirror. Throws Halt unless it is from this source.
Control RequireMirror(Link& source, Link& target);

// Has `run` compare the sets and stop the source, and then opens the target. Returns about how long
// neither took writes, if it saw that. If it throws Halt, the source takes writes again.
// `named` is the scope that the operator gave, if any.
std::optional<Clock::duration> Finish(Link& source, Link& target, const Scope& named,
                                      std::chrono::milliseconds longest_pause,
                                      const std::function<void(const Status&)>& show);

// Records that a finish which is under way and `applies` cannot pass, and then releases the source.
Control FailFinish(Link& source, Link& target, const std::string& id, std::string_view why,
                   const std::function<bool(const Control&)>& applies);

// Lifts what blocks the mirror has set in the source, unless they are due. With `was_late` the
// caller may have set one after another process had released the source.
void ReleaseSource(Link& source, Link& target, const std::string& id, bool was_late = false);

// Lets the target of a mirror that has agreed take writes and expire documents. Any process may.
void OpenTarget(Link& target, const std::string& id);
// Lets the source's other mirrors pause. It never throws, since the mirror has passed either way.
void EndPassedPause(Link& source, const std::string& id);

// Records that no finish can pass, which ends `run`. The caller must then release the source.
Control Abort(Link& target);
// Deletes what an aborted mirror has copied, lifts the target's block, and forgets the mirror.
void Discard(Link& target, const std::string& id);

// Deletes a firm from the set that it has left, and returns how many documents that were.
int64_t RemoveFirm(Link& source, Link& target, const Scope& scope);

}  // namespace underway::mirror
