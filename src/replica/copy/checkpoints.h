// Checkpoints of the store that others are reading: members that catch up, and backups.
//
// Invariant: nothing is held for good. A checkpoint goes when it is closed or has been idle for too
// long, and at most kMaxOpen exist. One that a member is copying outlives a restart. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <span>
#include <string>

#include "replica/copy/manifest.h"
#include "replica/resources.h"
#include "replica/status.h"
#include "runtime/token_bucket.h"

namespace underway::replica {

class Checkpoints {
 public:
  static constexpr size_t kMaxOpen = 8;
  static constexpr int kMaxGivenUp = 2;
  static constexpr std::chrono::minutes kIdleLimit{2};
  // And for as long again as it has been in use, since its receiver waits for so long.
  static constexpr std::chrono::minutes kMemberIdleLimit{15};

  struct Opened {
    Manifest manifest;
    raft::LogBase base;  // Of the log that continues it.
  };

  // Takes up those that an earlier run kept for members, and removes the rest.
  explicit Checkpoints(Resources& resources);

  // These block, and throw if this member is installing a copy or no longer has the checkpoint.
  // `receiver` is empty for a backup. A member has one checkpoint here at a time.
  // `with_log_tail` adds the entries that the store lacks, and makes the position the last one's.
  Opened Open(const MemberId& receiver = {}, bool with_log_tail = false);
  // At most kChunkBytes, paced by Options::copy_bytes_per_second. Empty only at the end of the
  // file.
  std::string ReadFile(uint64_t id, size_t file, uint64_t offset);
  // The committed entries that follow `after`, until they reach kChunkBytes. Throws
  // Code::kNoSuchKey if they have been trimmed.
  std::vector<raft::Entry> ReadCommitted(raft::LogPoint after);
  // The same, and the log keeps the rest for a while.
  std::vector<raft::Entry> ReadLog(uint64_t id, raft::LogPoint after);
  // See StateMachine::Recheck.
  void Recheck(uint64_t id, size_t file);
  void Close(uint64_t id);
  // Saves the store and the end of the log, whose last entry is of `term`. See kLeftOutName.
  void SetAside(std::string_view name, Term term);

  // Closes checkpoints until they alone keep at most `bytes` of the store's old files.
  void Limit(uint64_t bytes);
  // Whether a copy advances whose receiver has had kMaxGivenUp given up by Limit since it last
  // served. The set must then not grow: deletes alone replace only so many files, so a copy ends.
  // Not if `room` would hold every file that the copy has yet to fetch. See IsWorthAStandstill.
  bool NeedsStandstill(std::span<const MemberStatus> members, uint64_t room);
  // Closes idle checkpoints. Returns the position after which the others still need the log.
  Position Tidy(std::span<const MemberStatus> members);

 private:
  struct Held {
    Manifest manifest;
    MemberId receiver;
    Position spooled = manifest.position;
    Clock::time_point spooled_at = Clock::now();
    Clock::time_point used = Clock::now();
    Clock::time_point opened = used;
    std::pair<size_t, uint64_t> furthest{};  // The file and offset that were asked for.
    Clock::time_point advanced = used;
  };

  void Load(const std::filesystem::path& record);
  void MakeRoom(const MemberId& receiver);
  Held& FindLocked(uint64_t id);
  std::filesystem::path PathOf(uint64_t id) const;
  std::filesystem::path RecordOf(uint64_t id) const;

  Resources& resources_;
  std::mutex mutex_;
  std::map<uint64_t, Held> held_;
  std::map<MemberId, int> given_up_;  // By receiver.
  runtime::TokenBucket sends_;
  size_t chunk_bytes_ = kChunkBytes;  // Less while the disk is slow.
};

}  // namespace underway::replica
