#include "log/mark.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <system_error>

#include "base/coding.h"
#include "base/logging.h"

namespace underway::log {
namespace {

constexpr uint64_t kMagicAndVersion = 0x01'4b52'414d'5755;  // "UWMARK", then 1.

}  // namespace

struct Mark::Page {
  uint64_t magic;
  uint64_t nonce;
  uint64_t sequence;
};

std::filesystem::path Mark::PathFor(const MemberId& member) {
  return fmt::format("/dev/shm/underway-{:016x}-{}", Checksum(member, geteuid()),
                     member.substr(member.rfind(':') + 1));
}

Mark::Mark(std::filesystem::path path) : path_(std::move(path)) {}

Mark::~Mark() { Unmap(); }

std::optional<Mark::Value> Mark::Find() const {
  const int fd = open(path_.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (fd < 0) return std::nullopt;
  struct stat status{};
  Page page{};
  // Any user can create files here.
  const bool valid = fstat(fd, &status) == 0 && status.st_uid == geteuid() &&
                     read(fd, &page, sizeof page) == sizeof page && page.magic == kMagicAndVersion;
  close(fd);
  if (!valid) return std::nullopt;
  return Value{page.nonce, page.sequence};
}

void Mark::Advance(uint64_t sequence) {
  const std::lock_guard lock(mutex_);
  sequence_ = sequence;
  if (page_ != nullptr) std::atomic_ref(page_->sequence).store(sequence);
}

void Mark::Publish(uint64_t nonce) {
  const std::lock_guard lock(mutex_);
  if (withdrawn_ || page_ != nullptr) return;
  const int fd = open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600);
  const Page page{kMagicAndVersion, nonce, sequence_};
  void* mapped = MAP_FAILED;
  if (fd >= 0 && write(fd, &page, sizeof page) == sizeof page) {
    mapped = mmap(nullptr, sizeof page, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  }
  if (mapped == MAP_FAILED) {
    LogWarning("cannot write {}: {}. After a crash this member must be verified again",
               path_.string(), std::generic_category().message(errno));
    unlink(path_.c_str());
    withdrawn_ = true;
  } else {
    page_ = static_cast<Page*>(mapped);
  }
  if (fd >= 0) close(fd);
}

void Mark::Remove() {
  const std::lock_guard lock(mutex_);
  unlink(path_.c_str());
  Unmap();
}

void Mark::Withdraw() {
  const std::lock_guard lock(mutex_);
  withdrawn_ = true;
  unlink(path_.c_str());
  Unmap();
}

void Mark::Unmap() {
  if (page_ != nullptr) munmap(page_, sizeof(Page));
  page_ = nullptr;
}

}  // namespace underway::log
