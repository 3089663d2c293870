// Ties the store to its log. They may be volumes of their own, and a position does not say whose
// entries a store holds: those of another set, or from before a force, have the same numbers.
//
// So a log gets a random id whenever it begins on a store, and the store lists the logs that can go
// on from it. Invariant: a store and the log that it is applied from are never at odds, whenever a
// crash comes. An unreadable note is at odds with nothing. A store without one, as from release
// 0.5.0, is at odds only with a log that a later release began.
#pragma once

#include "replica/directory.h"

namespace underway::replica {

// Whether the store, which is at `applied`, was applied from another log than the one in `log`.
bool IsOfOtherLog(const Directory& directory, const std::filesystem::path& log, Position applied);

// Before the store, which is at `applied`, is applied from the log. It was at `opened_at` when it
// opened. Until it moves on, the logs that fitted then still do, since a mount may have been late.
void Pair(const Directory& directory, bool new_log, Position opened_at, Position applied);

// For a store that has just been installed. It belongs to no log that has had another store.
void PairInstalled(const Directory& directory);

}  // namespace underway::replica
