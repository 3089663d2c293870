// Reads that bypass the kernel's cache, and that a thread begins several at a time and does not
// wait for. Every direct read of a table goes through here. One thread.
//
// It uses Linux's older interface for asynchronous reads. That costs what io_uring does in batches,
// and container runtimes allow it.
#pragma once

#include <absl/functional/function_ref.h>
#include <linux/aio_abi.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace underway::engine {

class DirectReads {
 public:
  static constexpr size_t kRoomAlignment = 4096;
  // With the tag of a read, and the bytes that it got or minus its errno.
  using Ended = absl::FunctionRef<void(void* tag, int64_t result)>;

  // For at most that many reads under way. Null if the kernel does not allow it.
  static std::unique_ptr<DirectReads> Open(size_t capacity);
  // Waits for the reads that are under way.
  ~DirectReads();

  // Has an edge whenever a read ends.
  int event_fd() const { return event_fd_; }

  // The descriptor must stay open until Submit, and `room` must last until the read has ended.
  void Add(int fd, uint64_t offset, std::span<char> room, void* tag);
  // Begins all that were added. Those that the kernel refuses end at once.
  void Submit(Ended ended);
  // Those that have ended since.
  void Reap(Ended ended);

 private:
  DirectReads(aio_context_t context, int event_fd, size_t capacity)
      : context_(context), event_fd_(event_fd), events_(capacity) {}

  const aio_context_t context_;
  const int event_fd_;
  std::vector<iocb> added_;
  std::vector<iocb*> pointers_;
  std::vector<io_event> events_;
};

}  // namespace underway::engine
