// A member's committed state, on RocksDB with its write-ahead log off. Thread-safe.
//
// Invariant: memtables are flushed only between steps and with no layer, all families at once.
// After any crash the store is therefore exactly as some step left it, no earlier than the last
// barrier, and replay from its position repeats nothing. Only ingests and freeing outlive a later
// step's loss.
//
// After a failed write or flush the store stops: reads go on, and every change throws that error
// until it is reopened.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <span>

#include "base/error.h"
#include "base/types.h"
#include "engine/files.h"
#include "runtime/disk_claims.h"
#include "runtime/resources.h"
#include "store/columns/options.h"
#include "store/files/table_writer.h"
#include "store/snapshot.h"
#include "store/step.h"

namespace underway::store {

class FinishedIndexes;

struct Options {
  std::filesystem::path directory;  // The store's alone. Created if missing.
  uint64_t cache_bytes = 0;         // 0: by the machine's memory. Memtables follow it.
  int threads = 0;                  // For flushes and compactions. 0: by the number of cores.
  std::shared_ptr<runtime::Scheduler> scheduler = runtime::MakeScheduler();
  rocksdb::Env* env = nullptr;                                    // Tests put their faults here.
  Clock::duration settle_pause = std::chrono::microseconds(300);  // Before each slice of a layer.
  bool fills_small_collections =
      true;                // See Step::Fill. Tests turn it off to run jobs on few data.
  bool finds_gaps = true;  // See GapFinder and Tidier.
  // Called, on any thread and perhaps often, when the store stops or a read meets a damaged table.
  // It must not call the store. A damaged side buffer is left to its job.
  std::function<void(const Error&)> on_fault = [](const Error&) {};
  ColumnOptions columns;
  std::filesystem::path reserve_file;  // On the same disk. See runtime::DiskLedger.
  int set_version = 0;                 // Until Store::FollowSetVersion.
};

struct Statistics {
  uint64_t cache_bytes = 0;
  uint64_t cache_capacity_bytes = 0;
  uint64_t memtable_bytes = 0;
  uint64_t table_bytes = 0;
  uint64_t pending_compaction_bytes = 0;
  bool writes_slowed = false;  // Compaction is behind.
  int postponed_compactions = 0;
  ColumnCoverage columns;
};

// What to report when a change finds the store inconsistent though no read met a damaged file. The
// fault may lie in the log, and then every member has it: none must set its store aside.
Error Misfit(const Error& cause);

class Store {
 public:
  // Throws Code::kUnsupportedFormat if the directory is newer than this binary, and leaves it
  // untouched. Throws Code::kDataCorruptionDetected if it is damaged.
  explicit Store(const Options& options);
  // Flushes if it can.
  ~Store();

  // Throws as the constructor would for a newer directory. Writes nothing.
  static void CheckVersion(const std::filesystem::path& directory);

  // The state after the last step. Cheap.
  std::shared_ptr<const Snapshot> Current() const;

  // Runs `edit` on the calling thread with no other step running, writes it and publishes it.
  // Apply waits meanwhile, so keep it under a millisecond or so. Not durable before a barrier.
  void Run(const std::function<void(Step&)>& edit);

  // Writes about this much of the layer that is settling, in one step, and returns whether none is
  // left. A thread of the store's own calls it.
  static constexpr uint64_t kWholeLayer = UINT64_MAX;
  bool Settle(uint64_t max_bytes = kWholeLayer);
  // All those of the layer that is settling, or 0. Cheap.
  size_t SettlingKeys() const;

  // Returns once every step that has returned is durable. Steps go on meanwhile.
  // Concurrent calls share a flush.
  void Barrier();
  Position DurablePosition() const;
  // A flush that would take DurablePosition past `position` waits, and steps with it, until a later
  // call allows it. After the call with `last` it is refused instead, and a barrier throws. Cheap.
  void LimitFlushes(Position position, bool last);

  // Durably adds finished tables to targets in buffer mode, after a barrier if their layout needs
  // one. It never waits for a memtable; steps pause for one manifest write, so pass many at once.
  // A repeat with the same entries is harmless. Snapshots show them from the next step on.
  // Throws Code::kIndexBuildAborted if a target is gone.
  //
  // With kSkip, which is for indexes, a crash can leave the tables ahead of the store. They are
  // then freed if their target is lost too. If it is not, its job must notice them.
  enum class Flush { kFirst, kSkip };
  void Ingest(std::span<TableWriter> tables, Flush flush = Flush::kFirst);
  // After an ingest above other tables of the target, which may have landed in level 0. It opens a
  // level for the next ones. While it returns false, more could stall writes.
  bool MakeWayForIngests(Family family);
  FinishedIndexes& finished_indexes();

  // While the result lives, large compactions wait, unless writes are heavy. See postponer.h.
  [[nodiscard]] std::shared_ptr<void> PostponeCompactions();

  runtime::Scheduler& scheduler() const;

  // Valid until Install, so only for jobs, which are stopped before it.
  engine::Files& files();
  // The same files, which stay valid across an Install for as long as the result lives.
  std::shared_ptr<const engine::Files> HoldFiles() const;

  // Creates `directory`, on the same file system: hard links to the state after a barrier, and to
  // files(). It has one subdirectory, and no file in it changes. Returns its position.
  Position Checkpoint(const std::filesystem::path& directory);
  // Marks a checkpoint so that releases before `set_version` refuse it.
  void MarkCheckpoint(const std::filesystem::path& directory, int set_version) const;
  // Its tables may use what every member of that version reads. Cheap.
  void FollowSetVersion(int set_version);
  // The set version that its tables need, or that the checkpoint that it began as did, or 0.
  int LeastSetVersion() const;
  // Durably becomes the checkpoint in `directory`, whose files must be synced. One rename consumes
  // it: after a crash, it is either still there or installed. One that does not open is refused
  // before that; check.h finds other damage. Older snapshots stay readable. Jobs must be stopped.
  void Install(const std::filesystem::path& directory);

  // For a file of a checkpoint that its receiver found damaged. The fault may be the receiver's, so
  // this reads the file, and calls Options::on_fault only if it is damaged here too.
  void Recheck(const std::filesystem::path& file) const;
  // Likewise for the side buffers, whose damage a read leaves to their jobs.
  void RecheckSideBuffers() const;

  // For a job that has lost data which the store cannot do without.
  void ReportDamage(const Error& damage) const;

  // Gives back the tables that hold only keys of a side buffer below `key`. Nothing may read those
  // again, even after a crash.
  void FreeBelow(Prefix side, std::string_view key);

  // Frees the garbage that no open snapshot can see, and returns whether none is left. A thread of
  // the store's own calls it when there is work, and after a restart.
  bool FreeGarbage();
  // The part of that which frees the documents that have moved. It waits briefly for requests.
  void FreeMoved();
  // Whether it has yet to free some documents that have moved, as for an open snapshot.
  bool KeepsMoved() const;

  // One step towards giving back the space of old versions and of deleted or dropped data, if there
  // is too much of it for this pressure. It never takes more than `room` says is left. Returns
  // false if there is nothing more to try. One call at a time.
  bool FreeDeleted(const std::function<uint64_t()>& room,
                   runtime::Pressure pressure = runtime::Pressure::kFull);
  // Whether the last such step, under at least this pressure, found a snapshot in its way.
  bool WantsClosed(const Snapshot& snapshot, runtime::Pressure least) const;
  bool WantsAnyClosed(runtime::Pressure least) const;

  // Has every column file written again, for a caller that found one to disagree with its table.
  void DiscardColumns(const Error& cause);

  // Of the store's disk.
  const std::shared_ptr<runtime::DiskLedger>& ledger() const;
  // Enters what the next compactions need, and returns the ledger.
  runtime::DiskLedger& UpdateLedger() const;

  Statistics statistics() const;

 private:
  friend class DurableSnapshot;
  friend class FinishedIndexes;
  friend class GapFinder;
  friend class Tidier;
  friend class TableWriter;
  struct State;

  std::shared_ptr<Database> database() const;

  std::unique_ptr<State> state_;
};

}  // namespace underway::store
