#include "engine/files.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include "base/coding.h"
#include "engine/status.h"

namespace underway::engine {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUnfinished = ".tmp";
// Writing back as a file grows keeps its sync from holding up the log's.
constexpr uint64_t kWritebackBytes = 256 << 10;

}  // namespace

std::vector<std::string> ListDirectory(rocksdb::Env& env, const fs::path& directory) {
  std::vector<std::string> names;
  Require(env.GetChildren(directory, &names), "list " + directory.string());
  return names;
}

void SyncDirectory(rocksdb::Env& env, const fs::path& directory) {
  std::unique_ptr<rocksdb::Directory> handle;
  Require(env.NewDirectory(directory, &handle), "open " + directory.string());
  Require(handle->Fsync(), "sync " + directory.string());
}

void MakeDirectory(rocksdb::Env& env, const fs::path& directory) {
  if (env.FileExists(directory).ok()) return;
  const fs::path parent = fs::absolute(directory).parent_path();
  MakeDirectory(env, parent);
  Require(env.CreateDirIfMissing(directory), "create " + directory.string());
  SyncDirectory(env, parent);
}

void RemoveTree(rocksdb::Env& env, const fs::path& path) {
  if (env.FileExists(path).IsNotFound()) return;
  bool is_directory = false;
  Require(env.IsDirectory(path, &is_directory), "examine " + path.string());
  if (is_directory) {
    for (const std::string& name : ListDirectory(env, path)) RemoveTree(env, path / name);
  }
  Require(is_directory ? env.DeleteDir(path) : env.DeleteFile(path), "remove " + path.string());
}

FileWriter::FileWriter(const Files& files, std::string_view name)
    : files_(files), path_(files.Path(name)) {
  rocksdb::FileOptions options;
  options.strict_bytes_per_sync = true;  // Each writeback waits for the one before.
  Require(
      files.env_.GetFileSystem()->NewWritableFile(path_ + kUnfinished, options, &file_, nullptr),
      "create " + path_);
}

FileWriter::~FileWriter() {
  if (finished_) return;
  file_.reset();
  files_.env_.DeleteFile(path_ + kUnfinished).PermitUncheckedError();
}

void FileWriter::Append(std::string_view bytes) {
  Require(file_->Append(bytes, {}, nullptr), "write " + path_);
  const uint64_t from = size_ - size_ % kWritebackBytes;
  size_ += bytes.size();
  const uint64_t to = size_ - size_ % kWritebackBytes;
  if (to > from) Require(file_->RangeSync(from, to - from, {}, nullptr), "write " + path_);
}

void FileWriter::Finish() {
  Require(file_->Sync({}, nullptr), "sync " + path_);
  Require(file_->Close({}, nullptr), "close " + path_);
  {
    const std::shared_lock lock(files_.names_);
    Require(files_.env_.RenameFile(path_ + kUnfinished, path_), "name " + path_);
  }
  finished_ = true;
  SyncDirectory(files_.env_, files_.directory_);
}

FileReader::FileReader(const Files& files, std::string_view name) : path_(files.Path(name)) {
  Require(files.env_.GetFileSystem()->NewRandomAccessFile(path_, {}, &file_, nullptr),
          "open " + path_);
  Require(files.env_.GetFileSize(path_, &size_), "examine " + path_);
  file_->Hint(rocksdb::FSRandomAccessFile::kRandom);
}

FileReader::~FileReader() = default;

void FileReader::Read(uint64_t offset, size_t size, char* out) const {
  if (size == 0) return;  // RocksDB reports that as an I/O error.
  rocksdb::Slice read;
  Require(file_->Read(offset, size, {}, &read, out, nullptr), "read " + path_);
  if (read.size() != size) Fail(Code::kDataCorruptionDetected, "{} is cut short", path_);
  if (read.data() != out) std::memcpy(out, read.data(), size);
}

void FileReader::Prefetch(uint64_t offset, size_t size) const {
  file_->Prefetch(offset, size, {}, nullptr).PermitUncheckedError();
}

Files::Files(rocksdb::Env& env, std::filesystem::path directory)
    : env_(env), directory_(std::move(directory)) {
  MakeDirectory(env_, directory_);
}

std::vector<std::string> Files::List() const {
  std::vector<std::string> names = ListDirectory(env_, directory_);
  std::erase_if(names, [](const std::string& name) { return name.ends_with(kUnfinished); });
  return names;
}

std::string Files::ReadAll(std::string_view name) const {
  const FileReader reader(*this, name);
  std::string bytes(reader.size(), '\0');
  reader.Read(0, bytes.size(), bytes.data());
  return bytes;
}

void Files::WriteChecked(std::string_view name, std::string_view bytes) const {
  std::string checked;
  PutFixed(checked, Checksum(bytes));
  FileWriter file(*this, name);
  file.Append(checked.append(bytes));
  file.Finish();
}

std::optional<std::string> Files::ReadChecked(std::string_view name) const {
  try {
    const std::string checked = ReadAll(name);
    Reader in(checked);
    const auto checksum = in.Fixed<uint64_t>();
    if (checksum != Checksum(in.rest())) return std::nullopt;
    return std::string(in.rest());
  } catch (const Error& error) {
    if (error.code() != Code::kDataCorruptionDetected) throw;
    return std::nullopt;
  }
}

std::optional<std::string> Files::ReadDispensable(std::string_view name) const try {
  return ReadChecked(name);
} catch (const Error&) {
  return std::nullopt;
}

void Files::Remove(std::string_view name) {
  const std::shared_lock lock(names_);
  const rocksdb::Status status = env_.DeleteFile(Path(name));
  if (!status.IsPathNotFound()) Require(status, "remove " + Path(name).string());
}

void Files::RemoveUnfinished() {
  for (const std::string& name : ListDirectory(env_, directory_)) {
    if (name.ends_with(kUnfinished)) Remove(name);
  }
}

uint64_t Files::FreeBytes() const {
  uint64_t bytes = 0;
  Require(env_.GetFreeSpace(directory_, &bytes), "measure free space");
  return bytes;
}

}  // namespace underway::engine
