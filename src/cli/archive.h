// The part of `underway restore` that reads an archive.
#pragma once

#include <filesystem>
#include <string>

namespace underway::cli {

// Shows its progress. `time` is as the user wrote it.
void RestoreArchive(const std::filesystem::path& archive, const std::string& time,
                    const std::filesystem::path& directory);

}  // namespace underway::cli
