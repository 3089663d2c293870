#include "query/temporary_file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <mutex>
#include <random>
#include <set>
#include <tuple>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "base/error.h"
#include "base/operation.h"
#include "runtime/disk_ledger.h"

namespace underway::query {
namespace {

// A block is its data, and then their checksum.
constexpr size_t kBlockBytes = 4096;
constexpr size_t kDataBytes = kBlockBytes - sizeof(uint64_t);
constexpr size_t kBlocksPerTransfer = 64;

std::mutex open_files_mutex;
std::set<TemporaryFile*> open_files;
std::weak_ptr<const runtime::DiskLedger> charged;

// Tables have half of the descriptors, and connections a third.
void CheckRoomForFile() {
  const Operation* const op = Operation::Current();
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const std::lock_guard lock(open_files_mutex);
  if (op != nullptr && op->refusable() && open_files.size() >= files.rlim_cur / 16) {
    throw OverloadError("sorts and groups have too many files open");
  }
}

// Not as damage to the store, which would start a repair.
[[noreturn]] void FailDamaged() {
  Fail(Code::kFileStreamFailed, "the disk damaged a temporary file of this query; run it again");
}

}  // namespace

// Not O_TMPFILE, which many file systems lack. A crash before the unlink leaves an empty file.
TemporaryFile::TemporaryFile(std::string_view directory)
    : seed_(uint64_t{std::random_device()()} << 32) {
  CheckRoomForFile();
  std::string path = fmt::format("{}/sort-XXXXXX", directory);
  file_ = mkostemp(path.data(), O_CLOEXEC);
  if (file_ < 0) FailErrno("create a file for a large sort");
  unlink(path.c_str());
  const std::lock_guard lock(open_files_mutex);
  open_files.insert(this);
  ledger_ = charged.lock();
}

void TemporaryFile::ChargeTo(std::weak_ptr<const runtime::DiskLedger> ledger) {
  const std::lock_guard lock(open_files_mutex);
  charged = std::move(ledger);
}

TemporaryFile::~TemporaryFile() {
  std::ignore = ftruncate(file_, 0);  // While RevokeAll can still find it, and wait for its space.
  {
    const std::lock_guard lock(open_files_mutex);
    open_files.erase(this);
  }
  close(file_);
}

// Through descriptors of its own, since freeing a large file takes time. It takes those already
// revoked too, which another caller may not have emptied yet.
void TemporaryFile::RevokeAll() {
  std::vector<int> revoked;
  {
    const std::lock_guard lock(open_files_mutex);
    for (TemporaryFile* each : open_files) {
      each->revoked_ = true;
      revoked.push_back(fcntl(each->file_, F_DUPFD_CLOEXEC, 0));
    }
  }
  for (const int file : revoked) {
    if (file < 0) continue;
    std::ignore = ftruncate(file, 0);
    close(file);
  }
}

// After each use, which may have met the emptied file.
void TemporaryFile::CheckNotRevoked() const {
  if (revoked_)
    Fail(Code::kOutOfDiskSpace, "the disk is nearly full, so a large sort lost its file");
}

// It differs for each file and place, since a lost write can leave a block of an earlier file.
uint64_t TemporaryFile::ChecksumOf(uint64_t block, std::string_view data) const {
  return Checksum(data, seed_ + block);
}

void TemporaryFile::WriteBlocks(std::string_view blocks) const {
  while (!blocks.empty()) {
    const ssize_t written = write(file_, blocks.data(), blocks.size());
    if (written < 0) FailErrno("write the file of a large sort");
    blocks.remove_prefix(written);
  }
}

void TemporaryFile::ReadBlocks(uint64_t first, std::span<char> out) const {
  for (uint64_t offset = first * kBlockBytes; !out.empty();) {
    const ssize_t got = pread(file_, out.data(), out.size(), static_cast<off_t>(offset));
    CheckNotRevoked();
    if (got < 0) FailErrno("read the file of a large sort");
    if (got == 0) FailDamaged();
    out = out.subspan(got);
    offset += got;
  }
}

void TemporaryFile::Append(std::string_view bytes) {
  if (ledger_ && ledger_->Room(runtime::Claim::kSorts) < bytes.size()) {
    Fail(Code::kOutOfDiskSpace, "a large sort would leave too little of the disk free");
  }
  std::string blocks;
  while (!bytes.empty()) {
    const std::string_view piece = bytes.substr(0, kDataBytes - tail_.size());
    bytes.remove_prefix(piece.size());
    tail_ += piece;
    if (tail_.size() == kDataBytes) {
      PutFixed(blocks.append(tail_), ChecksumOf(size_ / kDataBytes, tail_));
      tail_.clear();
    }
    size_ += piece.size();
    if (bytes.empty() || blocks.size() == kBlocksPerTransfer * kBlockBytes) {
      WriteBlocks(blocks);
      blocks.clear();
    }
  }
  CheckNotRevoked();
}

void TemporaryFile::Read(uint64_t offset, std::span<char> out) const {
  CheckNotRevoked();
  CHECK(offset + out.size() <= size_);
  const auto take = [&](std::string_view data) {
    const size_t taken = data.copy(out.data(), out.size(), offset % kDataBytes);
    out = out.subspan(taken);
    offset += taken;
  };
  const uint64_t end = std::min(offset + out.size(), size_ - tail_.size());
  std::string blocks;
  while (offset < end) {
    const uint64_t first = offset / kDataBytes;
    const size_t count = std::min(kBlocksPerTransfer, (end - 1) / kDataBytes + 1 - first);
    blocks.resize(count * kBlockBytes);
    ReadBlocks(first, blocks);
    for (size_t i = 0; i < count; ++i) {
      const char* const block = blocks.data() + i * kBlockBytes;
      const std::string_view data(block, kDataBytes);
      if (Load<uint64_t>(block + kDataBytes) != ChecksumOf(first + i, data)) FailDamaged();
      take(data);
    }
  }
  if (!out.empty()) take(tail_);
}

}  // namespace underway::query
