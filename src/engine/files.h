// Directories, and files kept beside RocksDB's own, such as sorted runs. They go through its file
// system layer, so they are paced like its tables. Names are flat, and never end in ".tmp".
//
// Invariant: a file that has its name is complete, synced and immutable. One that was not finished
// vanishes with its writer, or at the next start. Failures throw: Code::kOutOfDiskSpace,
// kFileStreamFailed, or kDataCorruptionDetected for a file that is missing or short.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <vector>

namespace rocksdb {
class Env;
class FSRandomAccessFile;
class FSWritableFile;
}  // namespace rocksdb

namespace underway::engine {

std::vector<std::string> ListDirectory(rocksdb::Env& env, const std::filesystem::path& directory);
void SyncDirectory(rocksdb::Env& env, const std::filesystem::path& directory);
// Durably, with any missing parents.
void MakeDirectory(rocksdb::Env& env, const std::filesystem::path& directory);
// Does nothing if `path` is missing.
void RemoveTree(rocksdb::Env& env, const std::filesystem::path& path);

class Files;

// Unbuffered: append large pieces.
class FileWriter {
 public:
  FileWriter(const Files& files, std::string_view name);
  ~FileWriter();

  void Append(std::string_view bytes);
  // Syncs the file, gives it its name, replacing any other, and syncs the directory.
  void Finish();
  uint64_t size() const { return size_; }

 private:
  const Files& files_;
  std::string path_;
  std::unique_ptr<rocksdb::FSWritableFile> file_;
  uint64_t size_ = 0;
  bool finished_ = false;
};

// The kernel reads ahead only when asked to. Thread-safe.
class FileReader {
 public:
  FileReader(const Files& files, std::string_view name);
  ~FileReader();

  // Exactly `size` bytes.
  void Read(uint64_t offset, size_t size, char* out) const;
  // Starts to read into the kernel's cache.
  void Prefetch(uint64_t offset, size_t size) const;
  uint64_t size() const { return size_; }

 private:
  std::string path_;
  std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
  uint64_t size_ = 0;
};

// Thread-safe.
class Files {
 public:
  // Creates the directory if it is missing.
  Files(rocksdb::Env& env, std::filesystem::path directory);

  std::vector<std::string> List() const;
  std::string ReadAll(std::string_view name) const;
  // A small file with a checksum before its bytes. It reads as none if it is missing or damaged.
  void WriteChecked(std::string_view name, std::string_view bytes) const;
  std::optional<std::string> ReadChecked(std::string_view name) const;
  // None also if it cannot be read. Only for a caller that then removes it and redoes its work.
  std::optional<std::string> ReadDispensable(std::string_view name) const;
  // Does nothing if the file is missing.
  void Remove(std::string_view name);
  void RemoveUnfinished();
  // While the result lives, no file is finished or removed.
  [[nodiscard]] std::unique_lock<std::shared_mutex> Freeze() const {
    return std::unique_lock(names_);
  }
  uint64_t FreeBytes() const;
  std::filesystem::path Path(std::string_view name) const { return directory_ / name; }

 private:
  friend class FileReader;
  friend class FileWriter;

  rocksdb::Env& env_;
  std::filesystem::path directory_;
  mutable std::shared_mutex names_;
};

}  // namespace underway::engine
