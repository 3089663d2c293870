#include "replica/recovery.h"

#include <algorithm>

#include "base/coding.h"
#include "base/error.h"
#include "base/logging.h"
#include "raft/node_state.h"
#include "replica/apply_thread.h"
#include "replica/base_id.h"
#include "replica/kept_log.h"
#include "replica/lineage.h"
#include "replica/pairing.h"
#include "replica/store_term.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSwitchSpareBytes = 4 << 20;  // For padding, and the next segment.

uint64_t SegmentBytes(const Options& options) {
  return std::clamp<uint64_t>(options.log_retention_bytes / 8, 64 << 10, 64 << 20);
}

// Whether the log is the one that the mark describes, and reaches it.
bool Vouches(const log::Mark::Value& mark, const log::Scanned& scanned) {
  const log::Contents& contents = scanned.contents;
  return !scanned.lost_tail && contents.nonce == mark.nonce && contents.sequence >= mark.sequence;
}

// Alone in its set, a member has committed all that its log held. Keep what is left of that.
void ApplyRemains(const log::Log& log, StateMachine& machine) {
  constexpr size_t kBatchBytes = 4 << 20;
  const Position last = log.index().last().position;
  History history = log.index().HistoryAt(machine.AppliedPosition());
  std::vector<raft::Entry> entries;
  while (!(entries = log.Read(machine.AppliedPosition() + 1, last, kBatchBytes)).empty()) {
    ApplyEntries(entries, history, machine);
  }
  machine.Sync();
}

void Explain(const log::Scanned& scanned, bool lost_only_copy, bool behind_mark) {
  if (!scanned.damage.empty()) {
    LogError("{} is damaged. {}", scanned.damage,
             lost_only_copy      ? "No other member holds the writes after the damage"
             : scanned.lost_tail ? "The rest of the log will come from the other members"
                                 : "The store already holds its entries");
  } else if (lost_only_copy) {
    LogError("this disk lacks writes that this member acknowledged, and no other member has them");
  } else if (behind_mark) {
    LogWarning("this disk is older than the one that this member last ran on");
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

// Whether the store, which is at `applied`, can go on with the log in `path`.
bool InStep(const Directory& directory, const fs::path& path, const raft::LogIndex& index,
            Position applied) {
  return index.TermAt(applied).has_value() && !IsOfOtherLog(directory, path, applied);
}

// For a log that does not fit the store: whether it may be another set's, terms and all.
bool MayBeForeign(const Directory& directory, const raft::Config& config, Position applied) {
  const uint64_t of_store = StoreTerm(directory, applied).set_id();
  if (of_store != 0 && config.founded()) return of_store != config.set_id;
  const uint64_t of_root = Lineage(directory, {}).saved_set_id();
  return IsOfOtherLog(directory, directory.log, applied) ||
         (of_root != 0 && config.founded() && of_root != config.set_id);
}

// Of the log to go on with: the kept one, if its store is back and the log has taken no entry
// since.
log::Scanned ChooseLog(const Directory& directory, Position applied, log::Mark& mark) {
  log::Scanned scanned = ScanOrUnmark(directory.log, applied, mark);
  if (!fs::exists(directory.kept)) return scanned;
  if (scanned.lost_tail || scanned.contents.index.last().term != 0) {
    directory.RemoveKeptLog();
    return scanned;
  }
  const raft::LogIndex kept = ScanOrUnmark(directory.kept, applied, mark).contents.index;
  if (!InStep(directory, directory.kept, kept, applied)) return scanned;
  LogWarning("the store that the log in {} belongs to is back, so that is the log again",
             directory.kept.string());
  raft::HardState later = scanned.contents.state;
  const bool elsewhere = scanned.contents.index.base().position > 0 || WasKeptAstray(directory);
  PutKeptLogBack(directory);
  directory.RemoveKeptLog();
  scanned = ScanOrUnmark(directory.log, applied, mark);
  raft::HardState& state = scanned.contents.state;
  // That epoch may be another set's, and would stop this one. If this member did run on the fresh
  // log, its mark does not vouch for the kept one, so it is like any member with an old disk.
  if (elsewhere && raft::EpochOf(later.term) > raft::EpochOf(state.term)) return scanned;
  if (later.term == state.term && later.vote.empty()) later.vote = state.vote;
  if (later.term >= state.term) state = later;
  return scanned;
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
  if (!fs::exists(copy) || fs::is_empty(copy)) return;
  machine.Install(copy);
  PairInstalled(directory);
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
      spool.BytesAfter(0) + kSwitchSpareBytes > room) {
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

  const std::optional<log::Mark::Value> marked = mark.Find();
  log::Mark running(RunningMarkPath(options));
  const std::optional<log::Mark::Value> ran = running.Find();
  const bool crashed_here = marked && ran && ran->nonce == marked->nonce;
  running.Remove();
  const Position opened_at = machine.AppliedPosition();
  Position applied = opened_at;
  log::Scanned scanned = ChooseLog(directory, applied, mark);
  const raft::LogIndex index = scanned.contents.index;
  const bool in_step = InStep(directory, directory.log, index, applied);
  const bool verified = marked && Vouches(*marked, scanned) && in_step;
  const bool behind_mark = marked && !Vouches(*marked, scanned);
  const bool only_voter =
      (index.config().founded() ? index.config().Voters().size() : options.members.size()) == 1;
  // The mark proves a loss only if it is this log's, or of a run that crashed in this directory.
  if (only_voter && behind_mark && (marked->nonce == scanned.contents.nonce || crashed_here)) {
    log::Disk::Real().Replace(directory.behind, "");
  }
  if (!verified) mark.Remove();

  const bool had_log = scanned.next_number > 1;
  // With others in `--members`, the set may have grown since this log, and they are asked first.
  const bool lost_only_copy =
      only_voter &&
      (scanned.lost_tail || (options.members.size() == 1 && fs::exists(directory.behind)));
  Explain(scanned, lost_only_copy, behind_mark);
  const bool lost_log = !had_log && ((applied > 0 && !restoring) || fs::exists(directory.logged) ||
                                     fs::exists(directory.damaged));
  if (lost_log) {
    LogError(
        "{} holds no log, though this member has had one. If that is a mount, stop the member and "
        "mount it",
        directory.log.string());
  }
  // Such a disk must not help to found a new set.
  scanned.contents.state.knows_commit |= lost_only_copy || lost_log;
  if (had_log && !in_step) {
    LogWarning(
        "the store, at {}, does not fit the log, which holds {} to {}, so the log starts afresh. "
        "If {} is not mounted, or is the wrong disk, stop the member and mount the right one",
        applied, index.base().position, index.last().position, directory.store.string());
    const bool astray = Lineage(directory, {}).saved_set_id() != index.config().set_id;
    if (index.last().term != 0) KeepLogForItsStore(directory, astray);
    scanned.contents.state.knows_commit = true;
  }
  if (had_log && !in_step && MayBeForeign(directory, index.config(), applied)) {
    // A fresh log names no set, so the others would take its term. One of a later epoch would tell
    // them all that they had been forced out. Without a term it is like a log that was lost.
    scanned.contents.state = {.knows_commit = true};
    directory.KeepLogAside(std::nullopt);
  } else if (had_log && (scanned.lost_tail || !in_step)) {
    directory.KeepLogAside(index.last().term);
  }

  const uint64_t nonce = verified ? marked->nonce : RandomNonzero();
  std::shared_ptr<log::Log> log = OpenLog(options, directory.log, std::move(scanned));
  if (lost_only_copy && in_step) {
    // An empty log that knows of a commit waits for an operator, who is told of the loss.
    ApplyRemains(*log, machine);
    applied = machine.AppliedPosition();
  }
  const bool unnamed = applied > 0 && index.last().term == 0 && index.config().base_id == 0;
  if (in_step && !lost_only_copy && !unnamed) {
    log->Begin(nonce);
  } else {
    log->Reset(nonce, {.point = {.term = 0, .position = applied},
                       .config = {.base_id = applied > 0 ? base_id : 0}});
  }
  const LogAge age = !had_log || !in_step || lost_only_copy ? LogAge::kNew
                     : verified                             ? LogAge::kCurrent
                                                            : LogAge::kMayBeOld;
  Pair(directory, age, log->index(), opened_at, applied);
  // Only now: without a log, nothing else tells a restored store from one that has lost its log.
  if (restoring) RemoveInstall(directory);
  NoteLogged(directory);
  if (lost_only_copy) log::Disk::Real().Remove(directory.behind);
  if (options.members.size() == 1) running.Publish(nonce);
  return {log, {log->state(), log->index(), applied, nonce, verified}};
}

}  // namespace underway::replica
