#include "engine/direct_reads.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace underway::engine {
namespace {

void* TagOf(uint64_t data) {
  return reinterpret_cast<void*>(data);  // NOLINT(performance-no-int-to-ptr): the kernel kept it.
}

}  // namespace

std::unique_ptr<DirectReads> DirectReads::Open(size_t capacity) {
  const int event_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (event_fd < 0) return nullptr;
  aio_context_t context = 0;
  if (syscall(SYS_io_setup, capacity, &context) != 0) {
    close(event_fd);
    return nullptr;
  }
  return std::unique_ptr<DirectReads>(new DirectReads(context, event_fd, capacity));
}

DirectReads::~DirectReads() {
  syscall(SYS_io_destroy, context_);
  close(event_fd_);
}

// With RWF_NOWAIT, a read that would first wait for a lock or a writeback fails instead.
void DirectReads::Add(int fd, uint64_t offset, std::span<char> room, void* tag) {
  added_.push_back({.aio_data = reinterpret_cast<uint64_t>(tag),
                    .aio_rw_flags = RWF_NOWAIT,
                    .aio_lio_opcode = IOCB_CMD_PREAD,
                    .aio_fildes = static_cast<uint32_t>(fd),
                    .aio_buf = reinterpret_cast<uint64_t>(room.data()),
                    .aio_nbytes = room.size(),
                    .aio_offset = static_cast<int64_t>(offset),
                    .aio_flags = IOCB_FLAG_RESFD,
                    .aio_resfd = static_cast<uint32_t>(event_fd_)});
}

void DirectReads::Submit(Ended ended) {
  for (iocb& read : added_) pointers_.push_back(&read);
  // The kernel stops at the first that it refuses, and says why only if that is the first of all.
  for (std::span<iocb*> rest = pointers_; !rest.empty();) {
    const int64_t begun = syscall(SYS_io_submit, context_, rest.size(), rest.data());
    if (begun <= 0) ended(TagOf(rest.front()->aio_data), begun < 0 ? -errno : -EAGAIN);
    rest = rest.subspan(begun > 0 ? begun : 1);
  }
  pointers_.clear();
  added_.clear();
}

void DirectReads::Reap(Ended ended) {
  timespec no_wait{};
  const int64_t count =
      syscall(SYS_io_getevents, context_, 0L, events_.size(), events_.data(), &no_wait);
  for (int64_t i = 0; i < count; ++i) ended(TagOf(events_[i].data), events_[i].res);
}

}  // namespace underway::engine
