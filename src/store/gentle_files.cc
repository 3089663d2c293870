#include "store/gentle_files.h"

#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "base/background_disk.h"
#include "base/courtesy.h"
#include "base/pages.h"
#include "base/thread_meter.h"
#include "store/coldness.h"
#include "store/shredder.h"
#include "store/table_reads.h"

namespace underway::store {
namespace {

using background_disk::kRead;
using background_disk::kWrite;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr uint64_t kPassedBytes = 3 * kMostBurstBytes;  // Behind its read-ahead, a scan is done.
constexpr int kManyLevel0Tables = 20;                   // Half of what slows writes.
constexpr std::chrono::seconds kHurry{10};

// Whether the calling thread works for a build, or for a migration.
bool Building() { return Pace::Current() != nullptr && Pace::Current()->urgent(); }
bool Migrating() { return Pace::Current() != nullptr && !Pace::Current()->urgent(); }

uint64_t PageStart(uint64_t offset) { return offset - offset % kPageBytes; }

// From the kernel's cache. A page that is only partly within these offsets stays.
void Drop(auto& file, uint64_t from, uint64_t to) {
  if (from < to) file.InvalidateCache(from, to - from).PermitUncheckedError();
}

// Does one transfer of background work, and then waits until the disk has room for another.
// RocksDB gives a flush or compaction the user's priority while writes are slowed for it.
IOStatus Paced(background_disk::Direction direction, uint64_t written_bytes,
               const IOOptions& options, const auto& transfer) {
  const background_disk::Transfer measured(direction);
  IOStatus status = transfer();
  const auto [wait, resume] = measured.End(written_bytes);
  if (Pace* pace = Pace::Current()) {
    pace->Transferred(wait);
    pace->SleepUntil(resume);
  } else if (options.rate_limiter_priority != rocksdb::Env::IO_USER &&
             !background_disk::UpkeepIsHurried()) {
    std::this_thread::sleep_until(resume);
  }
  return status;
}

// Of all readers, only a compaction has a priority.
bool IsBackground(const IOOptions& options) {
  return Pace::Current() != nullptr || options.rate_limiter_priority != rocksdb::Env::IO_TOTAL;
}

class PacedReader : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  PacedReader(std::unique_ptr<FSRandomAccessFile> file, const std::string& path, Coldness& coldness)
      : FSRandomAccessFileOwnerWrapper(std::move(file)),
        scanned_(Pace::Current() != nullptr && path.ends_with(".sst")),
        run_(path.ends_with(".run")),
        coldness_(coldness) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, rocksdb::Slice* result,
                char* scratch, IODebugContext* debug) const override {
    if (!IsBackground(options))
      return target()->Read(offset, size, options, result, scratch, debug);
    const size_t burst = background_disk::Limit(kRead) ? BurstBytes() : size;
    size_t done = 0;
    IOStatus status;
    do {
      const size_t wanted = std::min(burst, size - done);
      status = Paced(kRead, 0, options, [&] {
        return target()->Read(offset + done, wanted, options, result, scratch + done, debug);
      });
      done += result->size();
      if (result->size() < wanted) break;
    } while (status.ok() && done < size);
    *result = {scratch, done};
    if (run_ && Migrating() && coldness_.cold()) Drop(*target(), PageStart(offset), offset + done);
    return status;
  }

  // A compaction asks for the kernel's read-ahead, which comes megabytes at a time. It has its own.
  void Hint(AccessPattern pattern) override {
    if (pattern == kRandom) target()->Hint(pattern);
  }

  IOStatus Prefetch(uint64_t offset, size_t size, const IOOptions& options,
                    IODebugContext* debug) override {
    if (!IsBackground(options)) return target()->Prefetch(offset, size, options, debug);
    const bool limited = size > 0 && background_disk::Limit(kRead);
    const uint64_t disk_bytes = ThreadMeter::DiskBytes();
    IOStatus fetched = Paced(kRead, 0, options, [&] {
      IOStatus status = target()->Prefetch(offset, size, options, debug);
      if (!status.ok() || !limited) return status;
      // The limit must hear of a stall at once.
      char last = 0;
      rocksdb::Slice read;
      return target()->Read(offset + size - 1, 1, options, &read, &last, debug);
    });
    const bool from_disk = ThreadMeter::DiskBytes() - disk_bytes > size / 2;
    if (Migrating()) coldness_.Fetched(size, from_disk);
    if ((limited || Migrating()) && scanned_ && from_disk && offset > kPassedBytes) {
      Drop(*target(), PageStart(offset - kPassedBytes), offset - kPassedBytes + size);
    }
    return fetched;
  }

 private:
  const bool scanned_;  // A table that a job reads once, in order.
  const bool run_;
  Coldness& coldness_;
};

// Writes back as it goes, a burst at a time, and rests between bursts.
class PacedWriter : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  PacedWriter(std::unique_ptr<FSWritableFile> file, bool run, const Coldness& coldness)
      : FSWritableFileOwnerWrapper(std::move(file)), run_(run), coldness_(coldness) {}

  IOStatus Close(const IOOptions& options, IODebugContext* debug) override {
    if (Uncached()) Drop(*target(), 0, PageStart(size_) + kPageBytes);
    return target()->Close(options, debug);
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* debug) override {
    Pace* pace = Pace::Current();
    for (std::string_view rest = data.ToStringView(); !rest.empty();) {
      // Half, since one is still in flight while the next is written.
      const size_t burst = std::max(BurstBytes() / 2, kLeastBurstBytes);
      const std::string_view piece = rest.substr(0, burst);
      rest.remove_prefix(piece.size());
      if (IOStatus status = target()->Append(piece, options, debug); !status.ok()) return status;
      size_ += piece.size();
      if (size_ - sent_ < burst) continue;
      const uint64_t from = std::exchange(sent_, PageStart(size_));
      IOStatus status = Paced(kWrite, sent_ - from, options, [&] {
        IOStatus sent = target()->RangeSync(from, sent_ - from, options, debug);
        if (!sent.ok() || !background_disk::Limit(kWrite)) return sent;
        // Each call waits for the one before, and the limit must hear of a stall
        // at once.
        return target()->RangeSync(from, sent_ - from, options, debug);
      });
      if (!status.ok()) return status;
      if (Uncached()) Drop(*target(), 0, from);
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
  bool Uncached() const {
    return (run_ && background_disk::Limit(kWrite)) || (Migrating() && coldness_.cold());
  }

  const bool run_;
  const Coldness& coldness_;
  uint64_t size_ = 0;
  uint64_t sent_ = 0;  // To the disk.
};

// Tells the shredder how much the file grows.
class CountedWriter : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  CountedWriter(std::unique_ptr<rocksdb::FSWritableFile> file, Shredder& shredder)
      : FSWritableFileOwnerWrapper(std::move(file)), shredder_(shredder) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* debug) override {
    shredder_.Wrote(static_cast<int64_t>(data.size()));
    return target()->Append(data, options, debug);
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  Shredder& shredder_;
};

class GentleFiles : public rocksdb::FileSystemWrapper {
 public:
  GentleFiles() : FileSystemWrapper(LocalEnv().GetFileSystem()) {}

  const char* Name() const override { return "underway.gentle"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* debug) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    if (status.ok()) *file = std::make_unique<PacedReader>(std::move(*file), path, coldness_);
    return status;
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    // Freeing costs a disk about as much as writing, so a build leaves that for later.
    if (status.ok() && (path.ends_with(".sst") || path.ends_with(".tmp")) && !Building()) {
      *file = std::make_unique<CountedWriter>(std::move(*file), shredder_);
    }
    if (status.ok() && path.ends_with(Pace::Current() != nullptr ? ".tmp" : ".sst")) {
      *file =
          std::make_unique<PacedWriter>(std::move(*file), path.ends_with(".run.tmp"), coldness_);
    }
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* debug) override {
    IOStatus status;
    shredder_.Remove(path, [&] { status = target()->DeleteFile(path, options, debug); });
    return status;
  }

  IOStatus GetFreeSpace(const std::string& path, const IOOptions& options, uint64_t* bytes,
                        IODebugContext* debug) override {
    IOStatus status = target()->GetFreeSpace(path, options, bytes, debug);
    *bytes += shredder_.waiting_bytes();
    return status;
  }

 private:
  Shredder shredder_;
  Coldness coldness_;
};

}  // namespace

rocksdb::Env& GentleEnv() {
  // Never destroyed, like the one that it wraps.
  static rocksdb::Env* const env =
      rocksdb::NewCompositeEnv(std::make_shared<GentleFiles>()).release();
  return *env;
}

void HurryIfBehind(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family) {
  using Properties = rocksdb::DB::Properties;
  uint64_t unflushed = 0;
  std::string tables = "0";
  db.GetIntProperty(family, Properties::kNumImmutableMemTable, &unflushed);
  db.GetProperty(family, Properties::kNumFilesAtLevelPrefix + "0", &tables);
  if (unflushed > 0 || std::stoi(tables) >= kManyLevel0Tables) {
    background_disk::HurryUpkeepUntil(Clock::now() + kHurry);
  }
}

}  // namespace underway::store
