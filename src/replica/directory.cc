#include "replica/directory.h"

#include "log/disk.h"

namespace underway::replica {

namespace fs = std::filesystem;

void Directory::SetAside(const fs::path& path) const {
  MakeDirectory(damaged);
  if (fs::exists(damaged / path.filename())) {
    fs::remove_all(path);
  } else {
    MoveDurably(path, damaged / path.filename());
  }
}

void Directory::LinkAside(const fs::path& path) const {
  MakeDirectory(damaged);
  if (fs::exists(damaged / path.filename())) return;
  fs::copy(path, damaged / path.filename(),
           fs::copy_options::recursive | fs::copy_options::create_hard_links);
}

void MakeDirectory(const fs::path& path) {
  if (fs::is_directory(path)) return;
  MakeDirectory(path.parent_path());
  fs::create_directory(path);
  log::Disk::Real().SyncDirectory(path.parent_path());
}

void MoveDurably(const fs::path& from, const fs::path& to) {
  log::Disk& disk = log::Disk::Real();
  disk.Rename(from, to);
  disk.SyncDirectory(to.parent_path());
  if (from.parent_path() != to.parent_path()) disk.SyncDirectory(from.parent_path());
}

}  // namespace underway::replica
