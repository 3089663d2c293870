#include "query/temporary_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace underway::query
