// Ties the store to its log. They may be volumes of their own, and a position does not say whose
// entries a store holds: those of another set, or from before a force, have the same numbers.
//
// So a log gets a random id whenever it begins on a store, and the store lists the logs that can go
// on from it. A log that may be a disk snapshot gets a new id too, since it may now take other
// entries than the original did. Its earlier ids hold as far as it reached under them.
//
// Invariant: a store and the log that it is applied from are never at odds, whenever a crash comes.
// An unreadable note is at odds with nothing. A store without one, as from release 0.5.0, is at
// odds only with a log that could not have brought it to its position without leaving one.
#pragma once

#include "raft/log_index.h"
#include "replica/directory.h"

namespace underway::replica {

// Whether the store, which is at `applied`, was applied from another log than the one in `log`.
bool IsOfOtherLog(const Directory& directory, const std::filesystem::path& log, Position applied);

enum class LogAge : uint8_t {
  kNew,      // It begins on this store.
  kCurrent,  // The mark vouches for it.
  kMayBeOld,
};

// Before the store, which is at `applied`, is applied from the log. It was at `opened_at` when it
// opened. Until it moves on, the logs that fitted then still do, since a mount may have been late.
void Pair(const Directory& directory, LogAge age, const raft::LogIndex& log, Position opened_at,
          Position applied);

// For a store that has just been installed. It belongs to no log that has had another store.
void PairInstalled(const Directory& directory);

}  // namespace underway::replica
