#include "base/background_disk.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/courtesy.h"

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

// One test, since the limits belong to the process.
TEST(BackgroundDiskTest, AStallBringsALimitOnlyThatWayAndOnlyWhileThereAreRequests) {
  EXPECT_EQ(StalledWrite().wait, 0s);
  ProtectUntil(kNoDeadline);
  EXPECT_FALSE(Limit(kWrite));

  const Transfer busy(kWrite);
  for (const Deadline until = Clock::now() + 150ms; Clock::now() < until;) continue;
  EXPECT_LT(busy.End(kBytes).wait, 40ms);
  EXPECT_FALSE(Limit(kWrite));

  const Clock::time_point began = Clock::now();
  const Transfer::Outcome stalled = StalledWrite();
  EXPECT_GT(stalled.wait, 100ms);
  EXPECT_GT(stalled.resume, began + 200ms);
  EXPECT_TRUE(Limit(kWrite));
  EXPECT_FALSE(Limit(kRead));
  EXPECT_LT(BurstBytes(), kMostBurstBytes);

  SetLightWriting(true);
  EXPECT_FALSE(Limit(kWrite));
  const Transfer::Outcome exempt = StalledWrite();
  EXPECT_GT(exempt.wait, 100ms);
  EXPECT_LE(exempt.resume, Clock::now());
  SetLightWriting(false);
  EXPECT_TRUE(Limit(kWrite));

  ProtectUntil(Clock::now());
  EXPECT_FALSE(Limit(kWrite));
  EXPECT_EQ(BurstBytes(), kMostBurstBytes);
}

}  // namespace
}  // namespace underway::background_disk
