// What the replicated log drives. A method that throws stops the member.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <span>
#include <string>

#include "base/committed.h"
#include "base/recent_stamps.h"
#include "runtime/disk_claims.h"

namespace underway::replica {

// The numbers are sent. Releases before 0.5 take any but 0 for kEverything.
enum class Completeness : uint8_t {
  kAnything = 0,
  kEverything = 1,  // Every committed index and every migration.
  kIndexes = 2,
  kUniqueIndexes = 3,  // Those that refuse duplicates. A leader without one holds writes.
};

// What a copy of the state would leave its receiver to do, as of the jobs' checkpoints.
struct JobsLeft {
  uint64_t next_job = 0;                   // It has not heard of this one, or of later ones.
  std::map<uint64_t, uint64_t> documents;  // By unfinished job: its size, times the share left.
};

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // The last entry applied. After a restart, replay begins with the next.
  virtual Position AppliedPosition() = 0;
  // The history of that entry, which is saved atomically with its position.
  virtual History AppliedHistory() = 0;
  // Of any entry that it has applied. Any thread.
  virtual uint64_t HistoryIdAt(Position position) = 0;
  // Of the entries applied. Any thread.
  virtual const RecentStamps& stamps() = 0;
  // The first entry with events that streams may soon have to go back for. Any thread.
  virtual Position FirstEventsAhead() { return kMaxPosition; }
  // Whether this entry, which may be from before the start, still is such a one.
  virtual bool HasFreshEventsAhead(std::string_view /*payload*/) { return false; }
  // No crash takes the state back before this position. Any thread.
  virtual Position DurablePosition() = 0;
  // Of the disk that it is stored on. UpdateLedger enters its needs there. Any thread.
  virtual runtime::DiskLedger& ledger() = 0;
  virtual void UpdateLedger() = 0;
  // One step towards giving back the space of dead data, as far as the ledger's pressure calls for
  // it, and within what `room` says is left.
  // Returns false if there is nothing more to try. Any thread, one call at a time.
  virtual bool FreeDeleted(const std::function<uint64_t()>& room) = 0;
  // The set version that its contents call for, if it began as a copy. Else 0.
  virtual int LeastSetVersion() = 0;
  // Makes all that has been applied durable. Any thread.
  virtual void Sync() = 0;

  // Entries may be applied before the log has synced them. The state must not become durable past
  // `position` until a later call allows it. After the call with `last`, none will. Any thread.
  virtual void OnLogSynced(Position position, bool last) = 0;

  // A follower's committed entries, before they are handed to apply. They have only their positions
  // and payloads. It must be quick, and must not throw. The consensus thread.
  virtual void OnCommitted(std::span<const Committed> /*entries*/) {}
  // The next entries may not follow those: this member leads, or will install a copy. Likewise.
  virtual void OnCommittedBreak() {}

  // Applies consecutive entries, and returns once readers see them all. The apply thread.
  virtual void Apply(std::span<const Committed> entries) = 0;
  // The same, but it may ask `has_room` on the way, with the bytes that are due if it knows them.
  // It stops at a refusal, and returns how many entries it has applied.
  using HasRoom = std::function<bool(uint64_t bytes)>;
  virtual size_t ApplyWhile(std::span<const Committed> entries, const HasRoom& /*has_room*/) {
    Apply(entries);
    return entries.size();
  }

  // Whether this member would be the first to stand if the leader were lost. Any thread.
  virtual void SetNextToLead(bool /*next*/) {}

  // Creates `directory`, a consistent copy made of hard links, and returns its position. Any
  // thread.
  virtual Position Checkpoint(const std::filesystem::path& directory) = 0;
  // Exactly `size` bytes of one of its files, with the disk time that requests leave. What is not
  // read by `due` is then read at once. It throws Code::kNoSuchKey if they cannot be read, and the
  // member goes on. Any thread.
  virtual std::string ReadCheckpoint(const std::filesystem::path& file, uint64_t offset,
                                     size_t size, Deadline due) = 0;
  // For one of its files that the receiver found damaged: reads it, and has the state repaired if
  // it is damaged here too. Any thread.
  virtual void Recheck(const std::filesystem::path& file) = 0;

  // These two throw Code::kDataCorruptionDetected for a damaged copy, and the member goes on. The
  // first reads one file, and the second checks that the files make a whole. Any thread.
  virtual void CheckFile(const std::filesystem::path& file) = 0;
  virtual void CheckCopy(const std::filesystem::path& directory) = 0;
  // Atomically and durably becomes the copy in `directory`, which it consumes. The apply thread.
  virtual void Install(const std::filesystem::path& directory) = 0;
  // Whether this much is complete here. The more is, the better a donor this member makes.
  virtual bool Has(Completeness wanted) = 0;
  // Any thread.
  virtual JobsLeft UnfinishedJobs() = 0;
  // Whether any index refuses duplicates, complete here or not. Any thread.
  virtual bool RefusesDuplicates() = 0;
  // See MemberStatus::last_unbounded_copy. Any thread.
  virtual uint64_t LastUnboundedCopy() = 0;
  // The position at which RefusesDuplicates first saw the newest such index. Zero if that came with
  // the store, at a start or in a copy. Any thread.
  virtual Position UniqueSince() = 0;
};

}  // namespace underway::replica
