// Checkpoints of the store that others are reading: members that catch up, and backups.
//
// Invariant: nothing is held for good. A checkpoint goes when it is closed or has been idle for
// kIdleLimit, and at most kMaxOpen exist. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "replica/context.h"
#include "replica/manifest.h"

namespace underway::replica {

class Checkpoints {
 public:
  static constexpr size_t kMaxOpen = 8;
  static constexpr std::chrono::minutes kIdleLimit{2};

  struct Opened {
    Manifest manifest;
    raft::LogBase base;  // Of the log that continues it.
  };

  explicit Checkpoints(Context& context) : context_(context) {}

  // These block, and throw if this member is installing a copy or no longer has the checkpoint.
  Opened Open();
  // At most kChunkBytes, paced by Options::copy_bytes_per_second. Empty only at the end of the
  // file.
  std::string ReadFile(uint64_t id, size_t file, uint64_t offset);
  // The applied entries that follow `after`, up to about kChunkBytes.
  std::vector<raft::Entry> ReadLog(uint64_t id, raft::LogPoint after);
  void Close(uint64_t id);

  // Closes idle checkpoints. Returns the position after which the others still need the log.
  Position Tidy();

 private:
  struct Held {
    Manifest manifest;
    Position spooled = 0;
    Clock::time_point used;
  };

  void MakeRoom();
  Held& FindLocked(uint64_t id);
  std::filesystem::path PathOf(uint64_t id) const;

  Context& context_;
  std::mutex mutex_;
  std::map<uint64_t, Held> held_;
  Clock::time_point next_send_;
};

}  // namespace underway::replica
