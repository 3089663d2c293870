// Compactions on a disk that is nearly full.
#include <fstream>
#include <thread>

#include "runtime/disk_ledger.h"
#include "store/batch.h"
#include "store/step.h"
#include "support/faulty_disk.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

constexpr int kDocuments = 400;

class FreeDeletedTest : public StoreTest {
 protected:
  void SetUp() override {
    Create();
    Fill(0, kDocuments, 10'000);
    store().Barrier();
    full_bytes_ = table_bytes();
  }

  void DeleteHalf() {
    for (int id = 0; id < kDocuments; id += 2) db_->Delete(kNs, std::to_string(id));
  }
  void FreeAll() {
    while (store().FreeDeleted([] { return UINT64_MAX; })) continue;
  }
  uint64_t table_bytes() { return store().statistics().table_bytes; }

  uint64_t full_bytes_ = 0;
};

TEST_F(FreeDeletedTest, WhatASnapshotSeesStaysUntilItCloses) {
  auto snapshot = db_->Current();
  DeleteHalf();
  FreeAll();
  EXPECT_GE(table_bytes(), full_bytes_);
  snapshot.reset();
  while (table_bytes() > full_bytes_ * 6 / 10) FreeAll();
  Reopen();
  EXPECT_EQ(db_->Documents(kNs).size(), kDocuments / 2);
}

TEST_F(FreeDeletedTest, ACompactionThatRunsOutOfRoomIsGivenUpAndTriedAgain) {
  DeleteHalf();
  store().Barrier();
  int writes_left = 3;
  while (writes_left >= 0) store().FreeDeleted([&] { return --writes_left >= 0 ? 1 : 0; });
  EXPECT_GE(table_bytes(), full_bytes_);
  while (DiskBytes() > full_bytes_ * 11 / 10) std::this_thread::yield();  // Its output goes.

  Fill(kDocuments, 1);
  store().Barrier();
  while (table_bytes() > full_bytes_ * 6 / 10) FreeAll();
  EXPECT_EQ(db_->Documents(kNs).size(), kDocuments / 2 + 1);
  EXPECT_THAT(db_->Errors(kNs), testing::IsEmpty());
}

TEST_F(FreeDeletedTest, OldVersionsThatASnapshotKeptInTheLastLevelGoOnceItCloses) {
  auto snapshot = db_->Current();
  Fill(0, kDocuments);
  FreeAll();
  EXPECT_GT(table_bytes(), full_bytes_ * 9 / 10);
  EXPECT_TRUE(store().WantsClosed(*snapshot, runtime::Pressure::kTight));
  EXPECT_FALSE(store().WantsClosed(*db_->Current(), runtime::Pressure::kTight));
  snapshot.reset();
  while (table_bytes() > full_bytes_ / 10) FreeAll();
  EXPECT_EQ(db_->Documents(kNs).size(), kDocuments);
}

TEST_F(FreeDeletedTest, ASnapshotIsInTheWayOfDeletesThatAreASmallShare) {
  for (int part = 1; part < 20; ++part) Fill(part * kDocuments, kDocuments, 10'000);
  store().Barrier();
  const auto snapshot = db_->Current();
  for (int id = 0; id < 300; ++id) db_->Delete(kNs, std::to_string(id));
  FreeAll();
  EXPECT_TRUE(store().WantsClosed(*snapshot, runtime::Pressure::kTight));
}

TEST_F(FreeDeletedTest, ATightDiskFreesOnlyWhatIsWorthIt) {
  const auto step = [&](runtime::Pressure pressure) {
    return store().FreeDeleted([] { return UINT64_MAX; }, pressure);
  };
  Fill(kDocuments, 200, 100'000);
  DeleteHalf();
  store().Barrier();
  EXPECT_FALSE(step(runtime::Pressure::kTight));
  for (int id = kDocuments; id < kDocuments + 200; ++id) db_->Delete(kNs, std::to_string(id));
  EXPECT_FALSE(step(runtime::Pressure::kNone));
  while (table_bytes() > full_bytes_) step(runtime::Pressure::kTight);
}

TEST_F(FreeDeletedTest, ATightDiskFreesLargeSessionRecordsThatHadSettled) {
  const auto set_all = [&](size_t bytes) {
    store().Run([&](Step& step) {
      for (int i = 0; i < 300; ++i)
        step.batch().SetSessionRecord(std::to_string(i), RandomBytes(bytes));
    });
    store().Barrier();
  };
  set_all(100'000);
  FreeAll();
  set_all(0);
  const Deadline give_up = Clock::now() + std::chrono::seconds(30);
  while (table_bytes() >= 2 * full_bytes_ && Clock::now() < give_up) {
    store().FreeDeleted([] { return UINT64_MAX; }, runtime::Pressure::kTight);
  }
  EXPECT_LT(table_bytes(), 2 * full_bytes_);
}

TEST_F(FreeDeletedTest, WhatACompactionHasWrittenIsNotKeptFreeForItAgain) {
  db_.reset();
  test::FaultyDisk disk(path().parent_path());
  const auto need = [this] { return store().UpdateLedger().need(runtime::Claim::kCompactions); };
  std::atomic<bool> fell = false;
  std::mutex mutex;
  uint64_t wanted = 0;  // It watches while this is not 0.
  const auto watch_for = [&](uint64_t bytes) {
    const std::lock_guard lock(mutex);
    wanted = bytes;
  };
  disk.SetObserver([&](test::DiskOp op, const std::string& file) {
    if (op != test::DiskOp::kSync || !file.ends_with(".sst")) return;
    const std::lock_guard lock(mutex);
    if (wanted != 0 && need() < wanted && table_bytes() >= full_bytes_) fell = true;
  });
  db_.emplace(path(), disk.env());
  watch_for(need() - full_bytes_ / 4);
  DeleteHalf();
  while (table_bytes() > full_bytes_ * 6 / 10) FreeAll();
  EXPECT_TRUE(fell);
  const Deadline give_up = Clock::now() + std::chrono::seconds(30);
  while (need() < full_bytes_ / 3 && Clock::now() < give_up) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_GE(need(), full_bytes_ / 3);  // The table that it made now counts.
  watch_for(0);
  db_.reset();
}

TEST_F(FreeDeletedTest, AStoreOfLiveDataIsLeftAloneAndSoAreItsSnapshots) {
  const auto snapshot = db_->Current();
  Fill(kDocuments, kDocuments, 10'000);
  store().Barrier();
  EXPECT_FALSE(store().FreeDeleted([] { return UINT64_MAX; }));
  EXPECT_FALSE(store().WantsClosed(*snapshot, runtime::Pressure::kNone));
}

TEST_F(FreeDeletedTest, ASnapshotKeepsNoCollectionThatWasCreatedAfterIt) {
  const auto before = db_->Current();
  db_->Change(catalog::CreateCollection{"db.report"});
  db_->Put("db.report", R"({"_id": 1})");
  auto during = db_->Current();
  db_->Change(catalog::DropCollection{"db.report"});
  EXPECT_FALSE(store().FreeGarbage());
  during.reset();
  EXPECT_TRUE(store().FreeGarbage());
}

TEST_F(FreeDeletedTest, ATableThatACompactionLeftBehindIsRemoved) {
  const std::filesystem::path orphan = path() / "generation-1" / "000002.sst";
  std::ofstream(orphan) << "output";
  ASSERT_TRUE(std::filesystem::exists(orphan));
  while (std::filesystem::exists(orphan)) FreeAll();
}

// Tables that follow each other, or that all overlap.
class LittleRoomTest : public StoreTest, public testing::WithParamInterface<bool> {};

TEST_P(LittleRoomTest, DeletesAreFreedThoughWhatIsLeftDoesNotFitTwice) {
  constexpr int kTables = 8, kEach = 40;
  Create();
  for (int table = 0; table < kTables; ++table) {
    for (int i = 0; i < kEach; ++i) {
      Fill(GetParam() ? table * kEach + i : i * kTables + table, 1, 10'000);
    }
    store().Barrier();
  }
  const uint64_t full = store().statistics().table_bytes;
  const uint64_t disk = DiskBytes() + full * 2 / 5;
  for (int id = 0; id < kTables * kEach; id += 3) db_->Delete(kNs, std::to_string(id));
  const std::vector<std::string> kept = db_->Documents(kNs);

  const Deadline deadline = Clock::now() + std::chrono::minutes(2);
  while (store().statistics().table_bytes > full * 7 / 10) {
    ASSERT_LT(Clock::now(), deadline);
    if (store().FreeDeleted([&] { return disk - std::min(disk, DiskBytes()); })) continue;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  Reopen();
  EXPECT_TRUE(db_->Documents(kNs) == kept);
  EXPECT_THAT(db_->Errors(kNs), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Orders, LittleRoomTest, testing::Bool());

// Flushes fit, and compactions do not.
class NoRoomTest : public StoreTest {
 protected:
  void SetUp() override {
    db_.reset();
    disk_.emplace(dir_.path());
    db_.emplace(path(), disk_->env());
    Create();
    disk_->SetFull(true);
    // Flushes have threads of their own, which are named by their priority.
    disk_->SetHook([this](test::DiskOp op, const std::string& file) {
      std::array<char, 16> thread{};
      pthread_getname_np(pthread_self(), thread.data(), thread.size());
      return op == test::DiskOp::kAppend && file.ends_with(".sst") &&
             !std::string_view(thread.data()).starts_with("rocksdb:high") && ++failures_ > 0;
    });
  }
  void TearDown() override { db_.reset(); }

  std::optional<test::FaultyDisk> disk_;
  std::atomic<int> failures_ = 0;
};

TEST_F(NoRoomTest, ACompactionIsOnlyDelayed) {
  for (int i = 0; i < 15; ++i) {
    Fill(0, 1, 1000);
    store().Barrier();
  }
  while (failures_ == 0) std::this_thread::yield();
  disk_->SetHook(nullptr);
  Fill(1, 1);
  store().Barrier();
  EXPECT_EQ(db_->Documents(kNs).size(), 2);
}

TEST_F(NoRoomTest, ATrickleOfDeletesDoesNotFillLevel0) {
  Fill(0, 100, 1000);
  store().Barrier();
  for (int id = 0; id < 70; ++id) {
    db_->Delete(kNs, std::to_string(id));
    store().FreeDeleted([] { return UINT64_MAX; });
    ASSERT_FALSE(store().statistics().writes_slowed) << id;
  }
}

}  // namespace
}  // namespace underway::store
