// Brings the log and the store into step at start.
//
// Invariant: the store's position lies within the recovered log, and the member counts as verified
// only if the mark shows that the log holds all that it ever acknowledged. A disk that fails either
// test is made into an old or empty one, which consensus knows how to catch up. One that has lost
// its log gets an empty one that knows of a commit, so it helps to found no set.
#pragma once

#include <memory>

#include "log/log.h"
#include "log/mark.h"
#include "raft/options.h"
#include "replica/directory.h"
#include "replica/options.h"
#include "replica/state_machine.h"

namespace underway::replica {

struct Recovery {
  std::shared_ptr<log::Log> log;
  raft::Recovered node;
};

Recovery Recover(const Options& options, log::Mark& mark, StateMachine& machine);

// A second mark, which a set of one keeps until it stops cleanly. Its name depends on the
// directory, so it tells a disk that has gone missing from one that was emptied on purpose.
std::filesystem::path RunningMarkPath(const Options& options);

// The log in `path`, which is created if it is missing. Not yet begun.
std::shared_ptr<log::Log> OpenLog(const Options& options, const std::filesystem::path& path,
                                  log::Scanned scanned);

// Throws Code::kOutOfDiskSpace if `spool` would not fit in the place of the log.
void RequireRoomForLog(const Options& options, const log::Log& spool);

// The two halves of the switch to `directory.install`. Recover finishes them after a crash. The
// first returns `spool`, the log that was there, as it is in its new place.
std::shared_ptr<log::Log> SwitchLog(const Options& options, std::shared_ptr<log::Log> spool);
void SwitchStore(const Directory& directory, StateMachine& machine);

uint64_t RandomNonzero();

}  // namespace underway::replica
