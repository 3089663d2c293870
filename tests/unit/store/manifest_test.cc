// Some releases of RocksDB are wrong about which manifest is in use after a change of it has
// failed.
#include <thread>

#include "store/files/check.h"
#include "support/faulty_disk.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using test::DiskOp;

class ManifestTest : public StoreTest {
 protected:
  void SetUp() override {
    db_.reset();
    disk_.emplace(dir_.path());
    db_.emplace(path(), disk_->env());
    Create();
    Fill(0, 1);
    const catalog::IndexId index = db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})"));
    store().Run([&](Step& step) { target_ = step.BeginIndex(id(), index); });
    store().Barrier();
  }
  void TearDown() override { db_.reset(); }

  // Its table does not open. The store goes on, and its next change begins a new manifest, in which
  // every operation of the kind `failing` fails.
  void FailAnIngest(std::optional<DiskOp> failing = std::nullopt) {
    TableWriter table(store(), target_);
    table.Add("\3key", "");
    table.Finish();
    disk_->SetHook([failing, ingester = std::this_thread::get_id(), linked = std::string(),
                    removed = false](DiskOp op, const std::string& file) mutable {
      if (std::this_thread::get_id() != ingester) {
        return removed && op == failing && !file.ends_with(".sst") &&
               file.find("columns") == std::string::npos;
      }
      if (op == DiskOp::kLink) linked = file;
      if (op == DiskOp::kSyncDirectory && !linked.empty())
        removed = std::filesystem::remove(std::exchange(linked, ""));
      return false;
    });
    ASSERT_NE(CodeOf([&] { store().Ingest({&table, 1}); }), std::nullopt);
  }

  std::optional<test::FaultyDisk> disk_;
  Prefix target_;
};

TEST_F(ManifestTest, ACheckpointAfterFailedChangesIsWhole) {
  for (const char* name : {"after-an-append", "after-a-switch"}) {
    FailAnIngest();
    EXPECT_EQ(store().Checkpoint(dir_.path() / name), db_->Current()->position());
    CheckCheckpoint(dir_.path() / name);
  }
}

class FailedSwitchTest : public ManifestTest, public testing::WithParamInterface<DiskOp> {};

TEST_P(FailedSwitchTest, TheStoreStillOpens) {
  FailAnIngest(GetParam());
  const auto flush = [&] {
    Fill(1, 1);
    store().Barrier();
  };
  EXPECT_NE(CodeOf(flush), std::nullopt);
  Reopen();
  EXPECT_THAT(db_->Documents(kNs), testing::Not(testing::IsEmpty()));
  EXPECT_THAT(db_->Errors(kNs), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(EachOperation, FailedSwitchTest,
                         testing::Values(DiskOp::kCreate, DiskOp::kAppend, DiskOp::kSync,
                                         DiskOp::kRename));

}  // namespace
}  // namespace underway::store
