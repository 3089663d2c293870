#include "base/operation.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

TEST_F(StoreTest, ALongRunOfDeletedKeysIsLeftToAPool) {
  constexpr int kLast = 3000;
  Create();
  Fill(0, kLast + 1);
  for (int id = 1; id < kLast; ++id) db_->Delete(kNs, std::to_string(id));
  const CollectionView& c = collection();
  Operation operation;
  const Operation::Scope scope(operation);

  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    operation.SetInline(true);
    Cursor stays = c.ScanDocuments({}, direction);
    Cursor moves = c.ScanDocuments({}, direction);
    EXPECT_THROW(stays.Next(), TooLongForInline);

    operation.SetInline(false);
    moves.Next();
    ASSERT_TRUE(moves.Valid());
    EXPECT_EQ(moves.key(), IntKey(direction == Direction::kForward ? kLast : 0));
  }
}

}  // namespace
}  // namespace underway::store
