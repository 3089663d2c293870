// Writes ahead of the scan, which the side buffer leaves out.
#include <set>

#include "unit/job/fixture.h"

namespace underway::job {
namespace {

struct Case {
  catalog::Format from;
  catalog::Format to;  // A build, if it is the same.
};

class SkippingTest : public JobTest, public testing::WithParamInterface<Case> {
 protected:
  // Large enough to be cut into stages.
  SkippingTest() {
    padding_ = 100;
    Fill(3000, GetParam().from);
    store().Barrier();
    if (migrating()) {
      Commit(StartIndexes());
      while (Advance()) {
      }
    }
    job_ = migrating() ? StartMigration(GetParam().to) : StartIndexes();
  }

  static bool migrating() { return GetParam().from != GetParam().to; }
  catalog::JobId StartIndexes() {
    return StartBuild({Spec("note", R"({"note": 1})"), Spec("tags", R"({"tags": 1})")});
  }
  // After all the first documents, in either format.
  static bson::Document Last(int id) {
    return bson::Builder().Add("_id", id).Add("firm", 99).Add("note", "last").Finish();
  }
  Mark CurrentMark() { return UnfinishedTargets(Definition(), Layout(), work_).at(0).skip_from; }
  uint64_t Buffered() { return CurrentPlan().unfinished[job_].buffered; }

  void FinishAndCheck() {
    while (Advance()) Churn(5);
    Commit(job_);
    ExpectExact(2);
  }

  catalog::JobId job_ = 0;
};

TEST_P(SkippingTest, StaysExactWhileTheMarkRises) {
  throttle_.SetRate(20'000);  // About 200 documents in a round.
  std::set<Mark> marks;
  do {
    ASSERT_TRUE(Advance());
    marks.insert(CurrentMark());
    Churn(60);
    if (random_() % 3 == 0) builder_.reset();
  } while (CurrentMark());
  EXPECT_GE(marks.size(), 4);
  throttle_.SetRate(0);
  FinishAndCheck();
}

TEST_P(SkippingTest, ScansWhatWasInsertedPastTheLastKeyUnbuffered) {
  ASSERT_TRUE(Advance());
  const bson::Document last = Last(id_limit_);
  model_[id_limit_] = last.bytes();
  db_->Put(kNs, {last});
  EXPECT_EQ(Buffered(), 0);
  FinishAndCheck();
}

TEST_P(SkippingTest, TheMarkEndsThoughInsertsPastItOutpaceTheScan) {
  // A round scans at most 512 documents on each of three workers.
  for (int id = 20'000; Advance() && CurrentMark();) {
    std::vector<bson::Document> documents;
    while (documents.size() < 2000) documents.push_back(Last(id++));
    db_->Put(kNs, documents);
    ASSERT_LT(id, 200'000);
  }
}

TEST_P(SkippingTest, BuffersEverythingAfterARestart) {
  ASSERT_TRUE(Advance());
  ASSERT_TRUE(CurrentMark());
  Churn(500);
  Reopen();
  EXPECT_FALSE(CurrentMark());
  Churn(500);
  FinishAndCheck();
}

INSTANTIATE_TEST_SUITE_P(Jobs, SkippingTest,
                         testing::Values(Case{kFormat1, kFormat1}, Case{kFormat2, kFormat2},
                                         Case{kFormat1, kFormat2}));

}  // namespace
}  // namespace underway::job
