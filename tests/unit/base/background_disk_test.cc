#include "base/background_disk.h"

#include <gtest/gtest.h>

#include <thread>

namespace underway::background_disk {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kBytes = 1 << 20;

// To the kernel, a thread that sleeps is like one that waits for the disk.
Transfer::Outcome StalledWrite() {
  const Transfer transfer(kWrite);
  std::this_thread::sleep_for(150ms);
  return transfer.End(kBytes);
}

TEST(BackgroundDiskTest, MeasuresOnlySleepAndOnlyWhileThereAreRequests) {
  EXPECT_EQ(StalledWrite().wait, 0s);
  ProtectUntil(kNoDeadline);

  const Transfer busy(kWrite);
  for (const Deadline until = Clock::now() + 150ms; Clock::now() < until;) continue;
  EXPECT_LT(busy.End(kBytes).wait, 40ms);

  const Transfer::Outcome stalled = StalledWrite();
  EXPECT_GT(stalled.wait, 100ms);
  EXPECT_FALSE(Limit(kWrite));  // One stall is no cap.
  EXPECT_LE(stalled.resume, Clock::now());
  ProtectUntil(Clock::now());
}

}  // namespace
}  // namespace underway::background_disk
