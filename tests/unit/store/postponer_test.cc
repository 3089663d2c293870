#include <thread>
#include <utility>

#include "runtime/scheduler.h"
#include "runtime/task.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFlushBytes = 32 << 20;
constexpr uint64_t kTableBytes = 3 << 20;

// Makes barriers until a large compaction is due.
class PostponerTest : public StoreTest {
 protected:
  void SetUp() override {
    db_.reset();
    db_.emplace(Options{.directory = path(), .cache_bytes = 4 * kFlushBytes}, 1);
    Create();
    for (bool due = false; !due;) {
      // The first compaction may be too small to wait, so each table comes in a job of its own.
      ASSERT_LT(documents_, 100 * 64) << "none waited";
      postponement_.reset();
      postponement_ = store().PostponeCompactions();
      WriteTable();
      store().Barrier();
      // One that is due either waits or ends. A merge of small tables may also spare it.
      while (Due() && !due) {
        std::this_thread::sleep_for(50ms);  // One that the last job held has begun by now.
        due = Waits();
      }
    }
  }

  bool Due() { return store().statistics().pending_compaction_bytes > kFlushBytes; }

  // Unlike Due, this stays true when a late merge of small tables leaves fewer of them.
  bool Waits() { return store().statistics().postponed_compactions > 0; }

  void WriteTable() {
    Fill(0, 1);  // So that the tables overlap.
    Fill(std::exchange(documents_, documents_ + 64), 64, kTableBytes / 64);
  }

  void AwaitCompaction() {
    while (Due() || Waits()) std::this_thread::sleep_for(10ms);
    EXPECT_EQ(collection().count(), documents_);
    EXPECT_THAT(db_->Errors(kNs), testing::IsEmpty());
  }

  std::shared_ptr<void> postponement_;
  int documents_ = 1;
};

TEST_F(PostponerTest, ACompactionWaitsUntilTheJobEnds) {
  for (int barrier = 0; barrier < 3; ++barrier) {
    for (uint64_t bytes = 0; bytes < kFlushBytes * 3 / 4; bytes += kTableBytes) WriteTable();
    store().Barrier();
  }
  std::this_thread::sleep_for(1s);
  EXPECT_TRUE(Waits());

  postponement_.reset();
  AwaitCompaction();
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
  Fill(0, 64, 2 * kTableBytes / 64);
  const Deadline deadline = Clock::now() + 2min;
  for (int id = 64; store().DurablePosition() == flushed; ++id) {
    ASSERT_LT(Clock::now(), deadline);
    Fill(id, 1);
    std::this_thread::sleep_for(50ms);
  }
}

TEST_F(PostponerTest, HeavyWritesEndTheWait) {
  for (uint64_t bytes = 0; bytes < 5 * kFlushBytes; bytes += kTableBytes) WriteTable();
  AwaitCompaction();
}

TEST_F(PostponerTest, DroppedDataIsFreedWithoutWaitingForTheJob) {
  db_->Change(catalog::DropCollection{kNs});
  while (!store().FreeGarbage()) std::this_thread::sleep_for(10ms);
  EXPECT_LT(store().statistics().table_bytes, kTableBytes);
}

}  // namespace
}  // namespace underway::store
