// Brings the log and the store into step at start, as recovery_plan.h decides, and switches both to
// a copy of another member.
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
  History store_history;  // The log does not know it if it began on this store.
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
