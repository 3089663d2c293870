// Stops a force that could drop writes which a named survivor holds in a store without a log.
// No I/O, so the simulator runs it too.
#pragma once

#include <optional>
#include <vector>

#include "base/error.h"
#include "raft/log_index.h"
#include "replica/status.h"

namespace underway::replica {

// Why `named` must not be forced, going by those of them that this member hears.
std::optional<Error> RefuseLossyForce(const Status& status, const std::vector<MemberId>& named);

// Why `log` must not lead a force that names `fresh`, a survivor without a log.
std::optional<Error> RefuseOtherHistory(const raft::LogIndex& log, const MemberStatus& fresh);

// A named survivor that this member does not hear, if any. It hears only those that it lists.
const MemberId* FindUnheard(const Status& status, const std::vector<MemberId>& named);

}  // namespace underway::replica
