// The end of a member's log, as files in a backup of its store.
//
// A member without a leader applies nothing, and after a crash its store is as of its last flush.
// So writes that were acknowledged may be only in its log. A restore applies all of it, as forcing
// the set would.
#pragma once

#include <filesystem>

#include "log/log.h"
#include "replica/state_machine.h"

namespace underway::replica {

inline constexpr std::string_view kLogTailName = "log-tail";  // A folder of the checkpoint.

// Creates `directory`, with the entries that follow `after`. Returns the position of the last.
Position SaveLogTail(const log::Log& log, Position after, const std::filesystem::path& directory);

// Changes with any byte or name in `directory`. Its files have no checksums of their own.
std::string DigestLogTail(const std::filesystem::path& directory);

// `machine` must be at the position that the entries follow.
void ApplyLogTail(const std::filesystem::path& directory, StateMachine& machine);

}  // namespace underway::replica
