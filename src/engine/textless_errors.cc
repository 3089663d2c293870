#include "engine/textless_errors.h"

#include <utility>

namespace underway::engine {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

IOStatus Unmarked(IOStatus status) {
  status.SetDataLoss(false);
  return status;
}

class File : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* debug) override {
    return Unmarked(target()->Append(data, options, debug));
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& checksum, IODebugContext* debug) override {
    return Unmarked(target()->Append(data, options, checksum, debug));
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    return Unmarked(target()->Sync(options, debug));
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
    return Unmarked(target()->Fsync(options, debug));
  }
};

class Files : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "underway.unmarked"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (status.ok()) *file = std::make_unique<File>(std::move(*file));
    return status;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> WithoutLossMarks(
    const std::shared_ptr<rocksdb::FileSystem>& files) {
  return std::make_shared<Files>(files);
}

rocksdb::Status WithoutText(const rocksdb::Status& error) {
  using rocksdb::Status;
  Status bare = error.IsNoSpace()      ? Status::NoSpace()
                : error.IsCorruption() ? Status::Corruption()
                                       : Status::IOError();
  return {bare, error.severity()};
}

}  // namespace underway::engine
