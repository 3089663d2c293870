#include <set>
#include <thread>

#include "bson/json.h"
#include "runtime/scheduler.h"
#include "unit/job/fixture.h"

namespace underway::job {
namespace {

using BuildTest = JobTest;

std::vector<catalog::IndexSpec> ThreeIndexes() {
  return {Spec("firm", R"({"firm": 1, "note": -1})"), Spec("tags", R"({"tags": 1})"),
          Spec("serial", R"({"serial": 1})", /*unique=*/true)};
}

class FormatTest : public JobTest, public testing::WithParamInterface<catalog::Format> {};

TEST_P(FormatTest, ThreeIndexesStayExactThroughWritesAndRestartsAtEveryRound) {
  Fill(5000, GetParam());
  const catalog::JobId job = StartBuild(ThreeIndexes());
  std::set<Phase> phases;
  bool consolidated = false;
  for (double percent = 0; Advance(); Churn(20)) {
    const Checkpoint& state = builder_->state();
    phases.insert(state.phase);
    consolidated = consolidated || state.runs.consolidation;
    const double gain = state.tally.Percent() - std::exchange(percent, state.tally.Percent());
    ASSERT_GT(gain, state.runs.consolidation ? 0 : -0.5);
    ASSERT_THAT(db_->Current()->Find(kNs)->ReadyIndexes(), IsEmpty());
    if (random_() % 8 == 0) Reopen();
    if (random_() % 2 == 0) builder_.reset();
  }
  EXPECT_EQ(phases, (std::set{Phase::kScan, Phase::kMerge, Phase::kDrain}));
  EXPECT_TRUE(consolidated);
  EXPECT_EQ(progress_.Read().tally.redone, 0);
  Commit(job);
  ExpectExact(3);
}

TEST_P(FormatTest, ManyWorkersInLittleMemoryFinishRangesOutOfOrder) {
  padding_ = 600;
  options_ = {.memory_bytes = 1 << 20,
              .threads = 4,
              .checkpoint_interval = std::chrono::milliseconds(3),
              .max_fan_in = 4};
  Fill(40'000, GetParam());
  store().Barrier();
  const catalog::JobId job = StartBuild(ThreeIndexes());
  for (; Advance(); builder_.reset()) Churn(10);
  Commit(job);
  ExpectExact(3);
}

INSTANTIATE_TEST_SUITE_P(Formats, FormatTest, testing::Values(kFormat1, kFormat2));

class PhaseTest : public JobTest, public testing::WithParamInterface<Phase> {
 protected:
  PhaseTest() { Fill(3000); }
};

TEST_P(PhaseTest, DeletingOneOfTwoEqualKeysKeepsTheOther) {
  const catalog::JobId job = StartBuild({Spec("key", R"({"key": 1})")});
  db_->Put(kNs, R"({"_id": "a", "key": 1})");
  AdvanceTo(GetParam());
  db_->Put(kNs, R"({"_id": "b", "key": 1})");
  db_->Delete(kNs, R"("b")");
  Finish();
  Commit(job);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
  db_->Delete(kNs, R"("a")");
  ExpectExact(1);
}

TEST_P(PhaseTest, TheFirstArrayIsRememberedAcrossARestart) {
  const catalog::JobId job = StartBuild({Spec("firm", R"({"note": 1, "firm": 1})")});
  AdvanceTo(GetParam());
  db_->Put(kNs, R"({"_id": -100, "firm": [1, 9]})");
  Reopen();
  Finish();
  Commit(job);
  EXPECT_EQ(db_->Current()->Find(kNs)->ReadyIndexes()[0].multikey, 0b10);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_P(PhaseTest, DroppingOneIndexLeavesTheOthersBuilding) {
  const catalog::JobId job = StartBuild(ThreeIndexes());
  AdvanceTo(GetParam());
  db_->Change(catalog::DropIndexes{kNs, {"firm"}});
  Finish();
  Commit(job);
  ExpectExact(2);
}

TEST_P(PhaseTest, AnAbortLeavesNothing) {
  const catalog::JobId job = StartBuild(ThreeIndexes());
  AdvanceTo(GetParam());
  db_->Change(catalog::AbortJob{job});
  EXPECT_THROW(Advance(), Error);
  Finish();
  ExpectExact(0);
  EXPECT_EQ(Layout().live.targets.size(), 1);
}

TEST_P(PhaseTest, DroppingTheCollectionLeavesNothing) {
  StartBuild(ThreeIndexes());
  AdvanceTo(GetParam());
  db_->Change(catalog::DropCollection{kNs});
  Finish();
  EXPECT_FALSE(db_->Current()->ScanJobRecords().Valid());
  EXPECT_THAT(store().files().List(), IsEmpty());
}

TEST_P(PhaseTest, ACopyOfTheStoreGoesOnFromTheDonorsProgress) {
  const catalog::JobId job = StartBuild(ThreeIndexes());
  AdvanceTo(GetParam());
  const Checkpoint donors = builder_->state();
  store().Checkpoint(dir_.path() / "copy");
  const auto model = model_;
  Finish();

  store().Install(dir_.path() / "copy");
  model_ = model;
  RecoverRuns(store());
  work_ = CurrentPlan().work.at(0);
  EXPECT_EQ(Builder(*env_, work_).state(), donors);
  const uint64_t redone = progress_.Read().tally.redone;
  Finish();
  EXPECT_EQ(progress_.Read().tally.redone, redone);
  Commit(job);
  ExpectExact(3);
}

TEST_P(PhaseTest, ACheckpointOfAnUnknownVersionStartsTheJobAgain) {
  const catalog::JobId job = StartBuild(ThreeIndexes());
  AdvanceTo(GetParam());
  const store::Prefix first = Layout().live.targets[1].prefix;
  store().Run([&](store::Step& step) { step.PutJobRecord(work_.record, "\3newer"); });
  Finish();
  EXPECT_NE(Layout().live.targets[1].prefix, first);
  Commit(job);
  ExpectExact(3);
}

TEST_P(PhaseTest, AMigrationTakesADropAndWaitsForABuild) {
  Commit(StartBuild(ThreeIndexes()));
  Finish();
  const catalog::JobId migration = StartMigration(kFormat2);
  AdvanceTo(GetParam());
  db_->Change(catalog::DropIndexes{kNs, {"tags"}});
  const catalog::JobId build = StartBuild({Spec("note", R"({"note": 1})")});
  EXPECT_EQ(CurrentPlan().unfinished[migration].note, fmt::format("held behind job {}", build));
  Reopen();
  Finish();
  Commit(build);
  EXPECT_EQ(Layout().live.format, kFormat2);
  ExpectExact(3);
}

TEST_P(PhaseTest, AnAbortedMigrationKeepsTheOldCopy) {
  const store::Layout before = Layout();
  const catalog::JobId migration = StartMigration(kFormat2);
  AdvanceTo(GetParam());
  db_->Change(catalog::AbortJob{migration});
  Finish();
  EXPECT_EQ(Layout().live.targets, before.live.targets);
  ExpectExact(0);
}

TEST_P(PhaseTest, ARoundBeginsWithACheckpointIfTheLastIsOverdue) {
  const catalog::JobId job = StartBuild(ThreeIndexes());
  AdvanceTo(GetParam());
  const uint64_t serial = builder_->state().serial;
  std::this_thread::sleep_for(std::chrono::milliseconds(1600));
  ASSERT_TRUE(Advance());
  EXPECT_EQ(builder_->state().serial, serial + 2);
  Reopen();
  Finish();
  Commit(job);
  ExpectExact(3);
}

INSTANTIATE_TEST_SUITE_P(Phases, PhaseTest,
                         testing::Values(Phase::kScan, Phase::kMerge, Phase::kDrain));

TEST_F(BuildTest, SlowPlanningDoesNotAgeTheCheckpoint) {
  Fill(3000);
  StartBuild(ThreeIndexes());
  throttle_.SetRate(100);
  ASSERT_TRUE(Advance());
  Reopen();
  builder_.emplace(*env_, work_);
  builder_->Close();  // Awaits its first barrier.
  const uint64_t serial = builder_->state().serial;
  std::this_thread::sleep_for(std::chrono::milliseconds(1600));
  ASSERT_TRUE(Advance());
  EXPECT_EQ(builder_->state().serial, serial + 1);
}

TEST_F(BuildTest, ACheckpointAfterEachDocumentSkipsNoIdThatExtendsAnother) {
  db_->Change(catalog::CreateCollection{kNs});
  for (const char* id : {"", R"(\u0001)", "a", R"(a\u0001)", "aa", "aaa", "ab", "b"}) {
    db_->Put(kNs, fmt::format(R"({{"_id": "{}", "firm": 1}})", id));
  }
  db_->Put(kNs, R"({"_id": {"$maxKey": 1}})");
  db_->Put(kNs, R"({"_id": {"$minKey": 1}})");
  const catalog::JobId job = StartBuild({Spec("firm", R"({"firm": 1})")});
  throttle_.SetRate(100);
  int rounds = 0;
  for (; Advance(); builder_.reset()) ++rounds;
  EXPECT_GE(rounds, 20);
  EXPECT_EQ(progress_.Read().tally.scanned, 10);
  Commit(job);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_F(BuildTest, ALostRunIsScannedAgainWheneverItIsLost) {
  Fill(4000);
  const catalog::JobId job = StartBuild(ThreeIndexes());
  int round = 0;
  std::set<std::pair<Phase, bool>> hit;
  for (; Advance(); Churn(10)) {
    const Checkpoint& state = builder_->state();
    const std::vector<std::string> files = store().files().List();
    const bool merging = state.tally.merged > 0;
    if (++round % 3 != 0 || files.empty() || !hit.emplace(state.phase, merging).second) continue;
    const std::filesystem::path path = store().files().Path(files[random_() % files.size()]);
    if (merging) {
      for (const std::string& name : files) store().files().Remove(name);
    } else {
      std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
    }
  }
  EXPECT_TRUE(hit.contains({Phase::kScan, false}) && hit.contains({Phase::kMerge, true}));
  EXPECT_GT(progress_.Read().tally.redone, 0);
  Commit(job);
  ExpectExact(3);
}

TEST_F(BuildTest, TheDrainEndsThoughWritesOutpaceIt) {
  Fill(2000);
  const catalog::JobId job = StartBuild({Spec("note", R"({"note": 1})")});
  AdvanceTo(Phase::kDrain);
  ASSERT_TRUE(Advance());
  uint64_t rounds_left = builder_->state().tally.side_records / 128 + 1;
  // A round drains 128 records, and these writes change about 900 entries.
  for (; Advance(); Churn(600)) ASSERT_GT(rounds_left--, 0);
  Commit(job);
  ExpectExact(1);
}

TEST_F(BuildTest, ARoundOfTheDrainWritesOnlyWhatACappedDiskCanFlush) {
  const auto capped = [] {
    runtime::Machine machine{.cores = 4};
    machine.disk[runtime::kWrite].bytes = 1 << 20;
    return machine;
  };
  const auto busy = std::make_shared<std::atomic<bool>>();
  const auto waits = [busy, reads = int64_t{0}]() mutable {
    return runtime::Waits{.table_reads = *busy ? ++reads : 0};
  };
  const auto scheduler = std::make_shared<runtime::Scheduler>(capped, waits);
  db_.reset();
  db_.emplace(store::Options{.directory = dir_.path() / "store", .scheduler = scheduler}, 1);
  env_.emplace(store(), options_, memory_, throttle_, progress_);
  Fill(2000);
  const catalog::JobId job = StartMigration(kFormat2);
  AdvanceTo(Phase::kMerge);
  padding_ = 4000;
  Churn(1000);  // Over 2 MiB of side records.
  padding_ = 0;
  AdvanceTo(Phase::kDrain);

  *busy = true;
  for (const runtime::Task task(*scheduler, runtime::Priority::kJob);
       !task.DiskIsLimited(runtime::kWrite);) {
    runtime::Yield();
  }
  options_.checkpoint_interval = std::chrono::seconds(1);
  ASSERT_TRUE(Advance());
  EXPECT_LT(progress_.Read().tally.drained, 400);
  while (Advance()) Churn(1);
  Commit(job);
  Finish();
  ExpectExact(0);
}

TEST_F(BuildTest, TheScanEndsThoughInsertsOutpaceIt) {
  Fill(2000);
  StartBuild({Spec("note", R"({"note": 1})")});
  ASSERT_TRUE(Advance());
  Reopen();  // From here on every insert is buffered.
  for (int id = 10'000; Advance() && builder_->state().phase == Phase::kScan;) {
    std::vector<bson::Document> documents;
    while (documents.size() < 1000) documents.push_back(RandomDocument(id++));
    db_->Put(kNs, documents);
    ASSERT_LT(id, 20'000);
  }
  EXPECT_EQ(builder_->state().tally.scanned, 2000);
}

TEST_F(BuildTest, MigratesBothWaysThroughWritesThatMoveDocuments) {
  Fill(1500);
  Commit(StartBuild(ThreeIndexes()));
  Finish();
  for (const catalog::Format& format : {kFormat2, catalog::Format{2, "tags"}, kFormat1}) {
    const catalog::JobId job = StartMigration(format);
    for (; Advance(); Churn(10)) {
      if (random_() % 16 == 0) Reopen();
    }
    Commit(job);
    EXPECT_EQ(Layout().live.format, format);
    ExpectExact(3);
  }
}

TEST_F(BuildTest, AMigrationFreesItsRunsAsTheNewCopyGrows) {
  padding_ = 1000;
  options_ = {.threads = 2, .checkpoint_interval = std::chrono::hours(1)};
  Fill(40'000);
  store().Barrier();
  const auto disk_bytes = [&] {
    std::error_code vanished;
    double bytes = 0;
    for (const auto& file : std::filesystem::recursive_directory_iterator(dir_.path())) {
      const auto size = static_cast<double>(file.file_size(vanished));
      if (!vanished) bytes += size;
    }
    return bytes;
  };
  const double collection = 40'000.0 * static_cast<double>(model_[0].size());
  StartMigration(kFormat2);
  // What a round writes comes on top of what the one before it had not yet freed.
  work_ = CurrentPlan().work.at(0);
  for (Builder builder(*env_, work_); builder.Advance();) {
    ASSERT_LT(disk_bytes(), 2.5 * collection);
  }
}

}  // namespace
}  // namespace underway::job
