#include "replica/directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "log/disk.h"
#include "raft/node_state.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHistoryName = "history";
constexpr const char* kLostAndFound = "lost+found";
constexpr const char* kKeptName = "kept";

// Two mounts of one device cannot share files either.
auto MountOf(const fs::path& path) {
  struct statx found{};
  statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &found);
  return std::tuple(found.stx_dev_major, found.stx_dev_minor, found.stx_mnt_id);
}

bool IsApart(const fs::path& path) {
  return fs::is_symlink(path) ||
         (fs::exists(path) && MountOf(path) != MountOf(path.parent_path() / "."));
}

void CopyFiles(const fs::path& from, const fs::path& to) {
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const fs::path copy = to / entry.path().filename();
    if (copy.filename() == kLostAndFound || copy.stem() == kKeptName) continue;
    if (copy.filename() == kHistoryName) continue;  // It may be huge, and no recovery needs it.
    if (entry.is_directory()) {
      MakeDirectory(copy);
      CopyFiles(entry.path(), copy);
    } else {
      fs::copy_file(entry.path(), copy);
      log::Disk::Real().Open(copy)->Sync();
    }
  }
  log::Disk::Real().SyncDirectory(to);
}

// `to` appears whole, or not at all.
void CopyDurably(const fs::path& from, const fs::path& to) {
  const fs::path draft = to.parent_path() / "draft";
  fs::remove_all(draft);
  MakeDirectory(draft);
  CopyFiles(from, draft);
  MoveDurably(draft, to);
}

// The end of a name in `damaged`: how often the set had been forced.
std::string EpochSuffix(std::optional<Term> term) {
  if (!term) return ".other-set";
  return raft::EpochOf(*term) == 0 ? "" : fmt::format(".epoch-{}", raft::EpochOf(*term));
}

fs::path FreePlace(const fs::path& damaged, const fs::path& path, std::optional<Term> term) {
  MakeDirectory(damaged);
  for (int number = 1;; ++number) {
    fs::path place = damaged / path.filename();
    if (number > 1) place += fmt::format("-{}", number);
    place += EpochSuffix(term);
    if (!fs::exists(place)) return place;
  }
}

}  // namespace

Directory::Directory(const fs::path& directory)
    : root(directory),
      log(root / "log"),
      history(log / kHistoryName),
      store(root / "store"),
      shelf(IsApart(store) ? store : root),
      incoming(shelf / "incoming"),
      install(shelf / "install"),
      outgoing(shelf / "outgoing"),
      damaged(shelf / "damaged"),
      behind(log / "BEHIND"),
      kept(log / kKeptName),
      kept_draft(fs::path(kept) += ".new"),
      logged(root / kLoggedName) {}

bool Directory::HasLog() const { return fs::exists(log) && !IsBlank(log); }

bool Directory::LogIsApart() const { return shelf != root || IsApart(log); }

void Directory::KeepLog(const fs::path& to) const {
  if (fs::exists(to) || !fs::exists(log)) return;
  LogIsApart() ? CopyDurably(log, to) : MoveDurably(log, to);
}

void Directory::PutLog(const fs::path& from) const {
  if (!LogIsApart()) {
    fs::remove_all(log);
    return MoveDurably(from, log);
  }
  MakeDirectory(log);
  fs::remove_all(history);
  RemoveKeptLog();
  for (const std::string& name : log::Disk::Real().List(log)) {
    if (name != kLostAndFound) log::Disk::Real().Remove(log / name);
  }
  CopyFiles(from, log);
  MoveDurably(from, fs::path(from) += ".used");
}

void Directory::MoveToShelf() const {
  if (shelf == root) return;
  const fs::path left = root / install.filename();
  const fs::path litter = root / incoming.filename();
  fs::remove_all(litter);
  fs::remove_all(root / outgoing.filename());
  if (!fs::exists(left)) return;
  if (!fs::exists(install)) CopyDurably(left, install);
  MoveDurably(left, litter);
  fs::remove_all(litter);
}

void Directory::SetAside(const fs::path& path, Term term) const {
  const fs::path place = FreePlace(damaged, path, term);
  if (path != shelf) return MoveDurably(path, place);
  // In this order the store's marker precedes its tables, so whatever a crash leaves is damaged.
  MakeDirectory(place);
  for (const std::string& name : log::Disk::Real().List(shelf)) {
    const fs::path each = shelf / name;
    if (name == kLostAndFound || each == incoming || each == install || each == outgoing ||
        each == damaged) {
      continue;
    }
    MoveDurably(each, place / name);
  }
}

void Directory::KeepLogAside(std::optional<Term> term) const {
  const fs::path place = FreePlace(damaged, log, term);
  if (LogIsApart()) return CopyDurably(log, place);
  fs::create_directory(place);
  for (const fs::directory_entry& entry : fs::directory_iterator(log)) {
    if (entry.is_regular_file()) fs::create_hard_link(entry, place / entry.path().filename());
  }
  log::Disk::Real().SyncDirectory(place);
  log::Disk::Real().SyncDirectory(damaged);
}

bool Directory::RemoveSetAside(Term term) const {
  std::error_code ignored;
  std::vector<fs::path> replaced;
  // The second is of a start without the store's mount.
  const std::set<fs::path> folders = {damaged, root / damaged.filename()};
  for (const fs::path& folder : folders) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
      if (entry.path().extension() == EpochSuffix(term)) replaced.push_back(entry.path());
    }
  }
  RemoveKeptLog();
  for (const fs::path& path : replaced) fs::remove_all(path, ignored);
  for (const fs::path& folder : folders) fs::remove(folder, ignored);  // If it is empty.
  return !replaced.empty();
}

void Directory::RemoveKeptLog() const {
  fs::remove_all(kept_draft);
  if (!fs::exists(kept)) return;
  MoveDurably(kept, kept_draft);
  fs::remove_all(kept_draft);
}

bool IsBlank(const fs::path& path) {
  return fs::is_directory(path) &&
         std::ranges::all_of(fs::directory_iterator(path), [](const auto& entry) {
           return entry.path().filename() == kLostAndFound;
         });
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
