#include "job/migration/in_place.h"

#include <filesystem>

#include "apply/pins.h"
#include "base/set_version.h"
#include "bson/overlay.h"
#include "job/drain.h"
#include "job/migration/replay.h"
#include "job/migration/step_aside.h"
#include "runtime/disk_ledger.h"
#include "support/old_patch.h"
#include "unit/job/fixture.h"

namespace underway::job {
namespace {

namespace fs = std::filesystem;
using Way = Work::Way;

// A second store stands for the leader, since the one in place cannot be read to make a write.
class InPlaceTest : public JobTest {
 protected:
  void Load(int count, const catalog::Format& format = kFormat1) {
    padding_ = 300;
    Fill(count, format);
    const catalog::JobId build = StartBuild({Spec("tags", R"({"tags": 1, "note": 1})")});
    Finish();
    Commit(build);
    store().Barrier();
    id_ = Definition().id;
  }

  const store::CollectionView& View() { return *(held_ = db_->Current())->FindCollection(id_); }

  // With no old fields, and relative to the old document if little of a large one has changed.
  effect::Write WriteOf(int id, std::optional<bson::Document> document) {
    const std::string old = model_.contains(id) ? model_[id] : "";
    effect::Write write{.kind = !document     ? effect::Kind::kDelete
                                : old.empty() ? effect::Kind::kInsert
                                              : effect::Kind::kUpdate,
                        .old_bytes = static_cast<uint32_t>(old.size())};
    if (document && old.size() > 64 << 10) {
      write.overlay = kept_.emplace_back(
          bson::MakeOverlay(bson::View(old), *document, document->bytes().size() / 8));
    }
    if (logs_patches_ && !std::exchange(write.overlay, {}).empty()) {
      write.patch = kept_.emplace_back(test::OldPatch(old, document->bytes()));
    }
    document ? void(model_[id] = document->bytes()) : void(model_.erase(id));
    if (!document) document = bson::Builder().Add("_id", id).Finish();
    write.document = bson::View(kept_.emplace_back(document->bytes()));
    patches_ += write.is_relative() ? 1 : 0;
    return write;
  }

  void Apply(const effect::Write& write) {
    db_->Apply({effect::Encode({.body = effect::Writes{id_, {write}}})});
  }

  void Store(int id, size_t bytes, const std::string& mark) {
    bson::Builder out;
    out.Add("_id", id).Add("mark", bson::Binary{mark}).Add("scan", std::string(bytes, 'x'));
    Apply(WriteOf(id, out.Finish()));
  }

  void Write(int writes) {
    std::vector<std::string> entries;
    for (int i = 0; i < writes; ++i) {
      const bool large = random_() % 4 == 0;
      const int id = large ? 500 * static_cast<int>(random_() % 4)
                           : static_cast<int>(random_() % id_limit_) - 5;
      std::optional<bson::Document> document = RandomDocument(id);
      if (large) {
        document =
            bson::Builder().AddAll(*document).Add("scan", std::string(100'000, 'x')).Finish();
      }
      if (random_() % 8 == 0 && model_.contains(id)) document.reset();
      entries.push_back(effect::Encode({.body = effect::Writes{id_, {WriteOf(id, document)}}}));
    }
    db_->Apply(entries);
    kept_.clear();
  }

  Plan TightPlan() {
    return MakePlan(*db_->Current(), {.room = {.bytes = room_, .in_place_bytes = room_in_place_},
                                      .standing = standing_,
                                      .sizes = sizes_});
  }

  // One round of what is planned, by a new worker as after a restart. False if there is none.
  bool Round(int writes = 2) {
    held_.reset();
    const Plan plan = TightPlan();
    if (plan.work.empty()) return false;
    const Work& work = plan.work[0];
    const Environment env{store(),
                          options_,
                          memory_,
                          throttle_,
                          progress_,
                          work.kind == Work::Kind::kMigrate,
                          work.way != Way::kBeside};
    const auto fits = [&](const store::CollectionView& collection, uint64_t growth) {
      sizes_->SetMeasured(collection, growth);
      return StillFitsInPlace(collection, work, *sizes_, {.in_place_bytes = room_in_place_});
    };
    if (work.kind == Work::Kind::kDiscard) {
      Discard(store(), work);
    } else if (work.way == Way::kReplay) {
      Replay replay(env, id_);
      for (int rounds = 0; rounds < 6 && replay.Advance();) ++rounds;
    } else if (Release release(env, work, fits); work.way == Way::kInPlace && release.Advance()) {
      if (std::exchange(deferred_, true))
        while (release.Advance()) Write(writes);
    } else {
      Builder builder(env, work);
      builder.Advance();
      builder.Close();
    }
    return true;
  }

  void RunUntil(const std::function<bool()>& reached) {
    while (!reached()) {
      ASSERT_TRUE(Round());
      Write(6);
    }
  }

  void RunWithoutWritesUntil(const std::function<bool()>& reached) {
    while (!reached()) ASSERT_TRUE(Round(/*writes=*/0));
  }

  void ExpectEnd(const catalog::Format& format, size_t indexes = 1) {
    while (Round()) Write(6);
    EXPECT_EQ(Layout().live.format, format);
    ExpectExact(indexes);
    EXPECT_THAT(OldTablesLeft(), IsEmpty());
  }

  std::vector<fs::path> OldTablesLeft() {
    std::vector<fs::path> tables;
    std::error_code none;
    for (const auto& file :
         fs::recursive_directory_iterator(dir_.path() / "store/generation-1/released", none)) {
      if (file.path().extension() == ".sst") tables.push_back(file.path());
    }
    return tables;
  }

  bool Deferring() { return View().layout().deferral.has_value(); }
  bool Released() { return View().layout().released(); }
  bool Merging() { return View().layout().next && View().layout().next->documents().frozen; }
  bool Replaying() { return Deferring() && View().layout().deferral->from.size() > 1; }

  catalog::CollectionId id_ = 0;
  uint64_t room_ = 0;
  uint64_t room_in_place_ = 1 << 30;
  const std::shared_ptr<CopySizes> sizes_ = std::make_shared<CopySizes>();  // As a Runner keeps.
  Standing standing_{.may_ask = true, .has_turn = true};
  bool deferred_ = false;
  int patches_ = 0;
  bool logs_patches_ = false;  // As release 0.6.1 does, in place of overlays.
  std::deque<std::string> kept_;
  std::shared_ptr<const store::Snapshot> held_;
};

TEST_F(InPlaceTest, MigratesBothWaysUnderWritesThatItCannotLookUp) {
  Load(1500);
  Write(40);
  for (const catalog::Format& format : {kFormat2, kFormat1}) {
    Commit(StartMigration(format));
    RunUntil([&] { return Merging(); });
    EXPECT_THAT(OldTablesLeft(), IsEmpty());
    EXPECT_THROW(db_->Current()->Find(kNs), Error);
    const store::CollectionView& released = View();
    EXPECT_THROW(released.ScanIndex(released.ReadyIndexes()[0]), Error);
    EXPECT_THROW(released.ScanUnindexable(released.ReadyIndexes()[0]), Error);
    EXPECT_THROW(released.ScanDocuments(), Error);
    EXPECT_THROW(store().Checkpoint(dir_.path() / "copy"), Error);
    patches_ = 0;
    ExpectEnd(format);
    EXPECT_GT(patches_, 0);
  }
}

TEST_F(InPlaceTest, WaitsForItsTurnAndPrefersToKeepServing) {
  Load(1500);
  const catalog::JobId job = StartMigration(kFormat2);
  standing_ = {.may_ask = true, .wait = "no turn"};
  EXPECT_THAT(TightPlan().work, IsEmpty());
  EXPECT_TRUE(TightPlan().unfinished[job].wants_aside);
  standing_ = {};
  EXPECT_THAT(TightPlan().unfinished[job].note, HasSubstr("disk space"));
  standing_ = {.may_ask = true, .has_turn = true};
  room_ = 1 << 30;
  EXPECT_EQ(TightPlan().work.at(0).way, Way::kBeside);
}

TEST_F(InPlaceTest, AsksForNoTurnBesideABuildThatHasBegun) {
  Load(1500);
  StartBuild({Spec("note", R"({"note": 1})")});
  store().Run([&](store::Step& step) { step.BeginIndex(id_, Definition().indexes.back().id, {}); });
  const catalog::JobId job = StartMigration(kFormat2);
  Plan plan = MakePlan(*db_->Current(), {.room = {.bytes = 0, .in_place_bytes = 1 << 30},
                                         .long_without_room = true,
                                         .standing = standing_});
  EXPECT_THAT(plan.work, IsEmpty());
  EXPECT_FALSE(plan.unfinished[job].wants_aside);
  EXPECT_THAT(plan.unfinished[job].note, HasSubstr("disk space"));
}

TEST_F(InPlaceTest, FreesNoTableWhileAMajorityLackWholeCopies) {
  Load(1500);
  StartMigration(kFormat2);
  RunUntil([&] { return Released(); });
  standing_.majority_whole = false;
  EXPECT_FALSE(Round());
  standing_.majority_whole = true;
  ExpectEnd(kFormat2);
}

TEST_F(InPlaceTest, ALostTableIsDamageAndNeverAnEmptyCollection) {
  Load(1500);
  StartMigration(kFormat2);
  RunUntil([&] { return Released(); });
  fs::remove(OldTablesLeft().at(0));
  EXPECT_THROW(ExpectEnd(kFormat2), Error);
  EXPECT_TRUE(Released());
}

TEST_F(InPlaceTest, TheBufferHoldsOneOverlayForEachDocument) {
  Load(100);
  Store(0, 100'000, "first");
  StartMigration(kFormat2);
  while (!Released()) Round(/*writes=*/0);
  for (int i = 0; i < 50; ++i) Store(0, 100'000 + 10'000 * i, RandomBytes(1000));
  EXPECT_EQ(patches_, 50);
  EXPECT_EQ(CountSideRecords(*db_->Current(), View().layout().deferral->buffer), 1);
  while (Round(/*writes=*/0)) continue;
  ExpectEnd(kFormat2);
}

TEST_F(InPlaceTest, OverlaysFollowThePatchesOfAnOlderLeader) {
  Load(100);
  logs_patches_ = true;
  for (const char* const mark : {"first", "second"}) Store(0, 100'000, mark);
  StartMigration(kFormat2);
  while (!Released()) Round(/*writes=*/0);
  for (int i = 0; i < 6; ++i) {
    logs_patches_ = i < 3;
    Store(0, 100'000 + 100 * i, RandomBytes(100));
  }
  EXPECT_EQ(patches_, 7);
  while (Round(/*writes=*/0)) continue;
  ExpectEnd(kFormat2);
}

TEST_F(InPlaceTest, AStepOfTheReplayIsBoundedByTheDocumentsThatItRewrites) {
  constexpr int kFirstLarge = 10'000, kLarge = 6;
  Load(300);
  for (int i = 0; i < kLarge; ++i) Store(kFirstLarge + i, 1 << 20, "old");
  StartMigration(kFormat2);
  while (!Released()) Round(/*writes=*/0);
  for (int id = 0; id < 100; ++id) Store(id, 10, "new");
  for (int i = 0; i < kLarge / 2; ++i) Store(kFirstLarge + i, 1 << 20, "new");
  for (int i = kLarge / 2; i < kLarge; ++i) Apply(WriteOf(kFirstLarge + i, std::nullopt));
  while (!View().layout().deferral->replaying()) Round(/*writes=*/0);

  const store::Prefix buffer = View().layout().deferral->buffer;
  const std::string first_large = bson::Key(bson::OwnedValue::Int64(kFirstLarge));
  ASSERT_TRUE(db_->Current()->Scan(buffer, {first_large, ""}).Valid());
  int ends_among_large = 0;
  for (Replay replay(*env_, id_); replay.Advance();) {  // A round is one step.
    ends_among_large += View().layout().deferral->from > first_large;
  }
  EXPECT_EQ(ends_among_large, kLarge - 1);
  ExpectEnd(kFormat2);
}

TEST_F(InPlaceTest, KeepsItsOldCopyUnlessALargerNewOneFits) {
  constexpr uint64_t kSlack = 128 << 20;
  Load(0);
  std::vector<bson::Document> documents;
  for (int id = 0; id < 1500; ++id) {
    bson::Builder out;
    out.Add("_id", id).Add("firm", bson::Binary{RandomBytes(500)}).OpenArray("tags");
    for (int tag = 0; tag < 8; ++tag) out.Push(tag);
    model_[id] = documents.emplace_back(out.Close().Finish()).bytes();
  }
  db_->Put(kNs, documents);
  store().Barrier();
  const uint64_t old_bytes = LiveBytes(View());
  const catalog::JobId job = StartMigration(kFormat2);
  const uint64_t growth = CopySizes().Growth(View());
  room_in_place_ = kSlack + 2 * old_bytes;
  EXPECT_THAT(TightPlan().unfinished[job].note, HasSubstr("more it migrates in place"));

  room_in_place_ += growth;
  ASSERT_TRUE(Round(/*writes=*/0) && Deferring() && !Released());
  const uint64_t enough = std::exchange(room_in_place_, growth);
  EXPECT_EQ(TightPlan().work.at(0).way, Way::kReplay);
  room_in_place_ = enough;
  while (Round(/*writes=*/0)) continue;
  ExpectEnd(kFormat2);
  EXPECT_LT(LiveBytes(View()), old_bytes + growth);
  EXPECT_GT(LiveBytes(View()), old_bytes + growth / 2);
}

TEST_F(InPlaceTest, TheGrowthCoversIdsThatNeighboursNoLongerShare) {
  Load(0);
  std::vector<bson::Document> documents;
  std::string account;
  for (int number = 0; number < 4000; ++number) {
    if (number % 40 == 0) account = RandomBytes(200);
    bson::Builder out;
    out.Add("_id", bson::Binary{account + static_cast<char>(number % 40)});
    out.Add("firm", number % 40).OpenArray("tags");
    for (int tag = 0; tag < 8; ++tag) out.Push(tag);
    documents.push_back(out.Close().Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  const uint64_t old_bytes = LiveBytes(View());
  StartMigration(kFormat2);
  const uint64_t growth = CopySizes().Growth(View());
  room_in_place_ = uint64_t{1} << 30;
  while (Round(/*writes=*/0)) continue;
  ASSERT_EQ(View().format(), kFormat2);
  EXPECT_LT(LiveBytes(View()), old_bytes + growth);
  EXPECT_GT(LiveBytes(View()), old_bytes + growth / 2);
}

TEST_F(InPlaceTest, TheSampleLeavesOutIdsThatTheOldIndexHoldsWhole) {
  Load(0);
  std::vector<bson::Document> documents;
  for (int number = 0; number < 4000; ++number) {
    bson::Builder out;
    out.Add("_id", bson::Binary{RandomBytes(100)}).Add("firm", number % 40).OpenArray("tags");
    for (int tag = 0; tag < 20; ++tag) out.Push(tag);
    documents.push_back(out.Close().Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  StartMigration(kFormat2);
  EXPECT_LT(CopySizes().Growth(View()), 4'000'000);  // The ids take 8 MB of either index.
}

TEST_F(InPlaceTest, TheMeasureCoversRunsThatRepeatKeysWhichAnIndexHoldsOnce) {
  Load(0);
  std::vector<std::string> links(2000);
  std::ranges::generate(links, [] { return RandomBytes(500); });
  std::vector<bson::Document> documents;
  for (int id = 0; id < 6000; ++id) {
    bson::Builder out;
    out.Add("_id", id).Add("firm", 1).OpenArray("tags");
    for (int tag = 0; tag < 4; ++tag) out.Push(bson::Binary{links[(4 * id + tag) % links.size()]});
    documents.push_back(out.Close().Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  StartMigration(kFormat2);
  GrowthMeter meter(View());
  for (const bson::Document& document : documents) meter.Add(document);
  // The index holds 1 MB of keys, and small runs 12 MB.
  EXPECT_GT(GrowthMeter::Growth(View(), meter.Finish()), 8'000'000);
}

TEST_F(InPlaceTest, TheMeasureCountsKeysAsCompressed) {
  Load(0);
  const std::string query = RandomBytes(500);
  std::vector<bson::Document> documents;
  for (int id = 0; id < 6000; ++id) {
    bson::Builder out;
    out.Add("_id", id).Add("firm", 1).Add("tags", bson::Binary{RandomBytes(8) + query});
    documents.push_back(out.Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  const uint64_t old_bytes = LiveBytes(View());
  StartMigration(kFormat2);
  GrowthMeter meter(View());
  for (const bson::Document& document : documents) meter.Add(document);
  const uint64_t growth = GrowthMeter::Growth(View(), meter.Finish());
  EXPECT_LT(growth, 1'000'000);  // The keys take 3 MB uncompressed.
  room_in_place_ = uint64_t{1} << 30;
  while (Round(/*writes=*/0)) continue;
  ASSERT_EQ(View().format(), kFormat2);
  EXPECT_LT(LiveBytes(View()), old_bytes + growth);
}

TEST_F(InPlaceTest, KeysThatCompressOnlyAmongNeighboursHideNoGrowth) {
  Load(0);
  std::vector<bson::Document> documents;
  std::string token;
  for (int id = 0; id < 4000; ++id) {
    if (id % 50 == 0) token = RandomBytes(500);
    bson::Builder out;
    out.Add("_id", id).Add("firm", bson::Binary{RandomBytes(100)});
    out.Add("scan", std::string(9000, 'x'));  // So that their order costs the documents nothing.
    documents.push_back(out.Add("tags", bson::Binary{RandomBytes(4) + token}).Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  StartMigration(kFormat2);
  const uint64_t old_index =
      LiveBytes(View()) - db_->Current()->StoredBytes(View().layout().live.documents().prefix);
  ASSERT_GT(old_index, 1'500'000);
  GrowthMeter meter(View());
  for (const bson::Document& document : documents) meter.Add(document);
  // The cluster key comes into three tables, and the index does not shrink.
  EXPECT_GT(GrowthMeter::Growth(View(), meter.Finish()), 3 * 100 * documents.size());
}

TEST_F(InPlaceTest, ATurnLeavesRoomForTheSweepsOfTheGrownStore) {
  constexpr uint64_t kGrowth = uint64_t{1} << 30;
  Load(100);
  const catalog::JobId job = StartMigration(kFormat2);
  sizes_->SetMeasured(View(), kGrowth);
  room_in_place_ = kGrowth + (200 << 20);
  EXPECT_THAT(TightPlan().unfinished[job].note, HasSubstr("more it migrates in place"));
  EXPECT_FALSE(StillFitsInPlace(View(), {.kind = Work::Kind::kMigrate}, *sizes_,
                                {.in_place_bytes = room_in_place_}));
  room_in_place_ = kGrowth + (330 << 20);
  EXPECT_TRUE(TightPlan().unfinished[job].wants_aside);
}

TEST_F(InPlaceTest, NoWayTakesTheRoomThatInsertsNeedInTheGrownStore) {
  constexpr uint64_t kGrowth = 500 << 20;
  Load(100);
  const catalog::JobId job = StartMigration(kFormat2);
  sizes_->SetMeasured(View(), kGrowth);
  const auto room = [](uint64_t free) {
    return DiskRoom{.bytes = free - (160 << 20), .in_place_bytes = free, .write_bytes = free};
  };
  const auto plan = [&](uint64_t free) {
    return MakePlan(*db_->Current(), {.room = room(free), .standing = standing_, .sizes = sizes_});
  };
  // The growth fits either way, but not with the compactions of its tables.
  EXPECT_THAT(plan(900 << 20).work, IsEmpty());
  EXPECT_THAT(plan(900 << 20).unfinished[job].note, HasSubstr("more it migrates in place"));
  EXPECT_FALSE(StillFitsInPlace(View(), {.kind = Work::Kind::kMigrate}, *sizes_, room(900 << 20)));
  EXPECT_EQ(plan(1100 << 20).work.at(0).way, Way::kInPlace);
  EXPECT_EQ(plan(1200 << 20).work.at(0).way, Way::kBeside);
}

TEST_F(InPlaceTest, TheRunsOfACopyThatHasBegunWillNeedRoomForCompactions) {
  Load(0);
  std::vector<bson::Document> documents;
  for (int id = 0; id < 2000; ++id) {
    bson::Builder out;
    out.Add("_id", id).Add("firm", id % 9).Add("tags", bson::Binary{RandomBytes(500)});
    documents.push_back(out.Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  const catalog::JobId job = StartMigration(kFormat2);
  room_ = uint64_t{1} << 40;
  RunWithoutWritesUntil([&] { return Merging(); });
  const Work work = TightPlan().work.at(0);
  const auto saved = DecodeCheckpoint(db_->Current()->JobRecord(work.record));
  ASSERT_TRUE(saved);
  uint64_t runs = 0;
  for (const job::Run& run : saved->runs.runs) {
    for (const Segment& segment : run.segments) runs += segment.index_offset;
  }
  ASSERT_LT(sizes_->Growth(View()), runs / 3);
  // The disk already holds all of the growth, but not as tables.
  sizes_->SetMeasured(View(), runs);
  const auto expect_turn = [&](uint64_t write_bytes, bool fits) {
    const DiskRoom room{.bytes = 0, .in_place_bytes = 1 << 30, .write_bytes = write_bytes};
    Plan plan = MakePlan(*db_->Current(), {.room = room, .standing = standing_, .sizes = sizes_});
    EXPECT_EQ(plan.unfinished[job].wants_aside, fits);
    EXPECT_EQ(plan.unfinished[job].note.ends_with("more it migrates in place"), !fits);
    EXPECT_EQ(StillFitsInPlace(View(), work, *sizes_, room), fits);
  };
  expect_turn(runs / 4, false);
  expect_turn(runs * 3 / 2, true);
  // Runs beyond the growth give their room back.
  sizes_->SetMeasured(View(), runs / 3);
  expect_turn(1, true);
}

TEST_F(InPlaceTest, AReplayOfNothingNeedsNoRoom) {
  Load(100);
  StartMigration(kFormat2);
  RunWithoutWritesUntil([&] { return Released(); });
  RunWithoutWritesUntil([&] { return View().layout().deferral->replaying() || !Released(); });
  store().ledger()->SetNeed(runtime::Claim::kLog, uint64_t{1} << 60);
  ASSERT_EQ(store().ledger()->RoomToFinish(), 0);
  EXPECT_FALSE(Replay(*env_, id_).Advance());
  store().ledger()->SetNeed(runtime::Claim::kLog, 0);
  ExpectEnd(kFormat2);
}

TEST_F(InPlaceTest, KeepsItsOldCopyIfAFewDocumentsThatNoSampleMeetsMakeTheNewOneTooLarge) {
  constexpr uint64_t kMebibyte = 1 << 20;
  Load(0);
  std::vector<bson::Document> documents;
  for (int id = 0; id < 410; ++id) {
    const bool heavy = id >= 1 && id <= 10;  // Between the first two places of a sample.
    bson::Builder out;
    out.Add("_id", id).Add("firm", bson::Binary{RandomBytes(heavy ? 1000 : 1)});
    out.Add("scan", bson::Binary{RandomBytes(heavy ? 0 : 60'000)}).OpenArray("tags");
    for (int tag = 0; heavy && tag < 600; ++tag) out.Push(tag);
    model_[id] = documents.emplace_back(out.Close().Finish()).bytes();
  }
  db_->Put(kNs, documents);
  store().Barrier();
  const catalog::JobId job = StartMigration(kFormat2);
  ASSERT_LT(CopySizes().Growth(View()), kMebibyte);
  RunWithoutWritesUntil([&] { return Deferring(); });

  // Writes have used up all the room that the sample left.
  const Work work = TightPlan().work.at(0);
  const uint64_t ample = room_in_place_;
  while (StillFitsInPlace(View(), work, *sizes_, {.in_place_bytes = room_in_place_ - kMebibyte})) {
    room_in_place_ -= kMebibyte;
  }
  EXPECT_THROW(Round(/*writes=*/0), Error);
  ASSERT_FALSE(Released());
  EXPECT_GT(sizes_->Growth(View()), 6'000'000);
  RunWithoutWritesUntil([&] { return !Deferring(); });
  EXPECT_THAT(TightPlan().unfinished[job].note, HasSubstr("more it migrates in place"));

  room_in_place_ = ample;
  while (Round(/*writes=*/0)) continue;
  ExpectEnd(kFormat2);
}

class InPlacePhaseTest : public InPlaceTest, public testing::WithParamInterface<int> {
 protected:
  catalog::JobId ReachPhase() {
    Load(1500);
    const catalog::JobId job = StartMigration(kFormat2);
    RunUntil(
        [&] { return std::array{Deferring(), Released(), Merging(), Replaying()}[GetParam()]; });
    return job;
  }
};
INSTANTIATE_TEST_SUITE_P(, InPlacePhaseTest, testing::Range(0, 4));

TEST_P(InPlacePhaseTest, AnAbortEndsInTheOldFormat) {
  db_->Change(catalog::AbortJob{ReachPhase()});
  ExpectEnd(kFormat1);
}

TEST_P(InPlacePhaseTest, APauseHoldsItOrReturnsItToService) {
  const catalog::JobId job = ReachPhase();
  db_->Change(catalog::ControlJob{.job = job, .paused = true});
  while (Round()) Write(6);
  EXPECT_EQ(Deferring(), GetParam() != 0);
  EXPECT_FALSE(IsComplete(*db_->Current(), *db_->Current()->catalog().FindJob(job)));
  db_->Change(catalog::ControlJob{.job = job, .paused = false});
  ExpectEnd(kFormat2);
}

TEST_P(InPlacePhaseTest, IndexesMayBeDroppedAndAdded) {
  ReachPhase();
  db_->Change(catalog::DropIndexes{kNs, {"tags"}});
  db_->Change(catalog::StartBuild{kNs, {Spec("a", R"({"note": 1})"), Spec("b", R"({"firm": 1})")}});
  db_->Change(catalog::CommitJob{View().definition().indexes.back().job});
  room_ = 1 << 30;
  ExpectEnd(kFormat2, 2);
}

TEST_P(InPlacePhaseTest, ADropLeavesNothing) {
  ReachPhase();
  db_->Change(catalog::DropCollection{kNs});
  while (Round()) {
  }
  OldTables::RemoveUnused(store(), {});
  EXPECT_THAT(OldTablesLeft(), IsEmpty());
  EXPECT_THAT(store().files().List(), IsEmpty());
}

TEST_P(InPlacePhaseTest, AMigrationThatRunsOutOfRoomGoesOnInPlace) {
  options_.least_sliced_bytes = 0;
  Load(6000, GetParam() % 2 == 0 ? kFormat1 : kFormat2);
  const catalog::Format format = GetParam() % 2 == 0 ? kFormat2 : kFormat1;
  Reopen();  // With a warm cache its runs would hold references, and it would begin again.
  StartMigration(format);
  room_ = 1 << 30;
  RunUntil([&] {
    return progress_.Read().tally.scanned > 0 && View().layout().next &&
           (GetParam() < 2 || Merging());
  });
  const store::Prefix begun = View().layout().next->documents().prefix;
  room_ = 0;
  RunUntil([&] { return Released(); });
  ExpectEnd(format);
  EXPECT_EQ(Layout().live.documents().prefix, begun);
}

}  // namespace
}  // namespace underway::job
