#include "query/temporary_file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <mutex>
#include <set>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "base/operation.h"

namespace underway::query {
namespace {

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

}  // namespace

// Not O_TMPFILE, which many file systems lack. A crash before the unlink leaves an empty file.
TemporaryFile::TemporaryFile(std::string_view directory) {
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

void TemporaryFile::Append(std::string_view bytes) {
  if (ledger_ && ledger_->Room(runtime::Claim::kSorts) < bytes.size()) {
    Fail(Code::kOutOfDiskSpace, "a large sort would leave too little of the disk free");
  }
  while (!bytes.empty()) {
    const ssize_t written = write(file_, bytes.data(), bytes.size());
    if (written < 0) FailErrno("write the file of a large sort");
    bytes.remove_prefix(written);
    size_ += written;
  }
  CheckNotRevoked();
}

void TemporaryFile::Read(uint64_t offset, std::span<char> out) const {
  while (!out.empty()) {
    const ssize_t got = pread(file_, out.data(), out.size(), static_cast<off_t>(offset));
    CheckNotRevoked();
    if (got <= 0) FailErrno("read the file of a large sort");
    out = out.subspan(got);
    offset += got;
  }
}

}  // namespace underway::query
