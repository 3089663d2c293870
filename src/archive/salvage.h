// The store of a backup, from members of which none is whole. See member/salvage.h.
#pragma once

#include <filesystem>
#include <vector>

#include "archive/remote_checkpoint.h"
#include "member/salvage.h"

namespace underway::archive {

// `copies` are checkpoints of the client's set, whose leader gives the log between them.
member::SalvageInput OpenCopies(client::Client& client,
                                const std::vector<std::filesystem::path>& copies);

// Syncs a checkpoint that was made here, and lists its files.
std::vector<SavedFile> SealCheckpoint(const std::filesystem::path& checkpoint);

}  // namespace underway::archive
