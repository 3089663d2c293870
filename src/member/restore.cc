#include "member/restore.h"

#include "base/set_version.h"
#include "log/disk.h"
#include "member/directory_lock.h"
#include "member/store_machine.h"
#include "replica/base_id.h"
#include "replica/directory.h"
#include "replica/log_tail.h"
#include "store/files/check.h"
#include "write/rules/restore_hold.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

constexpr size_t kOriginLimitBytes = 1 << 10;

void RequireEmpty(const replica::Directory& paths) {
  for (const fs::directory_entry& entry : fs::directory_iterator(paths.root)) {
    const bool may_be_mount = entry.path() == paths.log || entry.path() == paths.store;
    if (entry.path().filename() == "lost+found" || (may_be_mount && replica::IsBlank(entry.path())))
      continue;
    Fail(Code::kInvalidOptions, "{} is not empty", paths.root.string());
  }
}

// Leaves the store in `incoming`, durable and held. Returns its origin.
std::string Prepare(const fs::path& incoming, const SavedStore& saved) {
  const fs::path copy = incoming / "store";
  const fs::path scratch = incoming / "scratch";
  saved.copy(copy);
  std::string origin;
  {
    store::Store store({.directory = scratch});
    apply::Applier applier(store, 0);
    StoreMachine machine(store, applier, [](const auto& install) { install(); });
    machine.Install(copy);
    origin = saved.replay(machine);
    // A release that would ignore the hold must neither open the store nor join its set.
    const int set_version = std::max(write::HoldRestoredStore(store) ? kSetVersion7 : 0,
                                     saved.set_version != nullptr ? *saved.set_version : 0);
    machine.FollowSetVersion([set_version] { return set_version; });
    machine.Checkpoint(copy);
  }
  fs::remove_all(scratch);
  // A checkpoint is made to be read at once, so not all of it is synced.
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(incoming)) {
    entry.is_directory() ? log::Disk::Real().SyncDirectory(entry)
                         : log::Disk::Real().Open(entry)->Sync();
  }
  log::Disk::Real().SyncDirectory(incoming);
  return origin;
}

}  // namespace

// The copy is left as a download that was about to be installed, which the first start finishes.
void Restore(const fs::path& directory, const SavedStore& saved) {
  KeepFilesPrivate();
  const DirectoryLock directory_lock(directory);
  const replica::Directory paths(directory_lock.directory());
  RequireEmpty(paths);
  std::string origin;
  try {
    origin = Prepare(paths.incoming, saved);
  } catch (const std::exception&) {
    fs::remove_all(paths.incoming);
    throw;
  }
  replica::MoveDurably(paths.incoming, paths.install);
  if (!saved.checkpoint.empty()) replica::LeaveBackupId(saved.checkpoint, paths);
  if (!origin.empty()) log::Disk::Real().Replace(paths.root / replica::kOriginName, origin);
  // Until this stamp, a member refuses the directory.
  directory_lock.Stamp("", "");
}

void RestoreBackup(const fs::path& backup, const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(backup)) {
    store::CheckFile(entry.path());
  }
  store::CheckCheckpoint(backup);
  const fs::path tail = backup / replica::kLogTailName;
  const auto copy = [&](const fs::path& store) {
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(backup)) {
      if (!entry.is_regular_file() || entry.path().parent_path() == tail) continue;
      const fs::path file = store / entry.path().lexically_relative(backup);
      replica::MakeDirectory(file.parent_path());
      fs::copy_file(entry.path(), file);
      fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write);
    }
  };
  const auto replay = [&](replica::StateMachine& machine) {
    replica::ApplyLogTail(tail, machine);
    const fs::path origin = backup.parent_path() / replica::kOriginName;
    return fs::exists(origin) ? ReadSmallFile(origin, kOriginLimitBytes) : "";
  };
  Restore(directory, {copy, replay, backup});
}

}  // namespace underway::member
