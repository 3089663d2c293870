// Reads the files in which releases 0.5.1 and 0.5.2 noted which log a store belongs to: `log/ID`,
// `store/LOGS` and `store/TERM`. Nothing writes them now, and they count only for a store whose
// last entry such a release applied. Any other store has saved its History.
//
// A note that is there and cannot be read makes these throw.
#pragma once

#include <filesystem>

#include "base/history.h"

namespace underway::replica {

// Of the store in `store`, which is at `applied`. Its term is zero unless the note reaches that
// far.
History NotedHistory(const std::filesystem::path& store, Position applied);

// Whether the notes show that the store was applied from another log, or one of them is damaged.
bool NotedAsOtherLog(const std::filesystem::path& store, Position applied,
                     const std::filesystem::path& log);

// For the folder of a log or a store that has been replaced.
void RemoveOldNotes(const std::filesystem::path& folder);

}  // namespace underway::replica
