// What the machine lets this process use: its affinity, and the limits of every control group
// around it, of version 1 or 2. Tests give a `root` for /proc and /sys.
#pragma once

#include <sched.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>

#include "runtime/resources.h"

namespace underway::runtime {

// In a second.
struct DiskCap {
  double bytes = kUnlimited;
  double operations = kUnlimited;
};

struct Machine {
  // The caps are those of the disk that holds `directory`, which need not exist yet.
  static Machine Read(const std::filesystem::path& directory = {},
                      const std::filesystem::path& root = "/");

  // The threads that can run at once without passing the quota, rounded up.
  int threads() const;
  // The running total of bytes that count against the cap on bytes, or 0 without one. The process's
  // own total would not do: it has a whole folio of the kernel's cache for each sync of the log.
  int64_t Moved(Direction direction) const;

  int cores = 1;              // That it may run on.
  double quota = kUnlimited;  // Of processor time, in cores.
  std::array<DiskCap, 2> disk{};
  std::string device;                              // As "major:minor".
  std::array<std::filesystem::path, 2> capped_by;  // The group with that cap on bytes.
};

// Those of the main thread, which is never confined to fewer than the process may use.
cpu_set_t AllowedCores();

struct Memory {
  static Memory Read(const std::filesystem::path& root = "/");

  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;  // Free, or caching files. 0 if that cannot be told.
  uint64_t free_bytes = 0;       // Not even caching files.
};

}  // namespace underway::runtime
