// Bounds the log on disk, and clears away what catching up has left behind.
//
// Invariant: no entry is trimmed before the store holds it durably. Beyond that the log keeps
// Options::log_retention_bytes, and more, up to a limit, while another member still needs it. Every
// member keeps that, since any may be the next to lead.
//
// What it trims joins the history, which is kept for Options::history_time as far as room allows.
//
// It also acts for the log in the ledger of disk space, and tells the set when this member is short
// of space. The history gives way first, then the log, and then dead data.
//
// Trimming never waits for a flush, so what is not yet flushed is bounded by the store's memtables.
// What is not yet applied is bounded by refusing writes on a leader, and entries on a follower.
//
// The log's beginning goes early, once every member has it, so that an empty member copies a store.
// If it replayed the set's whole history instead, it would serve while it built every index again.
#pragma once

#include "replica/copy/checkpoints.h"
#include "replica/log_reserve.h"
#include "replica/resources.h"
#include "replica/space.h"
#include "replica/status_tracker.h"

namespace underway::replica {

class Retention {
 public:
  static constexpr uint64_t kGraceBytes = uint64_t{256} << 20;
  // With Options::log_stretches the limit is this share of the room that the log could have.
  static constexpr uint64_t kDiskShare = 5;
  static constexpr uint64_t kStretchLimitBytes = uint64_t{64} << 30;
  // The most log that a restart replays, give or take one flush.
  static constexpr uint64_t kReplayBytes = uint64_t{384} << 20;

  Retention(Resources& resources, Checkpoints& checkpoints, StatusTracker& tracker,
            LogReserve& log_reserve)
      : resources_(resources),
        checkpoints_(checkpoints),
        tracker_(tracker),
        log_reserve_(log_reserve) {}

  // Blocks until the task threads stop.
  void Run();
  // False while the entries that wait for apply take more room than the disk has left. The store
  // will need that room for them. Any thread.
  bool TakesEntries() const { return takes_entries_; }
  // False while more in the memtables might not fit on the disk. A flush then lets the log be
  // trimmed, and so a long log is applied in whatever room there is. Any thread.
  bool HasRoomToApply();
  // Whether the entries that wait for apply are about to take the log past its limit. Any thread.
  bool Backlogged() const { return backlogged_; }

 private:
  Position NeededByMembers(Position base) const;
  Position HeldByAll() const;
  uint64_t LimitBytes(uint64_t held_bytes) const;
  void Guard(const std::function<void()>& work);
  void InBackground(const char* name, std::atomic<bool>& running, std::function<void()> work);
  void FreeDeleted();
  uint64_t FlushableBytes() const;
  uint64_t FreeOnLogDisk() const;
  uint64_t KeptBytes() const;
  Room MeasureRoom(uint64_t unapplied) const;
  void MeasureSpace(const raft::Status& status, uint64_t counted);
  Position BeforeEarlierEvents(const log::Log& log, Position until);
  void Trim(const raft::Status& status, Position needed);
  size_t KeepAsHistory(const log::Log& log, Position base);
  void ShrinkHistory();
  void Sweep(const raft::Status& status);

  Resources& resources_;
  Checkpoints& checkpoints_;
  StatusTracker& tracker_;
  LogReserve& log_reserve_;
  runtime::DiskLedger& ledger_ = resources_.machine.ledger();
  std::atomic<bool> sweeping_ = false;  // FreeDeleted is finding work on a full disk.
  Clock::time_point freed_at_ = Clock::now();
  uint64_t logged_since_freeing_ = 0;
  std::atomic<uint64_t> owed_ = 0;  // To the writes under way.
  std::atomic<uint64_t> flushable_bytes_ = FlushableBytes();
  Inflow inflow_;
  Position measured_at_ = kMaxPosition;
  Deadline jobs_had_room_at_ = Clock::now();
  std::atomic<bool> tight_ = false;  // The disk is short of space, or soon will be.
  uint64_t room_ = 0;                // Before it is.
  std::optional<raft::LogPoint> last_;
  // Since the start or the last copy. Only growth beyond that is a backlog: a copy brings a long
  // log, and a member that took no entries while it applied those would need another copy.
  uint64_t least_unapplied_ = UINT64_MAX;
  // The machine knows nothing of events in the entries that it had applied at the start.
  const Position applied_at_start_ = resources_.machine.AppliedPosition();
  const Deadline search_until_ = Clock::now() + std::chrono::minutes(2);
  Position searched_ = 0;
  bool swept_ = false;
  std::atomic<bool> flushing_ = false;
  std::atomic<bool> freeing_ = false;
  std::atomic<bool> compressing_ = false;
  std::atomic<bool> takes_entries_ = true;
  std::atomic<bool> backlogged_ = false;
};

}  // namespace underway::replica
