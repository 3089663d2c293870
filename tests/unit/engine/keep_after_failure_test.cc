#include "engine/keep_after_failure.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temp_dir.h"

namespace underway::engine {
namespace {

TEST(KeepAfterFailure, AManifestIsDeletedOnlyWhileTheDatabaseWorks) {
  const test::TempDir directory;
  const std::filesystem::path manifest = directory.path() / "MANIFEST-000253";
  for (const bool has_failed : {false, true}) {
    const std::atomic<bool> failed = has_failed;
    KeepAfterFailure files(*rocksdb::Env::Default(), failed);
    std::ofstream(manifest) << "edits";
    EXPECT_TRUE(files.DeleteFile(manifest, {}, nullptr).ok());
    EXPECT_EQ(std::filesystem::exists(manifest), has_failed);
  }
}

}  // namespace
}  // namespace underway::engine
