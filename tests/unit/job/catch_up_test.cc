// Side buffers that are merged into tables before the drain.
#include "job/drain.h"
#include "job/verdict.h"
#include "unit/job/fixture.h"

namespace underway::job {
namespace {

class CatchUpTest : public JobTest {
 protected:
  CatchUpTest() { options_.least_catch_up_records = 1; }

  // Each pass has less to do than the one before, so there are as many as there may be.
  void CatchUpUnderWrites(const std::function<void()>& between_rounds = [] {}) {
    AdvanceTo(Phase::kMerge);
    Churn(1500);
    AdvanceTo(Phase::kDrain);
    ASSERT_TRUE(builder_->state().CatchesUp());
    do {
      Churn(5);
      between_rounds();
    } while (Advance());
  }
};

TEST_F(CatchUpTest, IndexesAreExact) {
  Fill(2000);
  const catalog::JobId job = StartBuild({Spec("a", R"({"tags": 1})"), Spec("b", R"({"note": 1})")});
  std::set<store::Prefix> generations;
  CatchUpUnderWrites([&] {
    if (const store::Prefix frozen = Layout().live.targets.back().frozen)
      generations.insert(frozen);
  });
  EXPECT_GT(generations.size(), 1);
  Commit(job);
  ExpectExact(2);
  Reopen();
  ExpectExact(2);
}

TEST_F(JobTest, ADrainRestsUntilCompactionsCatchUpButNotForEver) {
  options_.checkpoint_interval = std::chrono::hours(1);
  int asked = 0;
  RestFromDrain(*env_, [&] { return ++asked < 3; });
  EXPECT_EQ(asked, 3);
  options_.checkpoint_interval = std::chrono::milliseconds(10);
  asked = 0;
  RestFromDrain(*env_, [&] { return ++asked < 100; });
  EXPECT_LT(asked, 100);
}

TEST_F(CatchUpTest, CopiesAreExact) {
  Fill(2000);
  const catalog::JobId build = StartBuild({Spec("a", R"({"tags": 1})")});
  Finish();
  Commit(build);
  for (const catalog::Format& format : {kFormat2, kFormat1}) {
    const catalog::JobId job = StartMigration(format);
    CatchUpUnderWrites();
    db_->Change(catalog::CommitJob{job});
    ExpectExact(1);
  }
}

// An ingest outlives a crash that takes back its checkpoint.
TEST_F(CatchUpTest, AnyRoundMayBeRepeatedAfterARestart) {
  Fill(2000);
  const catalog::JobId job = StartBuild({Spec("a", R"({"tags": 1})")});
  int repeats = 0;
  CatchUpUnderWrites([&] {
    const store::Prefix frozen = Layout().live.targets.back().frozen;
    if (!frozen) return;
    const std::string record = db_->Current()->JobRecord(work_.record).value_or("");
    Advance();
    if (Layout().live.targets.back().frozen == frozen) {
      store().Run([&](store::Step& step) { step.PutJobRecord(work_.record, record); });
      ++repeats;
    }
    Reopen();
  });
  EXPECT_GT(repeats, 2);
  Commit(job);
  ExpectExact(1);
}

TEST_F(CatchUpTest, TheLastIndexThatItHasLeftMayBeDropped) {
  Fill(2000);
  const catalog::JobId job = StartBuild({Spec("a", R"({"note": 1})"), Spec("b", R"({"tags": 1})")});
  bool dropped = false;
  CatchUpUnderWrites([&] {
    const Checkpoint& state = builder_->state();
    if (dropped || !state.CatchesUp() || state.merge_left.Overlaps(SlotRange(0))) return;
    db_->Change(catalog::DropIndexes{kNs, {"b"}});
    dropped = true;
  });
  EXPECT_TRUE(dropped);
  Commit(job);
  ExpectExact(1);
}

// Each of the two tables has that key only once.
TEST_F(CatchUpTest, TheVerdictFindsADuplicateThatItAdded) {
  Fill(2000);
  catalog::IndexSpec spec = Spec("a", R"({"serial": 1})");
  spec.unique = true;
  const catalog::JobId job = StartBuild({spec});
  AdvanceTo(Phase::kMerge);
  for (const int serial : {1, 1000, 3001}) {
    db_->Put(kNs, {bson::Builder().Add("_id", -serial).Add("serial", serial).Finish()});
  }
  bool caught_up = false;
  while (Advance()) caught_up |= builder_->state().CatchesUp();
  EXPECT_TRUE(caught_up);
  db_->Change(catalog::Enforce{job});
  const Work work{Work::Kind::kVerdict, RecordKey(RecordKind::kVerdict, job), Definition().id, job};
  EXPECT_TRUE(ReachVerdict(*env_, work).value_or(Verdict()).duplicates);
}

}  // namespace
}  // namespace underway::job
