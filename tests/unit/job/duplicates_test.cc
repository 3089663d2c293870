// The search for duplicates passes over the tables of the merge, and still misses none.
#include <set>

#include "bson/key.h"
#include "job/verdict.h"
#include "store/indexes/duplicate_scan.h"
#include "unit/job/fixture.h"

namespace underway::job {
namespace {

using Visit = store::DuplicateScan::Visit;

class DuplicatesTest : public JobTest, public testing::WithParamInterface<catalog::Format> {
 protected:
  struct Found {
    std::vector<std::string> duplicated;
    int visited = 0;
  };

  static std::string Key(int serial) { return bson::Key(bson::OwnedValue::Int64(serial)); }

  void Put(int id, int serial) {
    const int firm = static_cast<int>(random_() % 7);
    db_->Put(kNs,
             {bson::Builder().Add("_id", id).Add("firm", firm).Add("serial", serial).Finish()});
    serials_[id] = serial;
  }

  // Each serial is its document's id, and even.
  void Begin(int count) {
    Fill(count, GetParam());
    for (int i = 0; i < count; ++i) serials_[2 * i] = 2 * i;
    job_ = StartBuild({Spec("serial", R"({"serial": 1})", /*unique=*/true)});
  }

  // Makes or mends a duplicate, or neither.
  void Stir() {
    const int id = static_cast<int>(random_() % id_limit_);
    if (random_() % 3 != 0) return Put(id, static_cast<int>(random_() % id_limit_));
    if (serials_.erase(id) > 0) db_->Delete(kNs, std::to_string(id));
  }

  std::vector<std::string> Expected() const {
    std::map<int, int> counts;
    for (const auto& [id, serial] : serials_) ++counts[serial];
    std::vector<std::string> keys;
    for (const auto& [serial, count] : counts) {
      if (count > 1) keys.push_back(Key(serial));
    }
    return keys;
  }

  Found Search(Visit visit, const std::vector<std::string>& cuts = {}) {
    const std::shared_ptr<const store::Snapshot> snapshot = db_->Current();
    const store::CollectionView& collection = *snapshot->Find(kNs);
    const store::IndexView& index = *collection.CompleteIndex(Definition().indexes.back().id);
    Found found;
    for (const Range& piece : RangeSet(AllKeys()).CutAt(cuts)) {
      for (store::DuplicateScan scan(collection, index, {piece.begin, piece.end}, visit);
           scan.Next(); ++found.visited) {
        if (scan.duplicated()) found.duplicated.emplace_back(scan.index_key());
      }
    }
    return found;
  }

  void ExpectEveryDuplicateFound() {
    std::set<std::string> cuts;
    for (int i = 0; i < 30; ++i) cuts.insert(Key(static_cast<int>(random_() % id_limit_)));
    EXPECT_EQ(Search(Visit::kSuspects).duplicated, Expected());
    EXPECT_EQ(Search(Visit::kSuspects, {cuts.begin(), cuts.end()}).duplicated, Expected());
    EXPECT_EQ(Search(Visit::kEveryKey).duplicated, Expected());
  }

  std::map<int, int> serials_;  // By id.
  catalog::JobId job_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Formats, DuplicatesTest, testing::Values(kFormat1, kFormat2));

TEST_P(DuplicatesTest, AVerdictVisitsLittleMoreThanWhatChangedSinceTheMergeEvenAfterARestart) {
  constexpr int kDocuments = 5000;
  options_.checkpoint_interval = std::chrono::hours(1);
  Begin(kDocuments);
  while (Advance()) continue;
  for (int serial = 1; serial < 40; serial += 2) Put(-serial, serial);
  db_->Change(catalog::Enforce{job_});
  Reopen();
  const Work work{Work::Kind::kVerdict, RecordKey(RecordKind::kVerdict, job_), Definition().id,
                  job_};
  EXPECT_FALSE(ReachVerdict(*env_, work).value().duplicates);
  EXPECT_THAT(progress_.Read().tally.checked, testing::AllOf(testing::Ge(20), testing::Lt(100)));
  EXPECT_EQ(Search(Visit::kEveryKey).visited, kDocuments + 20);
}

TEST_P(DuplicatesTest, AfterManyWritesItReadsEveryEntryAndVisitsFew) {
  constexpr int kWrites = 3000;
  options_.checkpoint_interval = std::chrono::hours(1);
  Begin(5000);
  while (Advance()) continue;
  for (int i = 0; i < kWrites; ++i) Put(-1 - i, 2 * i + 1);
  EXPECT_LT(Search(Visit::kSuspects).visited, kWrites / 3);
  EXPECT_THAT(Search(Visit::kSuspects).duplicated, IsEmpty());
  for (int i = 0; i < 1100; ++i) Put(-1 - kWrites - i, 7000);
  for (int round = 0; round < 2; ++round) {
    store().Barrier();
    for (int i = 0; i < 500; ++i) Stir();
    ExpectEveryDuplicateFound();
  }
}

TEST_P(DuplicatesTest, AVerdictsCheckpointIsNoOlderThanTheVerdict) {
  options_.checkpoint_interval = std::chrono::hours(1);
  Begin(2000);
  while (Advance()) continue;
  db_->Change(catalog::Enforce{job_});
  const Clock::time_point began = Clock::now();
  ReachVerdict(
      *env_, {Work::Kind::kVerdict, RecordKey(RecordKind::kVerdict, job_), Definition().id, job_});
  const runtime::Seconds age(progress_.Read().checkpoint_age_seconds.value());
  EXPECT_LE(age, Clock::now() - began);
}

TEST_P(DuplicatesTest, AVerdictsLimitCountsDocumentsAndNotTheirKeys) {
  constexpr int kDocuments = 100;
  constexpr int kKeysEach = 200;
  options_.checkpoint_interval = std::chrono::hours(1);
  Fill(0, GetParam());
  for (int id = 0; id < kDocuments; ++id) {
    bson::Builder out;
    out.Add("_id", id).Add("firm", 1).OpenArray("lines");
    for (int i = 0; i < kKeysEach; ++i) out.Push(id * kKeysEach + i);
    db_->Put(kNs, {out.Close().Finish()});
  }
  job_ = StartBuild({Spec("lines", R"({"lines": 1})", /*unique=*/true)});
  while (Advance()) continue;
  db_->Change(catalog::Enforce{job_});
  throttle_.SetRate(2 * kDocuments);  // Half a second, or 100 s if keys counted.
  const Clock::time_point began = Clock::now();
  ReachVerdict(
      *env_, {Work::Kind::kVerdict, RecordKey(RecordKind::kVerdict, job_), Definition().id, job_});
  EXPECT_LT(Clock::now() - began, std::chrono::seconds(90));
  EXPECT_EQ(progress_.Read().tally.verdict_entries, kDocuments * kKeysEach);
}

TEST_P(DuplicatesTest, AVerdictSavesItsProgressPastADuplicateAndFindsThatAgain) {
  Begin(20);
  Put(-1, 2);
  while (Advance()) continue;
  db_->Change(catalog::Enforce{job_});
  throttle_.SetRate(1);  // One key a round.
  const Work work{Work::Kind::kVerdict, RecordKey(RecordKind::kVerdict, job_), Definition().id,
                  job_};
  EXPECT_TRUE(ReachVerdict(*env_, work).value().duplicates);
  const RangeSet left =
      DecodeVerdictCheckpoint(db_->Current()->JobRecord(work.record)).value().left;
  EXPECT_FALSE(left.Overlaps({Key(4), Key(30)}));
  EXPECT_TRUE(ReachVerdict(*env_, work).value().duplicates);
  Put(-1, 1);
  EXPECT_FALSE(ReachVerdict(*env_, work).value().duplicates);
}

TEST_P(DuplicatesTest, AnotherLeaderGoesOnFromTheLoggedCheckpointInTheOtherFormat) {
  Begin(20);
  Put(-1, 2);
  while (Advance()) continue;
  db_->Change(catalog::Enforce{job_});
  const Work work{Work::Kind::kVerdict, RecordKey(RecordKind::kVerdict, job_), Definition().id,
                  job_};
  throttle_.SetRate(1);  // One key a round.
  EXPECT_TRUE(ReachVerdict(*env_, work).value().duplicates);
  throttle_.SetRate(0);
  db_->Change(UnloggedVerdictProgress(*db_->Current(), job_).value());
  EXPECT_FALSE(UnloggedVerdictProgress(*db_->Current(), job_));

  Discard(store(), {.kind = Work::Kind::kDiscard, .record = work.record});
  StartMigration(GetParam().version == 1 ? catalog::Format{2, "serial"} : kFormat1);
  while (Advance()) continue;
  EXPECT_TRUE(ReachVerdict(*env_, work).value().duplicates);
  for (const int id : {-1, -2}) Put(id, 39);  // Just past the checkpoint.
  EXPECT_TRUE(ReachVerdict(*env_, work).value().duplicates);
  Put(-1, 10);  // No leader would allow it. It shows that this key is not searched again.
  EXPECT_FALSE(ReachVerdict(*env_, work).value().duplicates);
}

TEST_P(DuplicatesTest, AnIndexThatAlreadyRefusesThemIsBuiltBeforeAnOlderOne) {
  Begin(20);
  throttle_.SetRate(1);
  ASSERT_TRUE(Advance());
  const catalog::JobId later = StartBuild({Spec("note", R"({"note": 1})", /*unique=*/true)});
  EXPECT_EQ(CurrentPlan().work.at(0).job, job_);
  db_->Change(catalog::Enforce{later});
  EXPECT_EQ(CurrentPlan().work.at(0).job, later);
  builder_.reset();
  throttle_.SetRate(0);
  for (const catalog::JobId job : {later, job_}) {
    while (Advance()) continue;
    EXPECT_TRUE(IsComplete(*db_->Current(), *db_->Current()->catalog().FindJob(job)));
  }
}

TEST_P(DuplicatesTest, APairIsFoundThoughEachHalfIsInAnotherTable) {
  Begin(10);
  Put(-1, 8);
  Put(-2, 18);
  Put(-3, 0);
  throttle_.SetRate(1);  // One entry a round, and so one for each table.
  while (Advance()) continue;
  EXPECT_THAT(Search(Visit::kSuspects).duplicated, testing::ElementsAre(Key(0), Key(8), Key(18)));
  ExpectEveryDuplicateFound();
}

TEST_P(DuplicatesTest, APairWithLongIdsIsFound) {
  options_.checkpoint_interval = std::chrono::hours(1);
  Begin(10);
  for (const char letter : {'a', 'b'}) {
    db_->Put(kNs, fmt::format(R"({{"_id": "{}", "serial": 7}})", std::string(256, letter)));
  }
  while (Advance()) continue;
  EXPECT_THAT(Search(Visit::kSuspects).duplicated, testing::ElementsAre(Key(7)));
}

TEST_P(DuplicatesTest, APairIsFoundWhicheverRoundWroteItsSecondHalf) {
  Begin(3000);
  int serial = 0;
  do {
    serial = (serial + 1234) % 6000;
    Put(-serial - 1, serial);
  } while (Advance());
  Put(-9999, 5998);
  ExpectEveryDuplicateFound();
}

TEST_P(DuplicatesTest, MatchesAModelThroughRestartsFlushesAndCompactions) {
  constexpr int kDocuments = 4000;
  Begin(kDocuments);
  for (int round = 1; Advance(); ++round) {
    if (builder_->state().phase != Phase::kScan) Stir();
    if (round % 5 == 0) Reopen();
  }
  EXPECT_LT(Search(Visit::kSuspects).visited, kDocuments);
  for (int flushes = 0; flushes < 40; ++flushes) {
    ExpectEveryDuplicateFound();
    for (int i = 0; i < 25; ++i) Stir();
    if (flushes % 10 == 9) Reopen();
    store().Barrier();
  }
  EXPECT_GT(Expected().size(), 50);
}

TEST_P(DuplicatesTest, AnOutrunVerdictsLimitCoversOnlyTheKeysOfItsStart) {
  Begin(2000);
  while (Advance()) continue;
  db_->Change(catalog::Enforce{job_});
  const Work work{Work::Kind::kVerdict, RecordKey(RecordKind::kVerdict, job_), Definition().id,
                  job_};
  const VerdictCheckpoint begun{
      .index = Definition().indexes.back().id, .left = RangeSet(AllKeys()), .documents = 2};
  store().Run([&](store::Step& step) { step.PutJobRecord(work.record, Encode(begun)); });
  throttle_.SetRate(20);  // 100 s, if later inserts counted.
  const Clock::time_point began = Clock::now();
  for (int round = 0; round < 4; ++round) {
    throttle_.Weight(1, 1);
    throttle_.NoteWrites(round * 10'000, began - std::chrono::seconds(3 * (3 - round)));
  }
  EXPECT_FALSE(ReachVerdict(*env_, work).value().duplicates);
  EXPECT_LT(Clock::now() - began, std::chrono::seconds(90));
}

}  // namespace
}  // namespace underway::job
