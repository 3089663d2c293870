#include "replica/directory.h"

#include <fmt/format.h>

#include "log/disk.h"
#include "raft/node_state.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

// The end of a name in `damaged`: how often the set had been forced.
std::string EpochSuffix(Term term) {
  return raft::EpochOf(term) == 0 ? "" : fmt::format(".epoch-{}", raft::EpochOf(term));
}

fs::path FreePlace(const fs::path& damaged, const fs::path& path, Term term) {
  MakeDirectory(damaged);
  for (int number = 1;; ++number) {
    fs::path place = damaged / path.filename();
    if (number > 1) place += fmt::format("-{}", number);
    place += EpochSuffix(term);
    if (!fs::exists(place)) return place;
  }
}

}  // namespace

void Directory::SetAside(const fs::path& path, Term term) const {
  MoveDurably(path, FreePlace(damaged, path, term));
}

void Directory::LinkAside(const fs::path& path, Term term) const {
  const fs::path place = FreePlace(damaged, path, term);
  fs::copy(path, place, fs::copy_options::recursive | fs::copy_options::create_hard_links);
  log::Disk::Real().SyncDirectory(place);
  log::Disk::Real().SyncDirectory(damaged);
}

bool Directory::RemoveSetAside(Term term) const {
  std::error_code ignored;
  std::vector<fs::path> replaced;
  for (const fs::directory_entry& entry : fs::directory_iterator(damaged, ignored)) {
    if (entry.path().extension() == EpochSuffix(term)) replaced.push_back(entry.path());
  }
  for (const fs::path& path : replaced) fs::remove_all(path, ignored);
  fs::remove(damaged, ignored);  // If it is empty.
  return !replaced.empty();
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
