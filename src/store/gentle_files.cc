#include "store/gentle_files.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <algorithm>
#include <memory>

#include "base/courtesy.h"
#include "base/pages.h"
#include "store/shredder.h"
#include "store/table_reads.h"

namespace underway::store {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr size_t kMostWritebackBytes = 256 << 10;

IOStatus Timed(const auto& transfer) {
  const Clock::time_point began = Clock::now();
  IOStatus status = transfer();
  if (Pace* pace = Pace::Current()) pace->Transferred(Clock::now() - began);
  return status;
}

class PacedReader : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, rocksdb::Slice* result,
                char* scratch, IODebugContext* debug) const override {
    return Timed([&] { return target()->Read(offset, size, options, result, scratch, debug); });
  }
};

// Writes back as it goes, a burst at a time, and rests between bursts.
class PacedWriter : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* debug) override {
    Pace* pace = Pace::Current();
    for (std::string_view rest = data.ToStringView(); !rest.empty();) {
      const size_t burst = std::min(BurstBytes(), kMostWritebackBytes);
      const std::string_view piece = rest.substr(0, burst);
      rest.remove_prefix(piece.size());
      if (IOStatus status = target()->Append(piece, options, debug); !status.ok()) return status;
      size_ += piece.size();
      if (size_ - sent_ < burst) continue;
      const uint64_t from = std::exchange(sent_, size_ - size_ % kPageBytes);
      IOStatus status =
          Timed([&] { return target()->RangeSync(from, sent_ - from, options, debug); });
      if (!status.ok()) return status;
      if (pace != nullptr) pace->Rest();
    }
    return IOStatus::OK();
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

  IOStatus RangeSync(uint64_t /*offset*/, uint64_t /*size*/, const IOOptions& /*options*/,
                     IODebugContext* /*debug*/) override {
    return IOStatus::OK();
  }

 private:
  uint64_t size_ = 0;
  uint64_t sent_ = 0;  // To the disk.
};

class GentleFiles : public rocksdb::FileSystemWrapper {
 public:
  GentleFiles() : FileSystemWrapper(LocalEnv().GetFileSystem()) {}

  const char* Name() const override { return "underway.gentle"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* debug) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    if (status.ok() && Pace::Current() != nullptr) {
      *file = std::make_unique<PacedReader>(std::move(*file));
    }
    return status;
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (status.ok() && Pace::Current() != nullptr && path.ends_with(".tmp")) {
      *file = std::make_unique<PacedWriter>(std::move(*file));
    }
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* debug) override {
    IOStatus status;
    shredder_.Remove(path, [&] { status = target()->DeleteFile(path, options, debug); });
    return status;
  }

 private:
  Shredder shredder_;
};

}  // namespace

rocksdb::Env& GentleEnv() {
  // Never destroyed, like the one that it wraps.
  static rocksdb::Env* const env =
      rocksdb::NewCompositeEnv(std::make_shared<GentleFiles>()).release();
  return *env;
}

}  // namespace underway::store
