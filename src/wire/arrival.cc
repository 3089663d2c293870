#include "wire/arrival.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <memory>
#include <optional>
#include <utility>

#include "base/backlog.h"
#include "base/metrics.h"
#include "runtime/scheduler.h"

namespace underway::wire {
namespace {

constexpr unsigned kReadsPerSample = 16;  // Each costs a system call.
constexpr std::chrono::milliseconds kStandingWait{100};
constexpr std::chrono::milliseconds kLongestWait{250};
constexpr std::chrono::minutes kLongestCredibleWait{10};
constexpr unsigned kServeOneIn = 4;

std::optional<Clock::duration> Waited(int fd) {
  char first = 0;
  iovec data{&first, sizeof first};
  timespec stamp{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof stamp)> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (recvmsg(fd, &message, MSG_PEEK | MSG_DONTWAIT) <= 0) return std::nullopt;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
  const auto waited = std::chrono::system_clock::now().time_since_epoch() -
                      std::chrono::seconds(stamp.tv_sec) - std::chrono::nanoseconds(stamp.tv_nsec);
  const bool clock_was_set = waited.count() < 0 || waited > kLongestCredibleWait;
  return clock_was_set ? std::nullopt : std::optional(waited);
}

}  // namespace

void StampArrivals(int fd) {
  const int on = 1;
  setsockopt(fd, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
}

bool SampleWait(int fd, ClientId client) {
  thread_local unsigned reads = 0;
  thread_local Deadline standing_since = kNoDeadline;
  thread_local runtime::Seconds last_off_core;
  const bool sampled = ++reads % kReadsPerSample == 0;
  if (!sampled && standing_since == kNoDeadline) return false;
  const auto waited = Waited(fd);
  if (!waited) return false;
  if (sampled) metrics::request_wait.Record(*waited);
  if (*waited < kStandingWait) {
    standing_since = kNoDeadline;
    return false;
  }
  const Clock::time_point now = Clock::now();
  // After a gap, the process was paused or the queue had emptied. Time spent on requests that were
  // read earlier is no gap.
  const auto off_core = now.time_since_epoch() - runtime::ProcessorTime(CLOCK_THREAD_CPUTIME_ID);
  const bool gap = off_core - std::exchange(last_off_core, off_core) > kLongestWait;
  standing_since = gap ? now : std::min(standing_since, now);
  if (*waited <= kLongestWait || now - standing_since < Backlog::kStanding) return false;
  thread_local const auto shares = std::make_unique<FairShares>();
  return !shares->Admits(client, reads % kServeOneIn == 0, now);
}

}  // namespace underway::wire
