#include "wire/arrival.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <functional>
#include <future>
#include <thread>

#include "runtime/scheduler.h"

namespace underway::wire {
namespace {

constexpr std::chrono::milliseconds kBetweenReads{260};  // Just long enough to be a gap.

// Whether a new thread comes to refuse a message that stays in its socket.
bool Refuses(int rounds, const std::function<void()>& between_reads) {
  std::array<int, 2> ends{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends.data()), 0);
  StampArrivals(ends[0]);
  EXPECT_EQ(write(ends[1], "x", 1), 1);
  const auto read = [&] {
    for (int round = 0; round < rounds; ++round) {
      between_reads();
      for (int i = 0; i < 64; ++i) {
        if (SampleWait(ends[0], ClientId{1})) return true;
      }
    }
    return false;
  };
  const bool refused = std::async(std::launch::async, read).get();
  for (const int end : ends) close(end);
  return refused;
}

TEST(Arrival, AThreadThatIsLongBusyBetweenReadsRefusesLateRequests) {
  EXPECT_TRUE(Refuses(200, [] {
    const auto until = runtime::ProcessorTime(CLOCK_THREAD_CPUTIME_ID) + kBetweenReads;
    while (runtime::ProcessorTime(CLOCK_THREAD_CPUTIME_ID) < until) {
    }
  }));
}

TEST(Arrival, AThreadThatWasPausedRefusesNothing) {
  EXPECT_FALSE(Refuses(6, [] { std::this_thread::sleep_for(kBetweenReads); }));
}

}  // namespace
}  // namespace underway::wire
