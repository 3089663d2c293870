// Scans that are slower than the inserts just ahead of them.
#include "unit/job/fixture.h"

namespace underway::job {
namespace {

struct Case {
  catalog::Format from;
  catalog::Format to;  // A build, if it is the same.
};

class OutpacedTest : public JobTest, public testing::WithParamInterface<Case> {
 protected:
  // Rising keys, before the last document's in either format.
  void InsertAhead(size_t count) {
    std::vector<bson::Document> documents;
    while (documents.size() < count) documents.push_back(Keep(next_id_++, /*firm=*/0));
    db_->Put(kNs, documents);
  }
  bson::Document Keep(int id, int firm) {
    bson::Document document = bson::Builder().Add("_id", id).Add("firm", firm).Finish();
    model_[id] = document.bytes();
    return document;
  }

  int next_id_ = 10'000;
};

TEST_P(OutpacedTest, TheScanEndsAndIsExact) {
  options_.max_fan_in = 1000;  // So that every round scans.
  padding_ = 100;
  Fill(3000, GetParam().from);
  db_->Put(kNs, {Keep(1'000'000, /*firm=*/99)});
  store().Barrier();
  const bool migrating = GetParam().from != GetParam().to;
  const catalog::JobId job =
      migrating ? StartMigration(GetParam().to) : StartBuild({Spec("tags", R"({"tags": 1})")});

  // A round scans at most 512 documents.
  for (int round = 0; !builder_ || builder_->state().phase == Phase::kScan; ++round) {
    ASSERT_LT(round, 100);
    InsertAhead(1100);
    Churn(30);
    store().Barrier();  // The scan reads table files.
    ASSERT_TRUE(Advance());
  }
  Finish();
  Commit(job);
  ExpectExact(migrating ? 0 : 1);
}

INSTANTIATE_TEST_SUITE_P(Jobs, OutpacedTest,
                         testing::Values(Case{kFormat1, kFormat1}, Case{kFormat2, kFormat2},
                                         Case{kFormat1, kFormat2}, Case{kFormat2, kFormat1}));

}  // namespace
}  // namespace underway::job
