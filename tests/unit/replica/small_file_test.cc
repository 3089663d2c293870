// A note that cannot be read is not a missing one.
#include <gtest/gtest.h>

#include "base/error.h"
#include "replica/base_id.h"
#include "replica/lineage.h"
#include "replica/old_notes.h"
#include "replica/restored_store.h"
#include "support/temp_dir.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

class SmallFileTest : public testing::Test {
 protected:
  // A folder opens and cannot be read. A link to itself does not open.
  static void ExpectOnlyMissingPasses(const fs::path& path, const std::function<void()>& read) {
    EXPECT_NO_THROW(read());
    fs::create_directory(path);
    EXPECT_THROW(read(), Error);
    fs::remove(path);
    fs::create_symlink(path, path);
    EXPECT_THROW(read(), Error);
    fs::remove(path);
  }

  test::TempDir dir_;
  const Directory directory_{dir_.path()};
};

TEST_F(SmallFileTest, OldNotes) {
  ExpectOnlyMissingPasses(dir_.path() / "TERM", [&] { NotedHistory(dir_.path(), 1); });
}

TEST_F(SmallFileTest, Lineage) {
  ExpectOnlyMissingPasses(directory_.logged, [&] { const Lineage read(directory_, {}); });
}

TEST_F(SmallFileTest, Origin) {
  const fs::path path = directory_.root / kOriginName;
  raft::Options options;
  ExpectOnlyMissingPasses(path, [&] { OutrankEarlierSets(directory_.root, options); });
  ExpectOnlyMissingPasses(path, [&] { RestoredId(directory_); });
  ExpectOnlyMissingPasses(path, [&] { const RestoredStore read(directory_, {}); });
}

}  // namespace
}  // namespace underway::replica
