#pragma once

#include <cstdint>
#include <string>

#include "store/target.h"

namespace underway::write {

// Past this, applied entries leave the tail even if a slow evaluator still needs them, and
// writers wait for the others to be applied.
inline constexpr size_t kMaxTailBytes = size_t{128} << 20;

struct Options {
  // The effects of one statement that take effect as one atomic change.
  uint64_t atomic_bytes = uint64_t{192} << 20;
  std::string spill_directory;        // Where a larger one, run as a job, sorts its _ids.
  size_t atomic_documents = 1 << 20;  // That such an atomic change may touch.
  size_t tail_bytes = kMaxTailBytes;
  uint64_t long_key_bytes = store::kMaxTableBoundsBytes;  // See LongKeys.
  bool ticks = true;                                      // Off only in tests that count entries.
};

}  // namespace underway::write
