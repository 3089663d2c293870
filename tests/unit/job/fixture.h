// A real store with a collection of small random documents, and jobs that a test advances by hand.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/env.h>
#include <rocksdb/perf_context.h>

#include <atomic>
#include <map>
#include <random>

#include "bson/builder.h"
#include "job/build.h"
#include "runtime/disk_ledger.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway::job {

using test::Spec;
using testing::HasSubstr;
using testing::IsEmpty;

inline const std::string kNs = "db.invoices";
inline const catalog::Format kFormat1;
inline const catalog::Format kFormat2{2, "firm"};

class FreeSpaceEnv : public rocksdb::EnvWrapper {
 public:
  FreeSpaceEnv() : EnvWrapper(Default()) {}
  const char* Name() const override { return "FreeSpaceEnv"; }
  rocksdb::Status GetFreeSpace(const std::string& /*path*/, uint64_t* bytes) override {
    *bytes = free_bytes;
    return {};
  }
  rocksdb::Status NewWritableFile(const std::string& path,
                                  std::unique_ptr<rocksdb::WritableFile>* file,
                                  const rocksdb::EnvOptions& options) override {
    const bool run = path.ends_with(".run.tmp") && path.find("-checkpoint-") == std::string::npos;
    EXPECT_TRUE(!run || runtime::Task::Current() != nullptr) << path << " is written unpaced";
    return target()->NewWritableFile(path, file, options);
  }

  std::atomic<uint64_t> free_bytes = uint64_t{1} << 40;
};

class JobTest : public testing::Test {
 protected:
  JobTest() { Reopen(); }

  void Reopen() {
    builder_.reset();
    db_.emplace(dir_.path() / "store", &disk_);
    env_.emplace(store(), options_, memory_, throttle_, progress_);
  }
  store::Store& store() { return db_->store(); }
  catalog::Collection Definition() { return db_->Current()->Find(kNs)->definition(); }
  store::Layout Layout() { return db_->Current()->Find(kNs)->layout(); }

  bson::Document RandomDocument(int id) {
    bson::Builder out;
    out.Add("_id", id).Add("firm", static_cast<int>(random_() % 7)).Add("serial", id);
    out.OpenArray("tags");
    for (size_t i = random_() % 4; i > 0; --i) out.Push(static_cast<int>(random_() % 50));
    out.Close().Add("note", std::to_string(random_()));
    return out.Add("pad", bson::Binary{RandomBytes(padding_)}).Finish();
  }

  // Even ids, which leaves room for inserts between them.
  void Fill(int count, const catalog::Format& format = kFormat1) {
    db_->Change(catalog::CreateCollection{kNs, format});
    std::vector<bson::Document> documents;
    for (int i = 0; i < count; ++i) {
      documents.push_back(RandomDocument(2 * i));
      model_[2 * i] = documents.back().bytes();
      if (i % 1000 == 999 || i == count - 1) db_->Put(kNs, std::exchange(documents, {}));
    }
    id_limit_ = 2 * count + count / 10 + 1;
  }

  // Inserts, updates and deletes, before, among and after the first documents.
  void Churn(int writes) {
    for (int i = 0; i < writes; ++i) {
      const int id = static_cast<int>(random_() % id_limit_) - 5;
      if (random_() % 3 == 0 && model_.erase(id) > 0) {
        db_->Delete(kNs, std::to_string(id));
      } else {
        const bson::Document document = RandomDocument(id);
        model_[id] = document.bytes();
        db_->Put(kNs, {document});
      }
    }
  }

  catalog::JobId StartBuild(std::vector<catalog::IndexSpec> specs, int64_t rate = 0) {
    db_->Change(catalog::StartBuild{kNs, std::move(specs), rate});
    return Definition().indexes.back().job;
  }
  catalog::JobId StartMigration(const catalog::Format& to, int64_t rate = 0) {
    db_->Change(catalog::StartMigration{kNs, to, rate});
    return Definition().migration;
  }
  void Commit(catalog::JobId job) {
    if (std::ranges::any_of(Definition().indexes, [&](const catalog::Index& index) {
          return index.job == job && index.spec.unique;
        })) {
      db_->Change(catalog::Enforce{job});
    }
    db_->Change(catalog::CommitJob{job});
  }

  // With this much free, jobs have no room.
  uint64_t JobsLine() { return store().UpdateLedger().Line(runtime::Claim::kJobs); }

  Plan CurrentPlan() {
    return MakePlan(*db_->Current(), {.room = DiskRoom::Of(store().UpdateLedger())});
  }

  // One round of the planned work. False once that work has ended.
  bool Advance() {
    if (!builder_) {
      work_ = CurrentPlan().work.at(0);
      if (work_.kind == Work::Kind::kDiscard) {
        Discard(store(), work_);
        return false;
      }
      builder_.emplace(*env_, work_);
    }
    const bool more = builder_->Advance();
    builder_->Close();
    if (!more) builder_.reset();
    return more;
  }
  void AdvanceTo(Phase phase) {
    do {
      ASSERT_TRUE(Advance());
      // Enough in all that the drain takes several rounds.
      Churn(builder_->state().phase == Phase::kMerge ? 40 : 10);
    } while (builder_->state().phase != phase);
  }
  void Finish() {
    builder_.reset();
    while (!CurrentPlan().work.empty()) {
      while (Advance()) Churn(5);
    }
  }

  // By `_id`. What the cache of values answers does not count.
  uint64_t BytesFromTablesToReadAll() {
    rocksdb::get_perf_context()->Reset();
    const auto snapshot = db_->Current();
    store::Record record;
    for (const auto& [id, bytes] : model_) {
      EXPECT_TRUE(snapshot->Find(kNs)->FindById(bson::Key(bson::View(bytes)["_id"]), record) &&
                  record.bytes() == bytes);
    }
    return rocksdb::get_perf_context()->get_read_bytes;
  }

  // The documents are the model's, `indexes` are ready and exact, and nothing is left over.
  void ExpectExact(size_t indexes) {
    std::vector<std::string> expected;
    expected.reserve(model_.size());
    for (const auto& [id, bytes] : model_) expected.push_back(bytes);
    std::ranges::sort(expected);
    EXPECT_TRUE(db_->Documents(kNs) == expected);
    EXPECT_EQ(db_->Current()->Find(kNs)->ReadyIndexes().size(), indexes);
    EXPECT_THAT(db_->Errors(kNs), IsEmpty());
    EXPECT_FALSE(Layout().next);
    for (const store::Target& target : Layout().live.targets) EXPECT_FALSE(target.side);
    EXPECT_FALSE(db_->Current()->ScanJobRecords().Valid());
    EXPECT_THAT(store().files().List(), IsEmpty());
    EXPECT_THAT(store::DurableSnapshot::List(store()), IsEmpty());
  }

  test::TempDir dir_;
  FreeSpaceEnv disk_;
  std::optional<test::AppliedStore> db_;
  std::mt19937 random_{42};
  std::map<int, std::string> model_;
  size_t padding_ = 0;
  int id_limit_ = 1;

  // With no interval, a round ends at its first chance.
  Options options_{.threads = 3, .checkpoint_interval = {}, .max_fan_in = 3};
  MemoryPool memory_{options_.memory_bytes};
  Throttle throttle_;
  Progress progress_;
  std::optional<Environment> env_;
  Work work_;
  std::optional<Builder> builder_;
};

}  // namespace underway::job
