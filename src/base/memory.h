// How much memory this process can count on.
#pragma once

#include <cstdint>
#include <filesystem>

namespace underway {

struct Memory {
  // Of the machine, or of the tightest container or service around this process. Tests give a root.
  static Memory Read(const std::filesystem::path& root = "/");

  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;  // Free, or caching files. 0 if that cannot be told.
};

}  // namespace underway
