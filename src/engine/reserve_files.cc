#include "engine/reserve_files.h"

#include <thread>
#include <utility>

#include "base/logging.h"
#include "engine/compaction_room.h"
#include "runtime/disk_ledger.h"

namespace underway::engine {
namespace {

using rocksdb::IOStatus;
using runtime::Claim;

constexpr std::chrono::milliseconds kRetryInterval{250};

struct Room {
  runtime::DiskLedger& ledger;
  std::atomic<int>& waiting;
};

// The tries of one write.
class Tries {
 public:
  // Only a write whose failure would stop the store is `vital`.
  Tries(Room room, bool vital) : room_(room), vital_(vital) {}
  ~Tries() {
    if (waits_) --room_.waiting;
  }
  Tries(const Tries&) = delete;
  Tries& operator=(const Tries&) = delete;

  bool Again(const IOStatus& status, uint64_t bytes) {
    // A failed writeback has lost earlier bytes, which writing these again would not bring back.
    if (!status.IsNoSpace() || status.GetDataLoss()) return false;
    if (room_.ledger.Draw(Claim::kFlushes, bytes)) return true;
    if (!vital_ || !room_.ledger.flushes_wait()) return false;
    if (!std::exchange(waits_, true)) {
      ++room_.waiting;
      LogError("the store waits for room: {}", status.ToString());
    }
    std::this_thread::sleep_for(kRetryInterval);
    return true;
  }

 private:
  const Room room_;
  const bool vital_;
  bool waits_ = false;
};

class File : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  File(std::unique_ptr<rocksdb::FSWritableFile> file, Room room, bool vital)
      : FSWritableFileOwnerWrapper(std::move(file)), room_(room), vital_(vital) {}

  IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* debug) override {
    const auto write = [&] {
      return torn_ ? target()->PositionedAppend(data, size_, options, debug)
                   : target()->Append(data, options, debug);
    };  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the status owns its message.
    IOStatus status = write();
    for (Tries tries(room_, vital_); tries.Again(status, data.size());) {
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
  const Room room_;
  const bool vital_;
  uint64_t size_ = 0;
  bool torn_ = false;  // A write ended partway, so the file's own offset is wrong.
};

class ReserveFiles : public rocksdb::FileSystemWrapper {
 public:
  ReserveFiles(const std::shared_ptr<rocksdb::FileSystem>& files, Room room)
      : FileSystemWrapper(files), room_(room) {}

  const char* Name() const override { return "underway.reserve"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           rocksdb::IODebugContext* debug) override {
    // RocksDB makes a checkpoint, with a manifest of its own, in such a folder. That may fail.
    const size_t name = path.rfind('/') + 1;
    const bool of_checkpoint = path.substr(0, name).ends_with(".tmp/");
    const bool vital =
        !of_checkpoint && (path.ends_with(".sst") ? !CompactionRoom::IsCompacting()
                                                  : path.substr(name).starts_with("MANIFEST-"));
    Tries tries(room_, vital);
    IOStatus status;
    do {
      status = target()->NewWritableFile(path, options, file, debug);
    } while (tries.Again(status, 0));
    if (status.ok()) *file = std::make_unique<File>(std::move(*file), room_, vital);
    return status;
  }

 private:
  const Room room_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> WithReserve(const std::shared_ptr<rocksdb::FileSystem>& files,
                                                 runtime::DiskLedger& ledger,
                                                 std::atomic<int>& waiting) {
  return std::make_shared<ReserveFiles>(files, Room{ledger, waiting});
}

}  // namespace underway::engine
