#include "query/temporary_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/error.h"
#include "support/temp_dir.h"

namespace underway::query {
namespace {

TEST(TemporaryFileTest, ARevokedFileFailsEveryUseAndALaterOneWorks) {
  const test::TempDir directory;
  const auto fails = testing::Throws<Error>(testing::Property(&Error::code, Code::kOutOfDiskSpace));
  std::string read(3, '\0');
  TemporaryFile revoked(directory.path().string());
  revoked.Append("old");
  TemporaryFile::RevokeAll();
  EXPECT_THAT([&] { revoked.Append("more"); }, fails);
  EXPECT_THAT([&] { revoked.Read(0, read); }, fails);  // It would find a hole now.

  TemporaryFile later(directory.path().string());
  later.Append("new");
  later.Read(0, read);
  EXPECT_EQ(read, "new");
}

std::string Fill(TemporaryFile& file, std::mt19937& chance) {
  std::string all;
  for (const size_t size : {0, 1, 4087, 4088, 4089, 600'000, 7}) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(chance));
    file.Append(bytes);
    all += bytes;
  }
  return all;
}

// The file has no name, but its descriptor has.
std::fstream OpenUnlinked(const std::filesystem::path& directory) {
  for (const auto& link : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (read_symlink(link).parent_path() == canonical(directory)) return std::fstream(link.path());
  }
  return {};
}

TEST(TemporaryFileTest, ReadsAnyRangeOfWhatWasAppended) {
  const test::TempDir directory;
  TemporaryFile file(directory.path().string());
  std::mt19937 chance(1);
  const std::string all = Fill(file, chance);
  for (int i = 0; i < 300; ++i) {
    const size_t size = chance() % (i % 3 == 0 ? all.size() : 9000);
    const size_t offset = i % 5 == 0 ? all.size() - size : chance() % (all.size() - size);
    std::string read(size, '\0');
    file.Read(offset, read);
    ASSERT_TRUE(read == all.substr(offset, size)) << offset << " " << size;
  }
}

TEST(TemporaryFileTest, ADamagedOrMisplacedBlockFailsItsRead) {
  for (const bool misplaced : {false, true}) {
    const test::TempDir directory;
    TemporaryFile file(directory.path().string());
    std::mt19937 chance(1);
    std::string read = Fill(file, chance);
    std::fstream disk = OpenUnlinked(directory.path());
    std::string block(4096, '\0');
    disk.read(block.data(), std::ssize(block));
    if (!misplaced) block[100] ^= 1;
    ASSERT_TRUE(disk.seekp(misplaced ? 8192 : 0).write(block.data(), std::ssize(block)).flush());
    EXPECT_THAT([&] { file.Read(0, read); },
                testing::Throws<Error>(testing::Property(&Error::code, Code::kFileStreamFailed)));
  }
}

}  // namespace
}  // namespace underway::query
