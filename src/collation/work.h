// What strings cost to collate, found in linear time and without making a key.
//
// ICU cannot be interrupted. It spends time on characters that add nothing to a key, and quadratic
// time on a run of combining marks. So the size of keys says little, and work is counted
// beforehand.
#pragma once

#include <cstddef>
#include <string_view>
#include <utility>

#include "base/error.h"
#include "bson/value.h"

namespace underway::collation {

// A string may cost as much as one with this many combining marks in a row.
inline constexpr size_t kMaxMarkRun = 4096;
// The work of any costlier string. No limit reaches it, and no sum overflows.
inline constexpr size_t kRefusedWork = size_t{1} << 40;
inline constexpr size_t kWorkPerTick = 128;

// Whether the text costs more than kMaxMarkRun allows.
bool HasTooManyMarks(std::string_view text);

// In bytes of plain text that take as long. Too many marks give kRefusedWork, except while an
// Unlimited exists and mark_runs.h can make the key.
size_t Work(std::string_view text);
// Of the strings at any depth.
size_t Work(bson::Value value);

Error TooManyMarksError();

// While one exists, this thread's comparisons and keys are never refused, and are charged to no
// request. It is for the entries of an index, which must be the same whoever makes them. Only the
// wait for a key that would have been refused can end early: see costly_keys.h.
class Unlimited {
 public:
  explicit Unlimited(bool on = true) : outer_(std::exchange(on_, on_ || on)) {}
  ~Unlimited() { on_ = outer_; }
  Unlimited(const Unlimited&) = delete;
  Unlimited& operator=(const Unlimited&) = delete;

  static bool on() { return on_; }

 private:
  static inline thread_local bool on_ = false;
  const bool outer_;
};

// Call before ICU reads `text`. Throws TooManyMarksError, or as Operation::Tick does.
void Charge(std::string_view text);

}  // namespace underway::collation
