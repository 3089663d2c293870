#include "engine/device_probe.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>

namespace underway::engine {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 4096;

// It has more than a block, since a file system can keep less with its cached metadata.
fs::path LargestNeighbour(const fs::path& path) {
  fs::path largest;
  uintmax_t most = kBlockBytes;
  std::error_code error;
  for (fs::recursive_directory_iterator each(path.parent_path(), error), end; each != end;
       each.increment(error)) {
    const uintmax_t bytes = each->file_size(error);
    if (!error && bytes > most && each->path() != path) {
      largest = each->path();
      most = bytes;
    }
  }
  return largest;
}

bool ReadsDirectly(const fs::path& path) {
  const int fd = open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  if (fd < 0) return false;
  const absl::Cleanup close_it = [fd] { close(fd); };
  alignas(kBlockBytes) std::array<char, kBlockBytes> block{};
  return pread(fd, block.data(), block.size(), 0) > 0;
}

}  // namespace

// A bad sector leaves an end of the file readable, unless both lie in one block.
bool DeviceAnswers(int fd, const fs::path& path) {
  posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
  char byte = 0;
  const off_t size = lseek(fd, 0, SEEK_END);
  return pread(fd, &byte, 1, 0) == 1 || pread(fd, &byte, 1, size - 1) == 1 ||
         (size <= off_t{kBlockBytes} && ReadsDirectly(LargestNeighbour(path)));
}

}  // namespace underway::engine
