#include "job/migration/copy_size.h"

#include "unit/job/fixture.h"

namespace underway::job {
namespace {

class CopySizeTest : public JobTest {
 protected:
  CopySizeTest() {
    Fill(0);
    db_->CommitIndex(kNs, Spec("tags", R"({"tags": 1, "note": 1})"));
  }

  const store::CollectionView& View() { return *(held_ = db_->Current())->Find(kNs); }

  std::shared_ptr<const store::Snapshot> held_;
};

TEST_F(CopySizeTest, TheGrowthCoversIdsThatNeighboursNoLongerShare) {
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
  while (Advance()) continue;
  ASSERT_EQ(View().format(), kFormat2);
  EXPECT_LT(LiveBytes(View()), old_bytes + growth);
  EXPECT_GT(LiveBytes(View()), old_bytes + growth / 2);
}

TEST_F(CopySizeTest, TheSampleLeavesOutIdsThatTheOldIndexHoldsWhole) {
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

}  // namespace
}  // namespace underway::job
