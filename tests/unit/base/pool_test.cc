#include "base/pool.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <latch>

#include "base/error.h"

namespace underway {
namespace {

int ThreadsNamed(std::string_view wanted) {
  int count = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(thread.path() / "comm") >> name;
    count += name == wanted ? 1 : 0;
  }
  return count;
}

TEST(Pool, HasThreadsOnlyWhileThereIsWork) {
  Pool pool("lingering", 3, std::chrono::milliseconds(1));
  for (int round = 0; round < 20; ++round) {
    std::latch running(3);
    std::latch counted(1);
    for (int i = 0; i < 3; ++i) {
      pool.Post([&] {
        running.count_down();
        counted.wait();
      });
    }
    pool.Post([] {});
    running.wait();
    EXPECT_EQ(ThreadsNamed("lingering"), 3);
    counted.count_down();
    while (ThreadsNamed("lingering") > 0) std::this_thread::yield();
    EXPECT_EQ(pool.queued(), 0);
  }
}

TEST(Pool, CountsAsQueuedOnlyTheTasksThatHaveNoThread) {
  for (int round = 0; round < 50; ++round) {
    std::latch counted(1);
    Pool pool("burst", 4);
    for (int posted = 1; posted <= 7; ++posted) {
      pool.Post([&] { counted.wait(); });
      EXPECT_EQ(pool.queued(), std::max(posted - 4, 0));
    }
    counted.count_down();
  }
}

TEST(Pool, ParallelForRunsEveryPieceOnceEvenIfOneThrows) {
  Pool pool("helper", 3);
  for (int round = 0; round < 200; ++round) {
    std::vector<int> runs(round % 20);
    const auto work = [&](size_t piece) {
      ++runs[piece];
      if (piece == 10) Fail(Code::kInternalError, "piece 10");
    };
    if (runs.size() > 10) {
      EXPECT_THROW(pool.ParallelFor(runs.size(), work), Error);
    } else {
      pool.ParallelFor(runs.size(), work);
    }
    ASSERT_THAT(runs, testing::Each(1));
  }
}

}  // namespace
}  // namespace underway
