#include "log/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/disk_wait.h"
#include "base/error.h"

namespace underway::log {
namespace {

namespace fs = std::filesystem;

class RealFile : public File {
 public:
  RealFile(const fs::path& path, int flags)
      : path_(path.string()), fd_(open(path.c_str(), flags | O_CLOEXEC, 0600)) {
    if (fd_ < 0) FailErrno("open " + path_);
  }
  ~RealFile() override { close(fd_); }

  uint64_t Size() const override {
    struct stat status{};
    if (fstat(fd_, &status) != 0) FailErrno("measure " + path_);
    return status.st_size;
  }

  std::string Read(uint64_t offset, size_t size) const override {
    std::string bytes(size, '\0');
    size_t done = 0;
    while (done < size) {
      constexpr size_t kPartBytes = 1 << 20;  // So that a slow disk is not taken for a hung one.
      const DiskWait wait;
      const ssize_t result =
          pread(fd_, bytes.data() + done, std::min(size - done, kPartBytes), offset + done);
      if (result == 0) break;
      if (result < 0 && errno != EINTR) FailErrno("read " + path_);
      done += std::max<ssize_t>(result, 0);
    }
    bytes.resize(done);
    return bytes;
  }

  void Write(uint64_t offset, std::string_view bytes) override {
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t result = pwrite(fd_, bytes.data() + done, bytes.size() - done, offset + done);
      if (result < 0 && errno != EINTR) FailErrno("write " + path_);
      done += std::max<ssize_t>(result, 0);
    }
  }

  void Sync() override {
    if (fdatasync(fd_) != 0) FailErrno("sync " + path_);
  }

  void SyncWithMetadata() const {
    if (fsync(fd_) != 0) FailErrno("sync " + path_);
  }

  void DropCache() override { posix_fadvise(fd_, 0, 0, POSIX_FADV_DONTNEED); }

 private:
  std::string path_;
  int fd_;
};

class RealDisk : public Disk {
 public:
  std::unique_ptr<File> Open(const fs::path& path) override {
    return std::make_unique<RealFile>(path, O_RDWR | O_CREAT);
  }

  void Rename(const fs::path& from, const fs::path& to) override {
    if (rename(from.c_str(), to.c_str()) != 0) FailErrno("rename " + from.string());
  }

  void Remove(const fs::path& path) override {
    if (unlink(path.c_str()) != 0 && errno != ENOENT) FailErrno("remove " + path.string());
  }

  std::vector<std::string> List(const fs::path& directory) override {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(directory)) {
      names.push_back(entry.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }

  void SyncDirectory(const fs::path& directory) override {
    RealFile(directory, O_RDONLY | O_DIRECTORY).SyncWithMetadata();
  }
};

class ReadOnlyFile final : public RealFile {
 public:
  explicit ReadOnlyFile(const fs::path& path) : RealFile(path, O_RDONLY) {}
  void Sync() override {}
};

class ReadOnlyDisk final : public RealDisk {
 public:
  std::unique_ptr<File> Open(const fs::path& path) override {
    return std::make_unique<ReadOnlyFile>(path);
  }
  void SyncDirectory(const fs::path& /*directory*/) override {}
};

}  // namespace

Disk& Disk::Real() {
  static RealDisk disk;
  return disk;
}

Disk& Disk::ReadOnly() {
  static ReadOnlyDisk disk;
  return disk;
}

void Disk::Replace(const fs::path& path, std::string_view contents) {
  const fs::path draft = path.string() + ".new";
  Remove(draft);
  const std::unique_ptr<File> file = Open(draft);
  file->Write(0, contents);
  file->Sync();
  Rename(draft, path);
  SyncDirectory(path.parent_path());
}

}  // namespace underway::log
