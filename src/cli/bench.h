#pragma once

#include "bench/run.h"
#include "cli/terminal.h"

namespace underway::cli {

// Shows a benchmark's progress on `board`.
bench::Hooks ProgressOn(Board& board, const bench::Dataset& dataset);

}  // namespace underway::cli
