// Keeps an archive of a live set. One thread saves the log, one takes bases and prunes, and one
// fills the gaps that an absent member has left.
//
// Invariant: all state is in the archive's files, so a kill at any moment costs only time. The log
// is saved from the moment that a base begins, since a base can take longer than the set keeps it.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>

#include "client/uri.h"

namespace underway::archive {

struct Options {
  std::filesystem::path directory;
  client::Uri uri;
  std::chrono::milliseconds keep{};           // How far back restores must reach.
  std::chrono::milliseconds base_interval{};  // The most log that a restore should replay.
};

// Runs until `stopped`, which may wait a moment, returns true. It outlasts every fault of the set
// and of the archive's disk. It throws for what only an operator can mend, such as a wrong URI.
void Run(const Options& options, const std::function<bool()>& stopped);

}  // namespace underway::archive
