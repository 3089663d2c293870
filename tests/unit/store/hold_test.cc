#include <random>
#include <thread>
#include <utility>

#include "engine/compaction_picker.h"
#include "engine/postponer.h"
#include "runtime/disk_ledger.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFlushBytes = 32 << 20;
constexpr uint64_t kTableBytes = 1 << 20;

// A job runs, and its barriers have made more tables than level 0 usually takes.
class HoldTest : public StoreTest {
 protected:
  void SetUp() override {
    db_.reset();
    db_.emplace(Options{.directory = path(), .cache_bytes = 4 * kFlushBytes}, 1);
    Create();
    job_ = store().PostponeCompactions();
    WriteTables(engine::CompactionLimits::kLevel0Tables + 2);
  }

  // Each replaces all of the last.
  void WriteTables(size_t count) {
    for (; count > 0; --count) {
      ++version_;
      for (int id = 0; id < kDocuments; ++id) {
        std::string noise(kTableBytes / kDocuments, 0);
        for (char& each : noise) each = static_cast<char>('0' + random_() % 64);
        db_->Put(kNs, {bson::Builder().Add("_id", id).Add("noise", noise).Finish()});
      }
      store().Barrier();
    }
  }

  uint64_t Versions() { return store().statistics().table_bytes / kTableBytes; }

  void AwaitCompaction() {
    while (Versions() > 4) std::this_thread::sleep_for(10ms);
    EXPECT_EQ(collection().count(), kDocuments);
    EXPECT_THAT(db_->Errors(kNs), testing::IsEmpty());
  }

  static constexpr int kDocuments = 16;
  std::shared_ptr<void> job_;
  uint64_t version_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(HoldTest, NothingIsRewrittenUntilTheJobEnds) {
  EXPECT_FALSE(store().FreeDeleted([] { return uint64_t{1} << 40; }, runtime::Pressure::kNone));
  std::this_thread::sleep_for(500ms);
  EXPECT_EQ(Versions(), version_);
  job_.reset();
  AwaitCompaction();
}

TEST_F(HoldTest, Level0StaysLow) {
  WriteTables(engine::CompactionLimits::kHeldLevel0Tables - version_);
  AwaitCompaction();
}

TEST_F(HoldTest, ATightDiskEndsIt) {
  store().ledger()->SetPressure(runtime::Pressure::kTight);
  WriteTables(1);
  AwaitCompaction();
}

TEST(Postponer, ALargeCompactionWaitsUntilTheJobEndsOrWritesAreHeavy) {
  for (const bool heavy : {false, true}) {
    engine::Postponer postponer(kFlushBytes);
    postponer.BeginJob();
    postponer.Delay(kFlushBytes, [] { return false; });
    std::thread compaction([&] { postponer.Delay(2 * kFlushBytes, [] { return false; }); });
    postponer.Flushing(3 * kFlushBytes);
    while (postponer.waiting() == 0) std::this_thread::yield();
    heavy ? postponer.Flushing(kFlushBytes) : postponer.EndJob();
    compaction.join();
  }
}

// Otherwise a job's next checkpoint could wait half a minute for one flush.
TEST_F(StoreTest, ASlowDiskIsFlushedEarlyWhileAJobRuns) {
  const auto capped = [] {
    runtime::Machine machine;
    machine.disk[runtime::kWrite].bytes = 4 << 20;
    return machine;
  };
  const auto busy = [waits = runtime::Waits()]() mutable {
    ++waits.log_syncs.counts[0];
    return waits;
  };
  db_.reset();
  db_.emplace(Options{.directory = path(),
                      .cache_bytes = 16 * kFlushBytes,
                      .scheduler = std::make_shared<runtime::Scheduler>(capped, busy)},
              1);
  Create();
  store().Barrier();
  const Position flushed = store().DurablePosition();
  const std::shared_ptr<void> job = store().PostponeCompactions();
  while (store().scheduler().disk_rate(runtime::kWrite) == runtime::kUnlimited) {
    const runtime::Task looks(store().scheduler(), runtime::Priority::kJob);
  }
  Fill(0, 64, kFlushBytes / 2 / 64);
  const Deadline deadline = Clock::now() + 2min;
  for (int id = 64; store().DurablePosition() == flushed; ++id) {
    ASSERT_LT(Clock::now(), deadline);
    Fill(id, 1);
    std::this_thread::sleep_for(50ms);
  }
}

TEST_F(HoldTest, DroppedDataIsFreedWithoutWaitingForTheJob) {
  db_->Change(catalog::DropCollection{kNs});
  while (!store().FreeGarbage()) std::this_thread::sleep_for(10ms);
  EXPECT_LT(store().statistics().table_bytes, kTableBytes);
}

}  // namespace
}  // namespace underway::store
