#include "replica/small_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/error.h"

namespace underway::replica {

std::string ReadIfPresent(const std::filesystem::path& path) {
  const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0 && (errno == ENOENT || errno == ENOTDIR)) return "";
  if (fd < 0) FailErrno("open " + path.string());
  const absl::Cleanup closer = [fd] { close(fd); };
  std::string bytes;
  std::array<char, 4096> block{};
  while (const ssize_t got = read(fd, block.data(), block.size())) {
    if (got < 0 && errno != EINTR) FailErrno("read " + path.string());
    if (got > 0) bytes.append(block.data(), got);
  }
  return bytes;
}

}  // namespace underway::replica
