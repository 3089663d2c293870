#include "replica/recovery.h"

#include <algorithm>

#include "base/coding.h"
#include "base/error.h"
#include "base/logging.h"
#include "replica/apply_thread.h"
#include "replica/base_id.h"
#include "replica/kept_log.h"
#include "replica/lineage.h"
#include "replica/log_reserve.h"
#include "replica/old_notes.h"
#include "replica/recovery_plan.h"
#include "runtime/disk_ledger.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

uint64_t SegmentBytes(const Options& options) {
  return std::clamp<uint64_t>(options.log_retention_bytes / 8, 64 << 10, 64 << 20);
}

void ApplyLog(const log::Log& log, StateMachine& machine) {
  constexpr size_t kBatchBytes = 4 << 20;
  const Position last = log.index().last().position;
  History history = log.index().HistoryAt(machine.AppliedPosition());
  std::vector<raft::Entry> entries;
  while (!(entries = log.Read(machine.AppliedPosition() + 1, last, kBatchBytes)).empty()) {
    ApplyEntries(entries, history, machine);
  }
  machine.Sync();
}

void SwitchLogFiles(const Directory& directory) {
  if (!fs::exists(directory.install / "log")) return;
  directory.KeepLog(directory.install / "old-log");
  directory.PutLog(directory.install / "log");
}

// Whether `install` is a backup that `underway restore` has left, and not a copy of a member.
bool IsRestoring(const Directory& directory) {
  const auto is_segment = [](const fs::directory_entry& entry) {
    return entry.path().extension() == fs::path(log::SegmentName(0)).extension();
  };
  return fs::exists(directory.install) && !fs::exists(directory.install / "log") &&
         !fs::exists(directory.install / "old-log") && !fs::exists(directory.logged) &&
         (!fs::exists(directory.log) ||
          std::ranges::none_of(fs::directory_iterator(directory.log), is_segment));
}

void InstallStore(const Directory& directory, StateMachine& machine) {
  const fs::path copy = directory.install / "store";
  if (fs::exists(copy) && !fs::is_empty(copy)) machine.Install(copy);
  if (fs::exists(directory.install)) RemoveOldNotes(directory.store);
}

void RemoveInstall(const Directory& directory) {
  fs::remove_all(directory.install);
  log::Disk::Real().SyncDirectory(directory.shelf);
}

// A member on a full disk must still start. Its store then tells that it has had a log.
void NoteLogged(const Directory& directory) try {
  if (fs::exists(directory.logged)) return;
  log::Disk::Real().Open(directory.logged);
  log::Disk::Real().SyncDirectory(directory.root);
} catch (const Error& error) {
  if (error.code() != Code::kOutOfDiskSpace) throw;
}

void FinishInstall(const Directory& directory, StateMachine& machine) {
  SwitchLogFiles(directory);
  const fs::path old_log = directory.install / "old-log";
  try {
    SwitchStore(directory, machine);
  } catch (const Error& error) {
    // Without a log it is a restored backup, which no other member can replace.
    if (error.code() != Code::kDataCorruptionDetected || !fs::exists(directory.install / "store") ||
        (!directory.HasLog() && !fs::exists(old_log))) {
      throw;
    }
    LogError("the copy that was being installed is damaged: {}", error.what());
    // The old store stays, so it needs its own log.
    if (fs::exists(old_log)) directory.PutLog(old_log);
    fs::remove_all(directory.install);
  }
}

// A sync that fails here may be the only report that the last run's write never reached the device.
log::Scanned ScanOrUnmark(const fs::path& path, Position applied, log::Mark& mark) {
  try {
    return log::Scan(log::Disk::Real(), path, applied, !mark.Find());
  } catch (const std::exception&) {
    mark.Remove();
    throw;
  }
}

StoreFacts DescribeStore(const Directory& directory, StateMachine& machine) {
  const Position position = machine.AppliedPosition();
  const History saved = machine.AppliedHistory();
  if (saved.term != 0 || saved.id != 0) return {position, saved, true};
  return {position, NotedHistory(directory.store, position), false};
}

LogFacts DescribeLog(const Directory& directory, const StoreFacts& store, const fs::path& path,
                     const log::Scanned& scanned) {
  const log::Contents& contents = scanned.contents;
  return {
      .exists = scanned.next_number > 1,
      .state = contents.state,
      .index = contents.index,
      .end = {contents.nonce, contents.sequence},
      .lost_tail = scanned.lost_tail,
      .noted_behind = fs::exists(path / directory.behind.filename()),
      .of_other_store = !store.stamped && NotedAsOtherLog(directory.store, store.position, path)};
}

void Explain(const Directory& directory, const RecoveryPlan& plan, const log::Scanned& scanned,
             Position applied) {
  if (plan.put_kept_back) {
    LogWarning("the store that the log in {} belongs to is back, so that is the log again",
               directory.kept.string());
  }
  if (!scanned.damage.empty()) {
    LogError("{} is damaged. {}", scanned.damage,
             plan.lost_only_copy ? "No other member holds the writes after the damage"
             : scanned.lost_tail ? "The rest of the log will come from the other members"
                                 : "The store already holds its entries");
  } else if (plan.lost_only_copy) {
    LogError("this disk lacks writes that this member acknowledged, and no other member has them");
  } else if (plan.behind_mark) {
    LogWarning("this disk is older than the one that this member last ran on");
  }
  if (plan.lost_log) {
    LogError(
        "{} holds no log, though this member has had one. If that is a mount, stop the member and "
        "mount it",
        directory.log.string());
  }
  if (plan.misfit) {
    const raft::LogIndex& index = scanned.contents.index;
    LogWarning(
        "the store, at {}, does not fit the log, which holds {} to {}, so the log starts afresh. "
        "If {} is not mounted, or is the wrong disk, stop the member and mount the right one",
        applied, index.base().position, index.last().position, directory.store.string());
  }
}

// The steps that come before the log is opened, but for the kept log's return.
void Prepare(const Directory& directory, const RecoveryPlan& plan, Term last_term,
             log::Mark& mark) {
  using enum RecoveryPlan::SetAside;
  if (plan.remove_kept) directory.RemoveKeptLog();
  if (plan.note_behind) log::Disk::Real().Replace(directory.behind, "");
  if (!plan.verified) mark.Remove();
  if (plan.keep_log) KeepLogForItsStore(directory);
  if (plan.set_log_aside == kUntilCaughtUp) directory.KeepLogAside(last_term);
  if (plan.set_log_aside == kForTheOperator) directory.KeepLogAside(std::nullopt);
}

}  // namespace

uint64_t RandomNonzero() { return Load<uint64_t>(RandomBytes(sizeof(uint64_t)).data()) | 1; }

std::shared_ptr<log::Log> OpenLog(const Options& options, const fs::path& path,
                                  log::Scanned scanned) {
  MakeDirectory(path);
  return std::make_shared<log::Log>(log::Disk::Real(), path, std::move(scanned),
                                    SegmentBytes(options));
}

void RequireRoomForLog(const Options& options, const log::Log& spool) {
  const Directory directory(options.directory);
  if (!directory.LogIsApart()) return;
  uint64_t old_bytes = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory.log)) {
    if (entry.is_regular_file()) old_bytes += entry.file_size();
  }
  uint64_t room = old_bytes + options.free_bytes(directory.log);
  std::error_code none_kept;  // The switch removes that log too.
  for (const fs::directory_entry& entry : fs::directory_iterator(directory.kept, none_kept)) {
    if (entry.is_regular_file() && entry.hard_link_count() == 1) room += entry.file_size();
  }
  if (old_bytes > options.free_bytes(directory.shelf) ||
      spool.BytesAfter(0) >= runtime::DiskLedger::RoomIn(room, runtime::Claim::kLog)) {
    Fail(Code::kOutOfDiskSpace, "there is no room to put the copy's log in {}",
         directory.log.string());
  }
}

std::shared_ptr<log::Log> SwitchLog(const Options& options, std::shared_ptr<log::Log> spool) {
  const Directory directory(options.directory);
  SwitchLogFiles(directory);
  if (!directory.LogIsApart()) {
    spool->OnDirectoryMoved(directory.log);
    return spool;
  }
  log::Scanned scanned = log::Scan(log::Disk::Real(), directory.log, 0, /*from_device=*/false);
  if (scanned.contents.sequence != spool->sequence()) {
    Fail(Code::kDataCorruptionDetected, "the log in {} differs from what was put there",
         directory.log.string());
  }
  std::shared_ptr<log::Log> log = OpenLog(options, directory.log, std::move(scanned));
  log->Begin(spool->nonce());
  return log;
}

void SwitchStore(const Directory& directory, StateMachine& machine) {
  InstallStore(directory, machine);
  RemoveInstall(directory);
}

fs::path RunningMarkPath(const Options& options) {
  return log::Mark::PathFor(
      fmt::format("{}\n{}\n{}", options.directory.string(), options.set_name, options.self));
}

Recovery Recover(const Options& options, log::Mark& mark, StateMachine& machine) {
  const Directory directory(options.directory);
  directory.MoveToShelf();
  ReleaseRoomToStart(directory.log);
  const bool restoring = IsRestoring(directory);
  const uint64_t base_id = restoring ? RestoredId(directory) : RandomNonzero();
  if (restoring) {
    mark.Remove();  // It is of another set.
    InstallStore(directory, machine);
  } else {
    FinishInstall(directory, machine);
  }
  // A checkpoint shares its files with the store.
  if (fs::exists(directory.damaged)) fs::remove_all(directory.outgoing);
  MakeDirectory(directory.log);

  log::Mark running(RunningMarkPath(options));
  const std::optional<log::Mark::Value> marked = mark.Find(), ran = running.Find();
  running.Remove();
  StoreFacts store = DescribeStore(directory, machine);
  log::Scanned scanned = ScanOrUnmark(directory.log, store.position, mark);
  RecoveryFacts facts{.store = store,
                      .log = DescribeLog(directory, store, directory.log, scanned),
                      .mark = marked,
                      .crashed_here = marked && ran && ran->nonce == marked->nonce,
                      .has_had_log = fs::exists(directory.logged) || fs::exists(directory.damaged),
                      .directory_set_id = Lineage(directory, {}).saved_set_id(),
                      .restoring = restoring,
                      .seeds = options.members.size()};
  if (fs::exists(directory.kept) && !facts.log.has_held_entries()) {
    facts.kept = DescribeLog(directory, store, directory.kept,
                             ScanOrUnmark(directory.kept, store.position, mark));
  }

  const RecoveryPlan plan = PlanRecovery(facts);
  if (plan.put_kept_back) {
    PutKeptLogBack(directory);
    scanned = ScanOrUnmark(directory.log, store.position, mark);
  }
  Explain(directory, plan, scanned, store.position);
  Prepare(directory, plan, scanned.contents.index.last().term, mark);
  const uint64_t nonce = plan.verified ? scanned.contents.nonce : RandomNonzero();
  scanned.contents.state = plan.state;
  std::shared_ptr<log::Log> log = OpenLog(options, directory.log, std::move(scanned));
  if (plan.apply_log) {
    ApplyLog(*log, machine);
    store = DescribeStore(directory, machine);
  }
  if (plan.reset_log) {
    log->Reset(nonce, FreshBase(store, base_id));
    RemoveOldNotes(directory.log);
  } else {
    log->Begin(nonce);
  }
  if (directory.LogIsApart()) KeepRoomToStart(directory.log);
  // Only now: without a log, nothing else tells a restored store from one that has lost its log.
  if (restoring) RemoveInstall(directory);
  NoteLogged(directory);
  if (plan.lost_only_copy) log::Disk::Real().Remove(directory.behind);
  if (options.members.size() == 1) running.Publish(nonce);
  return {log, {log->state(), log->index(), store.position, nonce, plan.verified}, store.history};
}

}  // namespace underway::replica
