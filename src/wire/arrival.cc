#include "wire/arrival.h"

#include <sys/socket.h>

#include <array>
#include <chrono>
#include <cstring>

#include "base/metrics.h"

namespace underway::wire {
namespace {

constexpr unsigned kReadsPerSample = 16;  // Each costs a system call.

}  // namespace

void StampArrivals(int fd) {
  const int on = 1;
  setsockopt(fd, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
}

void SampleWait(int fd) {
  thread_local unsigned reads = 0;
  if (reads++ % kReadsPerSample != 0) return;
  char first = 0;
  iovec data{&first, sizeof first};
  timespec stamp{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof stamp)> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (recvmsg(fd, &message, MSG_PEEK | MSG_DONTWAIT) <= 0) return;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return;
  std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
  const auto waited = std::chrono::system_clock::now().time_since_epoch() -
                      std::chrono::seconds(stamp.tv_sec) - std::chrono::nanoseconds(stamp.tv_nsec);
  if (waited.count() >= 0) metrics::request_wait.Record(waited);  // Else the clock was set back.
}

}  // namespace underway::wire
