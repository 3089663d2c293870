#pragma once

#include "bench/run.h"
#include "cli/terminal.h"

namespace underway::cli {

// Shows a benchmark's progress on `display`.
bench::Hooks ProgressOn(ProgressDisplay& display, const bench::Dataset& dataset);

}  // namespace underway::cli
