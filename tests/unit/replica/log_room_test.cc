// Whether a copy's log fits on a log volume.
#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "replica/recovery.h"
#include "support/temp_dir.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

TEST(LogRoom, AKeptLogCountsAsRoom) {
  const test::TempDir root;
  Options options;
  options.directory = root.path();
  options.free_bytes = [](const fs::path& path) { return path.filename() == "log" ? 0 : 1 << 30; };
  fs::create_directory(root.path() / "volume");
  fs::create_directory_symlink(root.path() / "volume", root.path() / "log");
  const auto spool = OpenLog(options, root.path() / "spool", {});
  spool->Reset(0, {});
  EXPECT_THROW(RequireRoomForLog(options, *spool), Error);

  const Directory directory(root.path());
  fs::create_directory(directory.kept);
  std::ofstream(directory.kept / "segment") << std::string(9 << 20, 'x');  // The margin is 8 MiB.
  EXPECT_NO_THROW(RequireRoomForLog(options, *spool));
}

}  // namespace
}  // namespace underway::replica
