#include "engine/delete_scheduler.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <thread>

#include "support/temp_dir.h"

namespace underway::engine {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kFileBytes = 9 << 20;

class DeleteSchedulerTest : public testing::Test {
 protected:
  DeleteSchedulerTest() { std::ofstream(path_) << std::string(kFileBytes, 'x'); }

  // Returns once the deleter has finished with it.
  void Remove() {
    DeleteScheduler().Remove(path_, [&] { fs::remove(path_); });
    EXPECT_FALSE(fs::exists(path_));
  }

  bool IsOpen() const {
    return std::ranges::any_of(fs::directory_iterator("/proc/self/fd"), [&](const auto& fd) {
      std::error_code closed;
      return fs::read_symlink(fd, closed).string().starts_with(fs::canonical(dir_.path()).string());
    });
  }

  bool IsMapped() const {
    std::ostringstream maps;
    maps << std::ifstream("/proc/self/maps").rdbuf();
    return maps.str().find(fs::canonical(dir_.path()).string()) != std::string::npos;
  }

  test::TempDir dir_;
  const fs::path path_ = dir_.path() / "table";
};

TEST_F(DeleteSchedulerTest, LetsGoOfTheFile) {
  Remove();
  Remove();
  EXPECT_FALSE(IsOpen());
  EXPECT_FALSE(IsMapped());
}

TEST_F(DeleteSchedulerTest, AFileThatWaitsIsHeldByTheMemoryWhichOutlastsTheSockets) {
  if (fs::space(dir_.path()).available < uint64_t{4} << 30) GTEST_SKIP() << "nothing would wait";
  DeleteScheduler deleter(/*least_bytes_per_second=*/0);
  deleter.Remove(path_, [&] { fs::remove(path_); });
  EXPECT_TRUE(IsMapped());
}

TEST_F(DeleteSchedulerTest, FreesAsMuchAsIsWrittenAndInTimeTheRest) {
  if (fs::space(dir_.path()).available < uint64_t{4} << 30) GTEST_SKIP() << "nothing would wait";
  const auto await = [](const DeleteScheduler& deleter, int64_t most_bytes) {
    while (deleter.waiting_bytes() > most_bytes) std::this_thread::yield();
  };
  DeleteScheduler deleter(/*least_bytes_per_second=*/0);
  deleter.Wrote(kFileBytes);  // Earlier writes earn nothing.
  deleter.Remove(path_, [&] { fs::remove(path_); });
  deleter.Wrote(3 << 20);
  await(deleter, kFileBytes - (3 << 20));
  EXPECT_GT(deleter.waiting_bytes(), 0);
  EXPECT_TRUE(IsOpen());
  deleter.Wrote(kFileBytes);
  await(deleter, 0);

  DeleteScheduler unprompted;
  std::ofstream(path_) << std::string(kFileBytes, 'x');
  unprompted.Remove(path_, [&] { fs::remove(path_); });
  await(unprompted, 0);
}

TEST_F(DeleteSchedulerTest, SparesAFileWithAnotherName) {
  fs::create_hard_link(path_, dir_.path() / "checkpoint");
  Remove();
  EXPECT_EQ(fs::file_size(dir_.path() / "checkpoint"), kFileBytes);
}

TEST_F(DeleteSchedulerTest, SparesAFileThatIsBeingRead) {
  const int reader = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  Remove();
  EXPECT_EQ(lseek(reader, 0, SEEK_END), kFileBytes);
  EXPECT_TRUE(IsOpen());
  close(reader);
}

TEST_F(DeleteSchedulerTest, SparesAFileThatKeptItsName) {
  DeleteScheduler().Remove(path_, [] {});
  EXPECT_EQ(fs::file_size(path_), kFileBytes);
}

}  // namespace
}  // namespace underway::engine
