#include "store/shredder.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "support/temp_dir.h"

namespace underway::store {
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
}  // namespace underway::store
