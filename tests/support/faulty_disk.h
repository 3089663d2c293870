// A file system for the store that knows what is durable, and fails on request.
//
// It passes everything but syncs on to a real directory. A file's bytes are durable up to its last
// sync, and a name once its directory is synced. After a failed sync, later ones report success but
// keep nothing more of that file, as Linux may.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace rocksdb {
class Env;
}

namespace underway::test {

enum class DiskOp { kCreate, kAppend, kSync, kSyncDirectory, kRename, kLink, kDelete };

// What a crash leaves.
enum class Crash {
  kSyncedOnly,  // Nothing that was not synced.
  kNamesAhead,  // Every creation, rename and deletion, and half of each file's unsynced bytes.
  kProcess,     // Everything: only the process died.
};

// Cheap to take, since files only grow.
class DiskImage {
 public:
  void WriteTo(const std::filesystem::path& directory) const;
  bool operator==(const DiskImage&) const = default;

 private:
  friend class FaultyFileSystem;
  struct File {
    std::shared_ptr<const std::string> bytes;  // Null for a directory.
    size_t size = 0;

    bool operator==(const File&) const = default;
  };

  std::map<std::filesystem::path, File> files_;
};

class FaultyDisk {
 public:
  // `root` must exist. All that it holds counts as durable.
  explicit FaultyDisk(const std::filesystem::path& root);
  ~FaultyDisk();

  rocksdb::Env* env() const { return env_.get(); }

  // Called before each operation, from any thread, one call at a time. True fails it. It may sleep,
  // or take an image. Null removes it.
  using Hook = std::function<bool(DiskOp, const std::string& path)>;
  void SetHook(Hook hook);
  // Called before the hook, under no lock, so it may use the store. Set it before the disk is used.
  using Observer = std::function<void(DiskOp, const std::string& path)>;
  void SetObserver(Observer observer);
  // Whether failures say that the disk is full. Else they are I/O errors.
  void SetFull(bool full);

  // Write it only once the files are no longer growing.
  DiskImage Image(Crash crash) const;

 private:
  std::shared_ptr<class FaultyFileSystem> files_;
  std::unique_ptr<rocksdb::Env> env_;
};

}  // namespace underway::test
