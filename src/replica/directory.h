// Where replication keeps its files in a member's directory.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/types.h"

namespace underway::replica {

// A folder in `damaged` that is a backup, except that a file of this name stands for its manifest.
inline constexpr std::string_view kLeftOutName = "left-out";

struct Directory {
  explicit Directory(const std::filesystem::path& directory)
      : root(directory),
        log(root / "log"),
        incoming(root / "incoming"),
        install(root / "install"),
        outgoing(root / "outgoing"),
        damaged(root / "damaged"),
        behind(log / "BEHIND") {}

  // Moves `path` into `damaged`, under a name of its own. `term` is that of the log's last entry.
  void SetAside(const std::filesystem::path& path, Term term) const;
  // Likewise, but by hard links, so that `path` stays.
  void LinkAside(const std::filesystem::path& path, Term term) const;
  // For a member that has caught up in `term`. What predates a force stays, since it may be the
  // only copy of some writes. Returns whether it removed anything.
  bool RemoveSetAside(Term term) const;

  std::filesystem::path root;
  std::filesystem::path log;
  // A copy in progress, in `store`, and the entries that follow it, in `log`.
  std::filesystem::path incoming;
  // `incoming` once it is whole. From that rename on, the switch to it is finished even by a
  // restart.
  std::filesystem::path install;
  std::filesystem::path outgoing;  // Checkpoints that others are copying.
  std::filesystem::path damaged;   // Kept until this member has caught up again.
  // A note that the log fell short of the crash mark. Kept until this member has caught up.
  std::filesystem::path behind;
};

// Creates the directory, durably, if it is missing.
void MakeDirectory(const std::filesystem::path& path);
void MoveDurably(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace underway::replica
