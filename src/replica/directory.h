// Where replication keeps its files in a member's directory.
//
// `log` and `store` may each be a mount or a link of its own. Such a one is never renamed, and no
// file can be moved or linked into it or out of it.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "base/types.h"

namespace underway::replica {

// A folder in `damaged` that is a backup, except that a file of this name stands for its manifest.
// That holds DigestLogTail, or nothing if a release before 0.6.1 wrote it.
inline constexpr std::string_view kLeftOutName = "left-out";
inline constexpr std::string_view kLoggedName = "LOGGED";
// In a backup, and in the directory that it is restored into: the Origin of its data, if known.
// A second line has the seconds of that set's cluster time.
inline constexpr std::string_view kOriginName = "ORIGIN";

struct Directory {
  explicit Directory(const std::filesystem::path& directory);

  bool HasLog() const;
  // Whether the log's files must be copied to reach `shelf`, or to come from there.
  bool LogIsApart() const;
  // Makes `to`, on the shelf, hold the log. PutLog must follow.
  void KeepLog(const std::filesystem::path& to) const;
  // Makes `from`, on the shelf, the log. After a crash, repeat it if `from` is still there.
  void PutLog(const std::filesystem::path& from) const;
  // Takes over what was left in `root` before the store had a place of its own.
  void MoveToShelf() const;

  // Moves `path` into `damaged`, under a name of its own. `term` is that of the log's last entry.
  void SetAside(const std::filesystem::path& path, Term term) const;
  // Likewise for the log, which also stays.
  // One that may be another set's has no term, and stays until the operator removes it.
  void KeepLogAside(std::optional<Term> term) const;
  // For a member that has caught up in `term`. What predates a force stays, since it may be the
  // only copy of some writes. Returns whether it removed anything.
  bool RemoveSetAside(Term term) const;
  void RemoveKeptLog() const;

  std::filesystem::path root;
  std::filesystem::path log;
  std::filesystem::path history;  // Inside `log`. See log/history.h.
  std::filesystem::path store;
  // Holds the next four, which share files with the store: `root`, or `store` if that is apart.
  std::filesystem::path shelf;
  // A copy in progress, in `store`, and the entries that follow it, in `log`.
  std::filesystem::path incoming;
  // `incoming` once it is whole. From that rename on, the switch to it is finished even by a
  // restart.
  std::filesystem::path install;
  std::filesystem::path outgoing;  // Checkpoints that others are copying.
  std::filesystem::path damaged;   // Kept until this member has caught up again.
  // A note that the log fell short of the crash mark. Kept until this member has caught up.
  std::filesystem::path behind;
  // A log that waits for its store, and its name while it is not whole. See kept_log.h.
  std::filesystem::path kept;
  std::filesystem::path kept_draft;
  // A note that there has been a log. It lies outside `log`, so it stays if that is not mounted.
  // It holds the Lineage.
  std::filesystem::path logged;
};

// Whether a directory holds no more than a new file system does.
bool IsBlank(const std::filesystem::path& path);
// Creates the directory, durably, if it is missing.
void MakeDirectory(const std::filesystem::path& path);
void MoveDurably(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace underway::replica
