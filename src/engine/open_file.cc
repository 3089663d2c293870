#include "engine/open_file.h"

#include <absl/container/fixed_array.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "engine/options.h"

namespace underway::engine {
namespace {

constexpr int kMostMappings = 16 << 10;  // A process may have 65,530, and the heap needs some.
constexpr uint32_t kSafeUnit = 4096;     // For a kernel that does not say, as before 6.1.

std::atomic<int> files_with_extras = 0;

// If not, errno says why. A file that ends too soon counts as EAGAIN.
bool ReadAll(int fd, uint64_t offset, std::span<char> out, int flags) {
  for (size_t done = 0; done < out.size();) {
    const iovec rest{out.data() + done, out.size() - done};
    const ssize_t got = preadv2(fd, &rest, 1, static_cast<off_t>(offset + done), flags);
    if (got == 0) errno = EAGAIN;
    if (got <= 0 && errno != EINTR) return false;
    done += std::max<ssize_t>(got, 0);
  }
  return true;
}

// A mapping takes no memory, but it would use up a limit on addresses.
bool MayMap() {
  rlimit addresses{};
  return getrlimit(RLIMIT_AS, &addresses) == 0 && addresses.rlim_cur == RLIM_INFINITY;
}

}  // namespace

OpenFile::~OpenFile() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
  if (direct_.fd >= 0) close(direct_.fd);
  if (has_extras_) --files_with_extras;
  close(fd_);
}

// Many file systems reject RWF_NOWAIT. Only those that have no disk are sure to be quick.
bool OpenFile::ReadCached(uint64_t offset, std::span<char> out) const {
  if (ReadAll(fd_, offset, out, RWF_NOWAIT)) return true;
  if (errno != EOPNOTSUPP && errno != ENOSYS) return false;
  return (InMemory() || IsCached(offset, out.size()) == true) && Read(offset, out);
}

bool OpenFile::Read(uint64_t offset, std::span<char> out) const {
  return ReadAll(fd_, offset, out, 0);
}

void OpenFile::Expect(uint64_t offset, size_t size) const {
  posix_fadvise(fd_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
}

std::optional<bool> OpenFile::IsCached(uint64_t offset, size_t size) const {
  static const auto page_bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  OpenExtras();
  if (offset >= mapping_.size() || size > mapping_.size() - offset) return std::nullopt;
  const uint64_t first = offset - offset % page_bytes;
  const size_t bytes = offset + size - first;
  absl::FixedArray<unsigned char> pages((bytes + page_bytes - 1) / page_bytes);
  if (mincore(mapping_.data() + first, bytes, pages.data()) != 0) return std::nullopt;
  return std::ranges::all_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

std::optional<OpenFile::Direct> OpenFile::direct() const {
  OpenExtras();
  return direct_.fd >= 0 && !direct_refused_ ? std::optional(direct_) : std::nullopt;
}

void OpenFile::OpenExtras() const {
  std::call_once(extras_once_, [this] {
    has_extras_ = ++files_with_extras <= std::min(TableFileLimit(), kMostMappings);
    if (!has_extras_) return static_cast<void>(--files_with_extras);
    struct statx found{};
    if (statx(fd_, "", AT_EMPTY_PATH, STATX_SIZE | STATX_DIOALIGN, &found) != 0) return;
    void* const start =
        MayMap() ? mmap(nullptr, found.stx_size, PROT_NONE, MAP_SHARED, fd_, 0) : MAP_FAILED;
    if (start != MAP_FAILED) mapping_ = {static_cast<char*>(start), found.stx_size};

    const bool told = (found.stx_mask & STATX_DIOALIGN) != 0;
    direct_.unit = told ? found.stx_dio_offset_align : kSafeUnit;
    if (direct_.unit == 0 || direct_.unit > kSafeUnit) return;
    // Its path may name another file by now.
    const std::string same = fmt::format("/proc/self/fd/{}", fd_);
    direct_.fd = open(same.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  });
}

bool OpenFile::InMemory() const {
  std::call_once(kind_once_, [this] {
    struct statfs found{};
    in_memory_ =
        fstatfs(fd_, &found) == 0 && (found.f_type == TMPFS_MAGIC || found.f_type == RAMFS_MAGIC);
  });
  return in_memory_;
}

}  // namespace underway::engine
