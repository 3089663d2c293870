#include <set>

#include "job/slicing.h"
#include "unit/job/fixture.h"

namespace underway::job {
namespace {

class SlicesTest : public JobTest, public testing::WithParamInterface<bool> {
 protected:
  SlicesTest() {
    options_.least_sliced_bytes = 0;
    options_.threads = 1;
    options_.max_fan_in = 100;
    padding_ = 1000;
    Fill(5000, GetParam() ? kFormat1 : kFormat2);
    const catalog::JobId build = StartBuild({Spec("pad", R"({"tags": 1, "pad": 1})")});
    Finish();
    Commit(build);
    Reopen();
    StartMigration(GetParam() ? kFormat2 : kFormat1);
  }
};
INSTANTIATE_TEST_SUITE_P(, SlicesTest, testing::Bool());

TEST(Slicing, AMemberThatFellBehindInItsScanTakesSlices) {
  constexpr int64_t kLarge = int64_t{10} << 30;
  EXPECT_FALSE(NeedsSlices(kLarge, {.records = 1'000'000, .bytes = 60 << 20}));
  EXPECT_TRUE(NeedsSlices(kLarge, {.records = 2'500'000, .bytes = 100 << 20}));
  EXPECT_TRUE(NeedsSlices(kLarge, {.records = 0, .bytes = 200 << 20}));  // After a restart.
  EXPECT_FALSE(NeedsSlices(100 << 20, {.records = 2'500'000, .bytes = 200 << 20}));
}

TEST_P(SlicesTest, WritesBeforeInAndAfterEachSliceAllArrive) {
  std::set<std::optional<std::string>> ends;
  for (int round = 0; Advance(); ++round) {
    ends.insert(builder_->state().slice_end);
    Churn(30);
    if (round % 7 == 0) Reopen();
  }
  EXPECT_GT(ends.size(), 8);
  ExpectExact(1);
}

TEST_P(SlicesTest, AnIndexMayBeDroppedWhileItIsSliced) {
  while (!Layout().next || !Layout().next->targets.back().slice) {
    ASSERT_TRUE(Advance());
    Churn(10);
  }
  db_->Change(catalog::DropIndexes{kNs, {"pad"}});
  Finish();
  ExpectExact(0);
}

}  // namespace
}  // namespace underway::job
