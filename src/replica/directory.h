// Where replication keeps its files in a member's directory.
#pragma once

#include <filesystem>

namespace underway::replica {

struct Directory {
  explicit Directory(const std::filesystem::path& directory)
      : root(directory),
        log(root / "log"),
        incoming(root / "incoming"),
        install(root / "install"),
        outgoing(root / "outgoing"),
        damaged(root / "damaged") {}

  // Moves `path` into `damaged`. If its name is taken it is removed instead: the member has not
  // caught up since the earlier one was set aside, so that one is worth more.
  void SetAside(const std::filesystem::path& path) const;

  // Likewise, but by hard links, so that `path` stays.
  void LinkAside(const std::filesystem::path& path) const;

  std::filesystem::path root;
  std::filesystem::path log;
  // A copy in progress, in `store`, and the entries that follow it, in `log`.
  std::filesystem::path incoming;
  // `incoming` once it is whole. From that rename on, the switch to it is finished even by a
  // restart.
  std::filesystem::path install;
  std::filesystem::path outgoing;  // Checkpoints that others are copying.
  std::filesystem::path damaged;   // Kept until this member has caught up again.
};

// Creates the directory, durably, if it is missing.
void MakeDirectory(const std::filesystem::path& path);
void MoveDurably(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace underway::replica
