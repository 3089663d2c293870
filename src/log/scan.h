// Reads a log's segments back after a restart. It changes no file.
//
// A frame that is missing at the very end, with no sign that it was ever synced, is a torn write
// and was never acknowledged. Any other missing frame is damage.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "log/contents.h"

namespace underway::log {

struct Scanned {
  Contents contents;
  uint64_t next_number = 1;
  std::vector<std::string> unused;  // Segments that are no part of `contents`.
  std::string damage;               // Where the first damage is. Empty if there is none.
  bool lost_tail = false;           // Damage has cost the end of the log.
};

// Damage that only costs entries up to `unneeded` leaves the log after it. Other damage leaves the
// log before it, with the newest term and vote that can be read. `from_device` bypasses the cache.
Scanned Scan(Disk& disk, const std::filesystem::path& directory, Position unneeded,
             bool from_device);

}  // namespace underway::log
