// Finds a time in a log whose set's clock has gone back.
//
// Stamps then stand still, so the first stamp past a time need not be where that time was. Only the
// slices that MayBeIrregular need be read to rule a setback out.
#pragma once

#include <optional>

#include "archive/clock_reading.h"
#include "archive/folder.h"

namespace underway::archive {

inline constexpr int64_t kTwoTicksMs = 3000;

using SliceSpan = std::span<const Slice* const>;

// Whether `log[i]` may hold a setback or a late stamp, by the names alone. The slicer gives those
// slices of their own, whose time stands, but a setback's first moves on to the late stamps before
// it. The archiver of 0.6.0 did not, so a slice that spans a long time may hold anything.
bool MayBeIrregular(const Base& base, SliceSpan log, size_t i);

// Up to the first slice that reaches the time.
SliceSpan LogUntil(SliceSpan log, int64_t time_ms);

// The last entry before `time_ms`, or nothing if the stamps tell that. Throws if the clock has
// shown the time twice, or has gone back and not yet come to it.
std::optional<Position> LastBeforeSetbackTime(const Folder& folder, const Contents& contents,
                                              const Base& base, int64_t time_ms);
// Likewise, given the archiver's notes and the whole log after `base`.
std::optional<Position> LastBeforeSetbackTime(const std::vector<Doubt>& notes, const Base& base,
                                              SliceSpan log, const ReadClock& read,
                                              int64_t time_ms);

// The ranges of `contents`, up to the time that the set's clock showed last. After a setback, the
// stamps have gone further.
std::vector<Range> RangesSoFar(const Folder& folder, const Contents& contents);

}  // namespace underway::archive
