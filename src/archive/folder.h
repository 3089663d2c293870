// The files of an archive. docs/formats.md has the layout. Thread-safe. Failures throw.
//
// Invariant: a file gets its name only once it is whole and durable, and the name holds its
// checksum. A base's manifest is added after its files, and removed before them.
#pragma once

#include <filesystem>
#include <span>

#include "archive/contents.h"
#include "raft/entry.h"

namespace underway::archive {

class Folder {
 public:
  using OnDamage = std::function<void(const Error&)>;

  // Throws if `root` holds something other than an archive. It may be missing.
  explicit Folder(std::filesystem::path root);

  // Reads the manifests and the names of slices. What it cannot use is left out. A manifest that
  // may be whole, and could not be read, is reported with Code::kFileStreamFailed.
  Contents Scan(const OnDamage& on_damage) const;
  std::vector<Doubt> Doubts() const;
  // These throw for a file that is missing, damaged or unreadable.
  void CheckSlice(const Slice& slice) const { ReadChecked(slice); }
  std::vector<raft::Entry> ReadSlice(const Slice& slice) const;
  void ReadFile(const SavedFile& file, const OnBlock& on_block) const;

  // The rest are for the one process that holds the folder's lock.

  // Makes the subfolders, and removes what a crash left half written.
  void Prepare();
  // Throws if what Prepare left has been removed, or another folder has taken its place.
  void RequireInPlace() const;
  // It fills in the slice's size and checksum.
  void AddSlice(Slice slice, std::span<const raft::Entry> entries) const;
  void AddDoubt(const Doubt& doubt) const;
  void RemoveDoubt(const Doubt& doubt) const;
  // The checksums of the bases' files, by identity. Also those of a base that was never finished.
  std::map<uint64_t, uint64_t> StoredFiles() const;
  // Throws Code::kOutOfDiskSpace unless that many bytes fit, and then perhaps some hours of slices.
  void RequireRoomForBase(uint64_t bytes, bool spares_log) const;
  // A free path, where the file must be written before AddFile.
  std::filesystem::path BeginFile(const SavedFile& file) const;
  void AddFile(const SavedFile& file) const;
  void AddBase(const Base& base) const;
  // Returns whether a base was among them.
  bool Remove(const Contents::Expired& expired) const;
  // Removes the files that no manifest names, and their drafts. No base may be under way.
  void RemoveUnusedFiles() const;

 private:
  std::vector<Base> ScanBases(const OnDamage& on_damage) const;
  std::filesystem::path PathOf(const Slice& slice) const;
  std::filesystem::path PathOf(const SavedFile& file) const;
  std::filesystem::path DraftOf(const SavedFile& file) const;
  std::string ReadChecked(const Slice& slice) const;
  void Add(const std::filesystem::path& path, std::string_view bytes) const;

  std::filesystem::path root_;
  uint64_t inode_ = 0;  // The lock holds it open, so no later folder has the same.
};

}  // namespace underway::archive
