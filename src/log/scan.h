// Reads a log's segments back after a restart. It changes no file.
//
// A frame that is missing at the very end, with no sign that it was ever synced, is a torn write
// and was never acknowledged. Any other missing frame is damage.
//
// Older segments are taken from their summaries, unread, so the time does not grow with the log.
// Their checksums are checked by each Log::Read instead.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "log/contents.h"

namespace underway::log {

// While a file of this name exists, damage is known to lie somewhere, and Scan reads everything.
inline constexpr std::string_view kSuspectName = "SUSPECT";
inline constexpr uint64_t kScanBytes = 32 << 20;

// Bytes that fail to read again and again, while others of the file do read, count as damaged ones.
// If none reads, that says nothing about the bytes, and it throws.
std::string ReadOrNothing(File& file, uint64_t offset, size_t size);

struct Scanned {
  Contents contents;
  uint64_t next_number = 1;
  std::vector<std::string> unused;  // Files that are no part of `contents`.
  std::string damage;               // Where the first damage is. Empty if there is none.
  bool lost_tail = false;           // Damage has cost the end of the log.
};

// Damage that only costs entries up to `unneeded` leaves the log after it. Other damage leaves the
// log before it, with the newest term and vote that can be read. `from_device` bypasses the cache.
// It reads the last segment, and those before it that fit within `read_bytes`.
Scanned Scan(Disk& disk, const std::filesystem::path& directory, Position unneeded,
             bool from_device, uint64_t read_bytes = kScanBytes);

}  // namespace underway::log
