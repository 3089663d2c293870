// Reads the notes in a member's directory.
#pragma once

#include <filesystem>
#include <string>

namespace underway::replica {

// Empty if the file is missing. Any other failure throws, since a start acts on what is missing.
std::string ReadIfPresent(const std::filesystem::path& path);

}  // namespace underway::replica
