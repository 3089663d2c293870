#include "engine/paced_files.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "base/pages.h"
#include "engine/files.h"
#include "runtime/task.h"
#include "support/temp_dir.h"

namespace underway::store {
namespace {

constexpr size_t kFileBytes = 64 << 20;
constexpr size_t kPieceBytes = 256 << 10;

class PacedFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    Write("cold.run");
    const int fd = open(files_.Path("cold.run").c_str(), O_RDONLY);
    posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    close(fd);
    if (CachedShare("cold.run") > 0.1) GTEST_SKIP() << "this file system lives in memory";
  }

  void Write(std::string_view name) {
    engine::FileWriter writer(files_, name);
    while (writer.size() < kFileBytes) writer.Append(piece_);
    writer.Finish();
  }

  void Read(std::string_view name) {
    const engine::FileReader reader(files_, name);
    std::string read(kPieceBytes, '\0');
    for (size_t offset = 0; offset < kFileBytes; offset += kPieceBytes) {
      reader.Prefetch(offset, kPieceBytes);
      reader.Read(offset, kPieceBytes, read.data());
      ASSERT_TRUE(read == piece_);
    }
  }

  double CachedShare(std::string_view name) const {
    const int fd = open(files_.Path(name).c_str(), O_RDONLY);
    void* mapped = mmap(nullptr, kFileBytes, PROT_READ, MAP_SHARED, fd, 0);
    std::vector<unsigned char> pages(kFileBytes / kPageBytes);
    EXPECT_EQ(mincore(mapped, kFileBytes, pages.data()), 0);
    munmap(mapped, kFileBytes);
    close(fd);
    const auto cached = std::ranges::count_if(pages, [](int page) { return (page & 1) != 0; });
    return static_cast<double>(cached) / static_cast<double>(pages.size());
  }

  runtime::Scheduler scheduler_;
  const test::TempDir dir_;
  engine::Files files_{engine::PacedEnv(), dir_.path()};
  const std::string piece_ = std::string(kPieceBytes, 'x');
};

// KB1935.
TEST_F(PacedFilesTest, ACompactionsReadsAreChargedBeforeItHasATask) {
  const auto scheduler = std::make_shared<runtime::Scheduler>();
  const auto charged = [&](uint64_t offset, bool compacts) {
    const runtime::Account& upkeep = runtime::AccountOf(runtime::Priority::kUpkeep);
    const uint64_t before = upkeep.Read().bytes[runtime::kRead];
    std::jthread([&] {
      if (compacts) engine::PaceCompactions(scheduler);
      std::string read(kPieceBytes, '\0');
      engine::FileReader(files_, "cold.run").Read(offset, kPieceBytes, read.data());
    }).join();
    return upkeep.Read().bytes[runtime::kRead] - before;
  };
  EXPECT_EQ(charged(0, false), 0);
  EXPECT_GE(charged(kFileBytes / 2, true), kPieceBytes / 2);
}

TEST_F(PacedFilesTest, AMigrationLeavesFilesInTheCacheOnlyIfItsInputWasThere) {
  Write("warm.sst");
  const runtime::Task migration(scheduler_, runtime::Priority::kJob, {.copies_data = true});
  Read("warm.sst");
  Write("first.run");
  EXPECT_GT(CachedShare("first.run"), 0.5);

  Read("cold.run");
  Write("second.run");
  EXPECT_LT(CachedShare("second.run"), 0.1);
  Read("second.run");
  EXPECT_LT(CachedShare("second.run"), 0.1);
  EXPECT_GT(CachedShare("warm.sst"), 0.5);
}

TEST_F(PacedFilesTest, ABuildKeepsItsRunsInTheCache) {
  const runtime::Task build(scheduler_, runtime::Priority::kJob);
  Read("cold.run");
  Write("new.run");
  EXPECT_GT(CachedShare("cold.run"), 0.5);
  EXPECT_GT(CachedShare("new.run"), 0.5);
}

}  // namespace
}  // namespace underway::store
