// A start that meets a disk error reports it, and leaves the store fit for the next.
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include "engine/files.h"
#include "engine/table_reads.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

// Fails to open or list the paths with this ending, once `spared` tries have passed.
class CannotRead : public rocksdb::FileSystemWrapper {
 public:
  CannotRead(std::string ending, int spared)
      : FileSystemWrapper(engine::LocalEnv().GetFileSystem()),
        ending_(std::move(ending)),
        spared_(spared) {}
  const char* Name() const override { return "test"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug) override {
    if (Fails(path)) return rocksdb::IOStatus::IOError("Input/output error");
    return target()->NewRandomAccessFile(path, options, file, debug);
  }
  rocksdb::IOStatus GetChildren(const std::string& path, const rocksdb::IOOptions& options,
                                std::vector<std::string>* names,
                                rocksdb::IODebugContext* debug) override {
    if (Fails(path)) return rocksdb::IOStatus::IOError("Input/output error");
    return target()->GetChildren(path, options, names, debug);
  }

 private:
  bool Fails(const std::string& path) { return path.ends_with(ending_) && spared_-- <= 0; }

  const std::string ending_;
  std::atomic<int> spared_;
};

class FailedStartTest : public StoreTest {
 protected:
  FailedStartTest() {
    db_.reset();
    engine::Files(engine::LocalEnv(), Generation()).WriteChecked("BUILT", "");
  }

  fs::path Generation() const {
    for (const fs::directory_entry& entry : fs::directory_iterator(path())) {
      if (entry.path().filename().string().starts_with("generation-")) return entry;
    }
    throw std::logic_error("the store has no generation");
  }

  std::optional<Code> StartWithout(const std::string& ending, int spared = 0) {
    const auto env = rocksdb::NewCompositeEnv(std::make_shared<CannotRead>(ending, spared));
    return CodeOf([&] { const Store opened({.directory = path(), .env = env.get()}); });
  }
};

TEST_F(FailedStartTest, AnUnreadableListOfBuildsIsNotAnEmptyOne) {
  EXPECT_EQ(StartWithout("/BUILT"), Code::kFileStreamFailed);
  Reopen();
  EXPECT_TRUE(fs::exists(Generation() / "BUILT"));
}

// Its tables are given up, so no later start may find it sound.
TEST_F(FailedStartTest, AListOfBuildsThatReadsAsDamagedIsRemoved) {
  fs::resize_file(Generation() / "BUILT", 3);
  Reopen();
  EXPECT_FALSE(fs::exists(Generation() / "BUILT"));
}

TEST_F(FailedStartTest, AnEmptyListOfBuildsIsRemoved) {
  fs::resize_file(Generation() / "BUILT", 0);
  // The real file system, since it is the one that fails a read of no bytes.
  EXPECT_FALSE(engine::Files(*rocksdb::Env::Default(), Generation()).ReadChecked("BUILT"));
  Reopen();
  EXPECT_FALSE(fs::exists(Generation() / "BUILT"));
}

// The first listing precedes the opening of RocksDB, and the second follows it.
TEST_F(FailedStartTest, AFailedListingIsReported) {
  for (const int spared : {0, 1}) {
    EXPECT_EQ(StartWithout("/columns", spared), Code::kFileStreamFailed);
  }
  Reopen();
}

}  // namespace
}  // namespace underway::store
