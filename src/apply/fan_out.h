// Shares out numbered pieces of work between the caller and some helper threads.
//
// The caller never waits for a helper to wake: it takes whatever is left, and waits only for pieces
// already in hand. On a busy machine it is therefore little slower than working alone.
#pragma once

#include <cstddef>
#include <functional>

#include "base/pool.h"

namespace underway::apply {

class FanOut {
 public:
  // `threads` counts the caller.
  explicit FanOut(int threads);

  size_t threads() const { return threads_; }

  // Calls work(piece) once for each piece, then rethrows the first exception, if any.
  void Run(size_t pieces, const std::function<void(size_t)>& work);

 private:
  size_t threads_;
  Pool helpers_;
};

}  // namespace underway::apply
