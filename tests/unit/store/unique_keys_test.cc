#include "store/indexes/unique_keys.h"

#include "store/branch.h"
#include "store/layers/layer.h"
#include "store/rocks.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

class UniqueKeysTest : public StoreTest {
 protected:
  UniqueKeysTest() {
    db_.emplace(Options{.directory = path(), .settle_pause = std::chrono::hours(1)}, 1);
    Create();
    index_ = db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})", true));
  }

  bool MayHold(const std::shared_ptr<const Snapshot>& snapshot, int firm) const {
    const IndexView& index = *snapshot->Find(kNs)->CompleteIndex(index_);
    return MayHoldKey(*snapshot, index, IntKey(firm)) &&
           LikelyHolder(*snapshot, index, IntKey(firm));
  }

  catalog::IndexId index_ = 0;
};

TEST_F(UniqueKeysTest, AKeyIsSeenAtOnceAndAfterFlushesAndRestarts) {
  for (int firm = 0; firm < 10; ++firm) {
    EXPECT_FALSE(MayHold(db_->Current(), firm));
    Fill(firm, 1);
    EXPECT_TRUE(MayHold(db_->Current(), firm));
    store().Barrier();
    if (firm % 4 == 3) Reopen();
    for (int taken = 0; taken <= firm; ++taken) EXPECT_TRUE(MayHold(db_->Current(), taken));
  }
}

TEST_F(UniqueKeysTest, AnOldSnapshotSeesAKeyThatWasGivenUp) {
  Fill(1, 1);
  const auto old = db_->Current();
  db_->Delete(kNs, "1");
  EXPECT_TRUE(MayHold(old, 1));
  store().Barrier();
  EXPECT_TRUE(MayHold(old, 1));
}

TEST_F(UniqueKeysTest, ABranchSeesItsOwnKey) {
  Branch branch(db_->Current());
  const bson::Document document = bson::FromJson(R"({"_id": 1, "firm": 7})");
  const std::string id_key = IntKey(1);
  const Branch::Change change{.id_key = id_key, .after = document.view()};
  branch.Write(id(), {&change, 1});
  EXPECT_TRUE(MayHold(branch.view(), 7));
  EXPECT_FALSE(MayHold(db_->Current(), 7));
}

TEST_F(UniqueKeysTest, AKeyIsSeenBeforeAndAfterItsLayerSettles) {
  const auto layer = std::make_shared<Layer>(*db_->Current(), id());
  const Prefix prefix = collection().CompleteIndex(index_)->prefix;
  const std::string value(1, static_cast<char>(IntKey(1).size()));
  layer->Set(prefix.family, PrefixBytes(prefix) + static_cast<char>(Section::kData),
             IntKey(7) + IntKey(1), value, {});
  store().Run([&](Step& step) { step.Adopt(layer); });
  EXPECT_TRUE(MayHold(db_->Current(), 7));
  ASSERT_TRUE(store().Settle());
  EXPECT_TRUE(MayHold(db_->Current(), 7));
}

}  // namespace
}  // namespace underway::store
