#include "engine/shredder.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "support/temp_dir.h"

namespace underway::engine {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kFileBytes = 9 << 20;

class ShredderTest : public testing::Test {
 protected:
  ShredderTest() { std::ofstream(path_) << std::string(kFileBytes, 'x'); }

  // Returns once the shredder has finished with it.
  void Remove() {
    Shredder().Remove(path_, [&] { fs::remove(path_); });
    EXPECT_FALSE(fs::exists(path_));
  }

  bool IsOpen() const {
    return std::ranges::any_of(fs::directory_iterator("/proc/self/fd"), [&](const auto& fd) {
      std::error_code closed;
      return fs::read_symlink(fd, closed).string().starts_with(fs::canonical(dir_.path()).string());
    });
  }

  test::TempDir dir_;
  const fs::path path_ = dir_.path() / "table";
};

TEST_F(ShredderTest, LetsGoOfTheFile) {
  Remove();
  Remove();
  EXPECT_FALSE(IsOpen());
}

TEST_F(ShredderTest, FreesAsMuchAsIsWrittenAndInTimeTheRest) {
  if (fs::space(dir_.path()).available < uint64_t{4} << 30) GTEST_SKIP() << "nothing would wait";
  const auto await = [](const Shredder& shredder, int64_t most_bytes) {
    while (shredder.waiting_bytes() > most_bytes) std::this_thread::yield();
  };
  Shredder shredder(/*least_bytes_per_second=*/0);
  shredder.Wrote(kFileBytes);  // Earlier writes earn nothing.
  shredder.Remove(path_, [&] { fs::remove(path_); });
  shredder.Wrote(3 << 20);
  await(shredder, kFileBytes - (3 << 20));
  EXPECT_GT(shredder.waiting_bytes(), 0);
  EXPECT_TRUE(IsOpen());
  shredder.Wrote(kFileBytes);
  await(shredder, 0);

  Shredder unprompted;
  std::ofstream(path_) << std::string(kFileBytes, 'x');
  unprompted.Remove(path_, [&] { fs::remove(path_); });
  await(unprompted, 0);
}

TEST_F(ShredderTest, SparesAFileWithAnotherName) {
  fs::create_hard_link(path_, dir_.path() / "checkpoint");
  Remove();
  EXPECT_EQ(fs::file_size(dir_.path() / "checkpoint"), kFileBytes);
}

TEST_F(ShredderTest, SparesAFileThatIsBeingRead) {
  const int reader = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  Remove();
  EXPECT_EQ(lseek(reader, 0, SEEK_END), kFileBytes);
  EXPECT_TRUE(IsOpen());
  close(reader);
}

TEST_F(ShredderTest, SparesAFileThatKeptItsName) {
  Shredder().Remove(path_, [] {});
  EXPECT_EQ(fs::file_size(path_), kFileBytes);
}

}  // namespace
}  // namespace underway::engine
