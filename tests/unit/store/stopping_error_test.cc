// A write copies the error that stopped RocksDB without a lock, so it must own no memory.
#include <rocksdb/file_system.h>

#include "store/database.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using rocksdb::IOStatus;

class FailsTableSyncs : public rocksdb::FileSystemWrapper {
 public:
  explicit FailsTableSyncs(IOStatus failure)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), failure_(std::move(failure)) {}
  const char* Name() const override { return "test"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           rocksdb::IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (path.ends_with(".sst")) *file = std::make_unique<File>(std::move(*file), failure_);
    return status;
  }

 private:
  struct File : rocksdb::FSWritableFileOwnerWrapper {
    File(std::unique_ptr<FSWritableFile> file, const IOStatus& given)
        : FSWritableFileOwnerWrapper(std::move(file)), failure(given) {}
    IOStatus Sync(const rocksdb::IOOptions& /*options*/,
                  rocksdb::IODebugContext* /*debug*/) override {
      return failure;
    }

    const IOStatus& failure;
  };

  const IOStatus failure_;
};

TEST(StoppingErrorTest, OnlyTheStoreKeepsItsText) {
  for (const bool loses_data : {false, true}) {
    IOStatus failure = IOStatus::IOError("the cause");
    failure.SetDataLoss(loses_data);
    const auto env = rocksdb::NewCompositeEnv(std::make_shared<FailsTableSyncs>(failure));
    const test::TempDir dir;
    Database database(Tuning({.directory = dir.path(), .env = env.get()}), dir.path() / "db",
                      /*create=*/true);
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;
    ASSERT_TRUE(database.db().Put(unlogged, "key", "").ok());
    ASSERT_FALSE(database.db().Flush({}).ok());

    const rocksdb::Status refusal = database.db().Put(unlogged, "key", "");
    EXPECT_TRUE(refusal.IsIOError());
    EXPECT_EQ(refusal.getState(), nullptr) << refusal.ToString();
    EXPECT_THAT([&] { database.ThrowIfStopped(); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("the cause")));
  }
}

}  // namespace
}  // namespace underway::store
