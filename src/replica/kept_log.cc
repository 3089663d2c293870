#include "replica/kept_log.h"

#include <ranges>

#include "log/disk.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

// `from` is a folder in `to`, or the other way round.
void LinkFiles(const fs::path& from, const fs::path& to) {
  log::Disk& disk = log::Disk::Real();
  for (const std::string& name : disk.List(from)) {
    // A spare is about to be written again.
    if (!fs::is_regular_file(from / name) || name.ends_with(".spare")) continue;
    disk.Remove(to / name);
    std::error_code no_links;
    fs::create_hard_link(from / name, to / name, no_links);
    if (!no_links) continue;
    fs::copy_file(from / name, to / name);
    disk.Open(to / name)->Sync();
  }
  disk.SyncDirectory(to);
}

}  // namespace

void KeepLogForItsStore(const Directory& directory) {
  directory.RemoveKeptLog();
  MakeDirectory(directory.kept_draft);
  LinkFiles(directory.log, directory.kept_draft);
  MoveDurably(directory.kept_draft, directory.kept);
}

// The fresh log's segments have the higher numbers, and hide the others until its first is gone.
void PutKeptLogBack(const Directory& directory) {
  log::Disk& disk = log::Disk::Real();
  LinkFiles(directory.kept, directory.log);
  const std::vector<std::string> names = disk.List(directory.log);
  for (const std::string& name : std::views::reverse(names)) {
    if (!fs::is_regular_file(directory.log / name) || fs::exists(directory.kept / name)) continue;
    disk.Remove(directory.log / name);
    disk.SyncDirectory(directory.log);
  }
}

}  // namespace underway::replica
