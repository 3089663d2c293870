// The file operations of the log, as an interface so that tests can fail them and lose unsynced
// writes. Every failure throws, with the path and the system's reason.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace underway::log {

// Read may run beside any other call.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t Size() const = 0;
  // Short only at the end of the file.
  virtual std::string Read(uint64_t offset, size_t size) const = 0;
  virtual void Write(uint64_t offset, std::string_view bytes) = 0;
  virtual void Sync() = 0;
  // Makes later reads come from the device. After a failed sync the cache may hold bytes that the
  // device never got.
  virtual void DropCache() = 0;
};

class Disk {
 public:
  virtual ~Disk() = default;

  static Disk& Real();
  // For files that are only read, and so may be on a read-only mount. It creates and syncs nothing.
  static Disk& ReadOnly();

  // Creates the file if it is missing, readable by this user alone.
  virtual std::unique_ptr<File> Open(const std::filesystem::path& path) = 0;
  virtual void Rename(const std::filesystem::path& from, const std::filesystem::path& to) = 0;
  virtual void Remove(const std::filesystem::path& path) = 0;
  // The names in `directory`, sorted.
  virtual std::vector<std::string> List(const std::filesystem::path& directory) = 0;
  virtual void SyncDirectory(const std::filesystem::path& directory) = 0;

  // Durably replaces a small file. A crash leaves the old contents or the new.
  void Replace(const std::filesystem::path& path, std::string_view contents);
};

}  // namespace underway::log
