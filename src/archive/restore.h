// Reads an archive: to restore a time from it, or to check it. Neither changes the archive.
#pragma once

#include "archive/doubt_finder.h"
#include "archive/folder.h"

namespace underway::archive {

// Told how many bytes of a phase are done. It may be called from several threads at once.
using Progress = std::function<void(std::string_view phase, uint64_t done, uint64_t total)>;

// "From A to B", or several such, for an operator.
std::string Describe(const std::vector<Range>& ranges);

// Makes `directory` a member's, with every write that was logged before the time and no other.
// If it throws, it leaves nothing there.
void Restore(const Folder& folder, int64_t time_ms, const std::filesystem::path& directory,
             const Progress& progress);

// Reads every file, and gives `doubts` each slice. Returns the contents without what is missing or
// damaged.
Contents Verify(const Folder& folder, DoubtFinder& doubts, const Folder::OnDamage& on_damage,
                const Progress& progress);

}  // namespace underway::archive
