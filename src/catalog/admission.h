// What a leader refuses before it logs a change, beyond what Apply refuses.
//
// Members of several releases apply one log, so Apply must go on accepting what it always has.
// These rules may differ from release to release.
#pragma once

#include "catalog/change.h"

namespace underway::catalog {

// Throws if `change` would be acknowledged and then lost, or only partly made.
void Admit(const Catalog& catalog, const Change& change);

// The time to log `change` with. Jobs are forgotten in order of their ends, so one must end after
// all others even if the clock has gone back.
int64_t TimeOf(const Catalog& catalog, const Change& change, int64_t now_ms);

// Throws Code::kConflictingOperationInProgress while another index is to take the name over.
void RefuseWhileReplaced(const Collection& collection, std::string_view name);

}  // namespace underway::catalog
