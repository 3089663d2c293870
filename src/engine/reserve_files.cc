#include "engine/reserve_files.h"

#include <utility>

namespace underway::engine {
namespace {

using rocksdb::IOStatus;
using runtime::Claim;

class File : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  File(std::unique_ptr<rocksdb::FSWritableFile> file, runtime::DiskLedger& ledger)
      : FSWritableFileOwnerWrapper(std::move(file)), ledger_(ledger) {}

  IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* debug) override {
    const auto write = [&] {
      return torn_ ? target()->PositionedAppend(data, size_, options, debug)
                   : target()->Append(data, options, debug);
    };  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the status owns its message.
    IOStatus status = write();
    // A failed writeback has lost earlier bytes, which writing these again would not bring back.
    while (status.IsNoSpace() && !status.GetDataLoss() &&
           ledger_.Draw(Claim::kFlushes, data.size())) {
      torn_ = true;
      status = write();
    }
    size_ += data.size();
    return status;
  }

  IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/,
                  rocksdb::IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  runtime::DiskLedger& ledger_;
  uint64_t size_ = 0;
  bool torn_ = false;  // A write ended partway, so the file's own offset is wrong.
};

class ReserveFiles : public rocksdb::FileSystemWrapper {
 public:
  ReserveFiles(const std::shared_ptr<rocksdb::FileSystem>& files, runtime::DiskLedger& ledger)
      : FileSystemWrapper(files), ledger_(ledger) {}

  const char* Name() const override { return "underway.reserve"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           rocksdb::IODebugContext* debug) override {
    IOStatus status;
    do {
      status = target()->NewWritableFile(path, options, file, debug);
    } while (status.IsNoSpace() && ledger_.Draw(Claim::kFlushes, 0));
    if (status.ok()) *file = std::make_unique<File>(std::move(*file), ledger_);
    return status;
  }

 private:
  runtime::DiskLedger& ledger_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> WithReserve(const std::shared_ptr<rocksdb::FileSystem>& files,
                                                 runtime::DiskLedger& ledger) {
  return std::make_shared<ReserveFiles>(files, ledger);
}

}  // namespace underway::engine
