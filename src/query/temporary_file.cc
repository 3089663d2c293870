#include "query/temporary_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/error.h"

namespace underway::query {
namespace {

constexpr uint64_t kFreeBytesLeft = 512 << 20;

}  // namespace

// Not O_TMPFILE, which many file systems lack. A crash before the unlink leaves an empty file.
TemporaryFile::TemporaryFile(std::string_view directory) {
  std::string path = fmt::format("{}/sort-XXXXXX", directory);
  file_ = mkostemp(path.data(), O_CLOEXEC);
  if (file_ < 0) FailErrno("create a file for a large sort");
  unlink(path.c_str());
}

TemporaryFile::~TemporaryFile() { close(file_); }

void TemporaryFile::Append(std::string_view bytes) {
  struct statvfs disk{};
  if (fstatvfs(file_, &disk) != 0) FailErrno("measure the free space for a large sort");
  if (disk.f_bavail * disk.f_frsize < kFreeBytesLeft) {
    Fail(Code::kOutOfDiskSpace, "a large sort would leave under {} MiB of the disk free",
         kFreeBytesLeft >> 20);
  }
  while (!bytes.empty()) {
    const ssize_t written = write(file_, bytes.data(), bytes.size());
    if (written < 0) FailErrno("write the file of a large sort");
    bytes.remove_prefix(written);
    size_ += written;
  }
}

void TemporaryFile::Read(uint64_t offset, std::span<char> out) const {
  while (!out.empty()) {
    const ssize_t got = pread(file_, out.data(), out.size(), static_cast<off_t>(offset));
    if (got <= 0) FailErrno("read the file of a large sort");
    out = out.subspan(got);
    offset += got;
  }
}

}  // namespace underway::query
