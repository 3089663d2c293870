// The users of disk space, in the order of disk_ledger.h. Headers include this and not the ledger.
#pragma once

#include <cstdint>
#include <filesystem>

namespace underway::runtime {

class DiskLedger;

enum class Claim : uint8_t {
  kFlushes,      // Of what has been applied. Only a flush lets the log be trimmed.
  kLog,          // New entries, and applying them.
  kCompactions,  // One that does not fit is given up.
  kWrites,       // Inserts and updates are refused without room. Deletes and drops are not.
  kBegunJobs,    // An unfinished index or copy is discarded without room.
  kSorts,        // Of queries.
  kJobs,         // A job waits without room.
  kOldLog,       // Applied entries, kept for other members and as history.
  kColumns,
  kDeletedFiles,  // They give back their space gradually only while there is room.
};

// How badly the space of dead data is wanted.
enum class Pressure : uint8_t {
  kNone,
  kTight,  // There is no room for old log.
  kFull,   // There is none for writes, or a job would have to start again.
};

// What an unprivileged process may still write to the disk that holds `path`.
uint64_t AvailableBytes(const std::filesystem::path& path);

}  // namespace underway::runtime
