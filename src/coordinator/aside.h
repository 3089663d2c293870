// The leader's decision on who may step aside to migrate in place. These turns belong to no job,
// since a member that has begun must finish, even after a commit or an abort.
//
// Invariant: a turn is given only while a majority of other voters serve from whole copies and hold
// no turn. It is taken back only from a member that has seen it, and serves again.
#pragma once

#include <optional>

#include "catalog/change.h"
#include "coordinator/report.h"

namespace underway::coordinator {

std::optional<catalog::SetAside> DecideAside(const View& view, const Reports& reports);

}  // namespace underway::coordinator
