#include <fstream>
#include <thread>

#include "base/set_version.h"
#include "store/validate.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

std::map<fs::path, fs::file_time_type> Listing(const fs::path& directory) {
  std::map<fs::path, fs::file_time_type> files;
  for (const auto& file : fs::recursive_directory_iterator(directory)) {
    files[file.path()] = file.last_write_time();
  }
  return files;
}

TEST_F(StoreTest, KeepsEverythingAcrossARestart) {
  Create(kFormat2);
  db_->CommitIndex(kNs, test::Spec("tags", R"({"firm": 1, "tags": 1})"));
  Fill(0, 100);
  db_->Put(kNs, R"({"_id": 7, "tags": [1, 2]})");
  store().Run([](Step& step) { step.PutJobRecord("5", "halfway"); });
  const Position position = db_->Current()->position();
  const std::vector<std::string> documents = db_->Documents(kNs);
  Reopen();

  EXPECT_EQ(db_->Current()->position(), position);
  EXPECT_EQ(store().DurablePosition(), position);
  EXPECT_EQ(db_->Current()->JobRecord("5"), "halfway");
  EXPECT_EQ(db_->Documents(kNs), documents);
  EXPECT_EQ(collection().format(), kFormat2);
  EXPECT_EQ(collection().ReadyIndexes().front().multikey, 2);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_F(StoreTest, BecomesDurableAtABarrierOrWhenMemtablesFill) {
  Create();
  EXPECT_EQ(store().DurablePosition(), Position(0));
  store().Barrier();
  EXPECT_EQ(store().DurablePosition(), Position(1));
  store().Barrier();
  Fill(0, 5000, 1000);
  while (store().DurablePosition() != 2) std::this_thread::yield();
}

TEST_F(StoreTest, RefusesANewerDirectoryUntouched) {
  Create();
  db_.reset();
  std::ofstream(path() / "VERSION")
      << "underway-store " << kNewestSetVersion + 1 << "\nwhatever comes next\n";
  fs::create_directory(path() / "generation-9");
  const auto before = Listing(path());
  EXPECT_EQ(CodeOf([&] { Store::CheckVersion(path()); }), Code::kUnsupportedFormat);
  EXPECT_EQ(CodeOf([&] { Reopen(); }), Code::kUnsupportedFormat);
  EXPECT_EQ(Listing(path()), before);
}

TEST_F(StoreTest, NeverTakesADamagedDirectoryForAnEmptyOne) {
  Create();
  db_.reset();
  for (const char* lost : {"VERSION", "generation-1/CURRENT", "generation-1"}) {
    const test::TempDir copy;
    fs::copy(path(), copy.path(), fs::copy_options::recursive);
    fs::remove_all(copy.path() / lost);
    EXPECT_EQ(CodeOf([&] { const test::AppliedStore opened(copy.path()); }),
              Code::kDataCorruptionDetected)
        << lost;
  }
}

TEST_F(StoreTest, ADamagedTableGivesErrorsAndNoWrongAnswer) {
  Create();
  Fill(0, 1000, 1000);
  db_.reset();
  for (const auto& file : fs::recursive_directory_iterator(path())) {
    if (file.path().extension() != ".sst" || file.file_size() < 500'000) continue;
    std::fstream(file.path()).seekp(250'000) << "damage";
  }
  const auto faults = std::make_shared<std::atomic<int>>();
  db_.emplace(Options{.directory = path(),
                      .cache_bytes = 1 << 20,
                      .on_fault = [faults](const Error&) { ++*faults; }},
              1);

  EXPECT_EQ(CodeOf([&] { db_->Documents(kNs); }), Code::kDataCorruptionDetected);
  EXPECT_EQ(*faults, 1);
  EXPECT_THAT(db_->Errors(kNs), ElementsAre(testing::HasSubstr("checksum mismatch")));
  int refused = 0;
  Record record;
  for (int i = 0; i < 1000; ++i) {
    refused += CodeOf([&] { EXPECT_TRUE(collection().FindById(IntKey(i), record)); }).has_value();
  }
  EXPECT_GT(refused, 0);
}

TEST_F(StoreTest, AStepThatThrowsChangesNothing) {
  const auto failing = [](Step& step) {
    step.PutJobRecord("1", "x");
    step.AbandonCopy(99);
  };
  EXPECT_EQ(CodeOf([&] { store().Run(failing); }), Code::kIndexBuildAborted);
  Create();
  EXPECT_EQ(db_->Current()->JobRecord("1"), std::nullopt);
}

TEST_F(StoreTest, FreesADroppedCollectionOnlyAfterOlderSnapshotsClose) {
  Create(kFormat2);
  db_->CommitIndex(kNs, test::Spec("pad", R"({"pad": 1})"));
  db_->Change(catalog::CreateCollection{"db.other", kFormat2});
  db_->Put("db.other", R"({"_id": 1})");
  for (int i = 0; i < 6; ++i) {
    Fill(i * 1000, 1000, 1000);
    store().Barrier();
  }
  auto old = db_->Current();
  db_->Change(catalog::DropCollection{kNs});
  EXPECT_FALSE(store().FreeGarbage());
  EXPECT_TRUE(Validate(*old->Find(kNs)).valid());
  EXPECT_GT(DiskBytes(), 10'000'000);

  old.reset();
  EXPECT_TRUE(store().FreeGarbage());
  Reopen();
  EXPECT_LT(DiskBytes(), 500'000);
  EXPECT_EQ(db_->Documents("db.other").size(), 1);
}

TEST_F(StoreTest, DeletingMostDocumentsGivesTheirSpaceBack) {
  Create();
  Fill(0, 20'000, 200);
  store().Barrier();
  for (int id = 0; id < 19'000; ++id) db_->Delete(kNs, std::to_string(id));
  store().Barrier();
  while (store().statistics().table_bytes > 1'000'000) std::this_thread::yield();
  EXPECT_EQ(db_->Documents(kNs).size(), 1000);
}

// The limit rises only after the install, which restarts jobs, and those may take a barrier.
TEST_F(StoreTest, ABarrierAfterAnInstallWaitsOnlyForEntriesPastTheCopy) {
  Create();
  test::AppliedStore donor(dir_.path() / "donor");
  donor.Change(catalog::CreateCollection{kNs, kFormat2});
  donor.Put(kNs, R"({"_id": "a"})");
  donor.Put(kNs, R"({"_id": "b"})");
  const Position copied = donor.store().Checkpoint(dir_.path() / "copy");
  store().LimitFlushes(db_->Current()->position(), /*last=*/true);  // So a wait throws.

  store().Install(dir_.path() / "copy");
  store().Run([](Step& step) { step.PutJobRecord("5", "halfway"); });
  EXPECT_NO_THROW(store().Barrier());

  db_->Put(kNs, R"({"_id": "c"})");
  EXPECT_THROW(store().Barrier(), Error);
  EXPECT_EQ(store().DurablePosition(), copied);
}

TEST_F(StoreTest, HeldFilesOutliveAnInstall) {
  Create();
  store().files().WriteChecked("note", "old");
  test::AppliedStore donor(dir_.path() / "donor");
  donor.Change(catalog::CreateCollection{kNs, kFormat2});
  donor.store().Checkpoint(dir_.path() / "copy");

  const auto held = store().HoldFiles();
  store().Install(dir_.path() / "copy");
  ASSERT_TRUE(fs::exists(path() / "generation-1"));
  EXPECT_EQ(held->ReadChecked("note"), "old");
  EXPECT_EQ(store().HoldFiles()->ReadChecked("note"), std::nullopt);
}

TEST_F(StoreTest, InstallsACheckpointUnderOpenSnapshots) {
  Create();
  Fill(0, 10);

  test::AppliedStore donor(dir_.path() / "donor");
  donor.Change(catalog::CreateCollection{kNs, kFormat2});
  donor.Put(kNs, R"({"_id": "a"})");
  donor.Put(kNs, R"({"_id": "b"})");
  engine::FileWriter run(donor.store().files(), "run");
  run.Append("sorted");
  run.Finish();
  const engine::FileWriter unfinished(donor.store().files(), "unfinished");
  EXPECT_EQ(donor.store().Checkpoint(dir_.path() / "copy"), Position(3));
  const std::vector<std::string> copied = donor.Documents(kNs);
  donor.Delete(kNs, R"("a")");
  donor.store().files().Remove("run");

  auto old = db_->Current();
  store().Install(dir_.path() / "copy");
  EXPECT_EQ(db_->Documents(kNs), copied);
  EXPECT_EQ(store().DurablePosition(), Position(3));
  EXPECT_THAT(store().files().List(), ElementsAre("run"));
  EXPECT_EQ(store().files().ReadAll("run"), "sorted");
  EXPECT_EQ(Validate(*old->Find(kNs)).documents, 10);
  old.reset();
  EXPECT_FALSE(fs::exists(path() / "generation-1"));

  db_->Put(kNs, R"({"_id": "c"})");
  Reopen();
  EXPECT_EQ(collection().count(), 3);
}

// The parts in a copy go stale under a release that keeps the catalog whole.
TEST_F(StoreTest, TheCatalogSurvivesGoingBetweenWholeAndParts) {
  const auto names = [this] {
    std::string all;
    const auto snapshot = db_->Current();
    for (const CollectionView& each : snapshot->collections()) all += each.definition().ns;
    return all;
  };
  for (const char* ns : {"d.a", "d.b", "d.c"}) db_->Change(catalog::CreateCollection{ns});
  store().Checkpoint(dir_.path() / "copy");
  db_->Change(catalog::DropCollection{"d.a"});
  Reopen();
  EXPECT_EQ(names(), "d.bd.c");

  store().Install(dir_.path() / "copy");
  EXPECT_EQ(names(), "d.ad.bd.c");
  db_->Change(catalog::DropCollection{"d.b"});
  Reopen();
  EXPECT_EQ(names(), "d.ad.c");
}

TEST_F(StoreTest, RefusesADamagedCheckpointAndGoesOn) {
  Create();
  store().Checkpoint(dir_.path() / "copy");
  fs::remove(dir_.path() / "copy" / "CURRENT");
  EXPECT_EQ(CodeOf([&] { store().Install(dir_.path() / "copy"); }), Code::kDataCorruptionDetected);
  Fill(0, 1);
  Reopen();
  EXPECT_EQ(collection().count(), 1);
}

TEST_F(StoreTest, FilesAppearOnlyWhenFinished) {
  engine::Files& files = store().files();
  engine::FileWriter(files, "abandoned").Append("x");
  engine::FileWriter writer(files, "run");
  writer.Append("abcdef");
  EXPECT_THAT(files.List(), IsEmpty());
  writer.Finish();
  EXPECT_THAT(files.List(), ElementsAre("run"));

  char bytes[4];
  EXPECT_EQ(CodeOf([&] { engine::FileReader(files, "run").Read(4, 4, bytes); }),
            Code::kDataCorruptionDetected);
  EXPECT_EQ(CodeOf([&] { files.ReadAll("abandoned"); }), Code::kDataCorruptionDetected);
  files.Remove("run");
  files.Remove("run");
  EXPECT_THAT(files.List(), IsEmpty());
}

}  // namespace
}  // namespace underway::store
