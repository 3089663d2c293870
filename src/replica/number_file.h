// A small file of numbers, with a checksum.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace underway::replica {

// Empty if the file is missing or damaged. Throws if it cannot be read.
std::vector<uint64_t> ReadNumbers(const std::filesystem::path& path);
// Atomic and durable. False if the disk is full or the folder is missing.
bool WriteNumbers(const std::filesystem::path& path, const std::vector<uint64_t>& numbers);

}  // namespace underway::replica
