#include "engine/table_reads.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <system_error>
#include <tuple>

#include "base/disk_wait.h"
#include "base/error.h"
#include "base/pages.h"
#include "engine/block_reads.h"
#include "engine/device_probe.h"
#include "engine/open_file.h"
#include "engine/table_blocks.h"

namespace underway::engine {
namespace {

using rocksdb::IOStatus;

constexpr int kReadTries = 3;
constexpr size_t kMaxInlineReadBytes = 512 << 10;
// A short request would copy a larger value only to give up, and copy it again as a long one.
constexpr size_t kMaxShortReadBytes = 1 << 20;
// A larger read is made in pieces, or on a slow disk it would pass for one that hangs.
constexpr size_t kMaxJudgedBytes = 512 << 10;

// The kernel may cut a request to read ahead to this, or to any more that the device allows.
constexpr size_t kSureReadAheadBytes = 128 << 10;

constexpr std::string_view kRefusal = "the read would wait for the disk";

bool AvoidsDisk() { return Operation::Current() != nullptr && Operation::Current()->avoids_disk(); }

IOStatus Refuse() {
  Operation::Current()->NoteDiskAvoided();
  return IOStatus::IOError(kRefusal);
}

IOStatus FromErrno(const std::string& path) {
  const int number = errno;
  const std::string reason = std::generic_category().message(number);
  if (number == ENOENT) return IOStatus::PathNotFound(path, reason);
  return IOStatus::IOError(path, reason);
}

// The whole comes first, so that a device which allows it gets one request. The pieces then find
// their pages under way.
void ReadAhead(uint64_t offset, size_t size, const auto& ask) {
  ask(offset, size);
  const uint64_t end = offset + size;
  uint64_t at = offset - offset % kPageBytes;
  while ((at += kSureReadAheadBytes) < end)
    ask(at, std::min<size_t>(kSureReadAheadBytes, end - at));
}

// A run or a column file.
class OtherFile : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

  IOStatus Prefetch(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                    rocksdb::IODebugContext* debug) override {
    ReadAhead(offset, size, [&](uint64_t at, size_t bytes) {
      target()->Prefetch(at, bytes, options, debug).PermitUncheckedError();
    });
    return IOStatus::OK();
  }
};

class ReadOnlyFile : public rocksdb::FSRandomAccessFile {
 public:
  ReadOnlyFile(std::string path, int fd)
      : path_(std::move(path)), file_(std::make_shared<OpenFile>(fd)) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                rocksdb::Slice* result, char* scratch,
                rocksdb::IODebugContext* /*debug*/) const override {
    *result = {scratch, 0};
    if (AvoidsDisk()) {
      const bool worth_caching = options.type == kWorthCaching;
      if (size > kMaxInlineReadBytes ||
          !BlockReads::TryRead(file_, offset, {scratch, size}, worth_caching)) {
        return Refuse();
      }
      *result = {scratch, size};
      return IOStatus::OK();
    }
    // Only a request's reads are judged: those of background work are large, and may be paced.
    const bool judged = Operation::Current() != nullptr;
    const size_t most = judged ? kMaxJudgedBytes : size;
    size_t done = 0;
    int failures = 0;
    while (done < size) {
      std::optional<DiskWait> wait;
      if (judged) wait.emplace();
      const iovec rest{scratch + done, std::min(size - done, most)};
      const ssize_t got = preadv2(fd_, &rest, 1, static_cast<off_t>(offset + done), 0);
      if (got > 0) {
        done += got;
      } else if (got == 0) {
        break;
      } else if (errno != EINTR) {
        const bool of_medium = errno == EIO || errno == EBADMSG || errno == EUCLEAN;
        IOStatus failure = FromErrno(path_);
        if (!of_medium || !DeviceAnswers(fd_, path_)) return failure;
        if (++failures == kReadTries) return IOStatus::Corruption(failure.ToString());
      }
    }
    *result = {scratch, done};
    return IOStatus::OK();
  }

  IOStatus Prefetch(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                    rocksdb::IODebugContext* /*debug*/) override {
    if (AvoidsDisk()) return IOStatus::OK();
    ReadAhead(offset, size,
              [this](uint64_t at, size_t bytes) { readahead(fd_, static_cast<off_t>(at), bytes); });
    return IOStatus::OK();
  }

  IOStatus InvalidateCache(size_t offset, size_t size) override {
    posix_fadvise(fd_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
    return IOStatus::OK();
  }

  void Hint(AccessPattern pattern) override {
    if (pattern == kRandom) posix_fadvise(fd_, 0, 0, POSIX_FADV_RANDOM);
    if (pattern == kNormal) posix_fadvise(fd_, 0, 0, POSIX_FADV_NORMAL);
  }

 private:
  const std::string path_;
  const std::shared_ptr<const OpenFile> file_;
  const int fd_ = file_->fd();
};

// The manifest and the other small files, whose bad sectors are damage too.
class SequentialFile : public rocksdb::FSSequentialFile {
 public:
  SequentialFile(std::string path, int fd) : file_(std::move(path), fd) {}

  IOStatus Read(size_t size, const rocksdb::IOOptions& options, rocksdb::Slice* result,
                char* scratch, rocksdb::IODebugContext* debug) override {
    IOStatus status = file_.Read(offset_, size, options, result, scratch, debug);
    offset_ += result->size();
    return status;
  }

  IOStatus Skip(uint64_t size) override {
    offset_ += size;
    return IOStatus::OK();
  }

 private:
  const ReadOnlyFile file_;
  uint64_t offset_ = 0;
};

// RocksDB would allocate whatever size a footer names, and skip checksums if it says so. It also
// parses the properties before it checks them, and aborts at some flaws.
IOStatus CheckEnd(const ReadOnlyFile& file, const std::string& path, int fd) try {
  struct stat found{};
  if (fstat(fd, &found) != 0) return FromErrno(path);
  const sst::Input input{file, path, static_cast<uint64_t>(found.st_size)};
  if (sst::HasMagic(input)) sst::CheckEnd(input);
  return IOStatus::OK();
} catch (const Error& error) {
  return error.code() == Code::kDataCorruptionDetected ? IOStatus::Corruption(path, error.what())
                                                       : IOStatus::IOError(error.what());
}

class LocalFiles : public rocksdb::FileSystemWrapper {
 public:
  LocalFiles() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "underway.local"; }

  // RocksDB's own two say "not found" also of what they may not look at, and that means damage.
  IOStatus FileExists(const std::string& path, const rocksdb::IOOptions& /*options*/,
                      rocksdb::IODebugContext* /*debug*/) override {
    if (access(path.c_str(), F_OK) == 0) return IOStatus::OK();
    if (errno == ENOENT || errno == ENOTDIR) return IOStatus::NotFound();
    // A checkpoint looks for old write-ahead logs, of which there are none, and aborts at an error.
    if (path.ends_with("/archive")) return IOStatus::NotFound();
    return FromErrno(path);
  }

  IOStatus GetChildren(const std::string& path, const rocksdb::IOOptions& options,
                       std::vector<std::string>* names, rocksdb::IODebugContext* debug) override {
    IOStatus status = target()->GetChildren(path, options, names, debug);
    if (status.IsNotFound() && access(path.c_str(), R_OK) != 0 && errno == EACCES) {
      return FromErrno(path);
    }
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               rocksdb::IODebugContext* debug) override {
    if (!path.ends_with(".sst") || options.use_direct_reads) {
      IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
      if (status.ok()) *file = std::make_unique<OtherFile>(std::move(*file));
      return status;
    }
    // A table that was opened with a failed read could stay open without its properties.
    if (AvoidsDisk()) return Refuse();
    const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (fd < 0) return FromErrno(path);
    auto table = std::make_unique<ReadOnlyFile>(path, fd);
    IOStatus status = CheckEnd(*table, path, fd);
    if (status.ok()) *file = std::move(table);
    return status;
  }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             rocksdb::IODebugContext* /*debug*/) override {
    const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (fd < 0) return FromErrno(path);
    *file = std::make_unique<SequentialFile>(path, fd);
    return IOStatus::OK();
  }
};

}  // namespace

bool IsRefusal(const rocksdb::Status& status) {
  return status.IsIOError() && status.getState() != nullptr && status.getState() == kRefusal;
}

bool TooLargeToRead(size_t bytes) {
  if (bytes <= kMaxInlineReadBytes || !AvoidsDisk()) return false;
  Operation& operation = *Operation::Current();
  bytes > kMaxShortReadBytes ? operation.NoteReadTooLong() : operation.NoteDiskAvoided();
  return true;
}

rocksdb::Env& LocalEnv() {
  // Never destroyed, like the default that it wraps: RocksDB's threads may outlive main.
  static rocksdb::Env* const env =
      rocksdb::NewCompositeEnv(std::make_shared<LocalFiles>()).release();
  return *env;
}

}  // namespace underway::engine
