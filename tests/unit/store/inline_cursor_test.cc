#include "base/operation.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

// A store for each direction: one that has met the run before jumps over it.
class InlineCursorTest : public StoreTest, public testing::WithParamInterface<Direction> {};

INSTANTIATE_TEST_SUITE_P(Directions, InlineCursorTest,
                         testing::Values(Direction::kForward, Direction::kBackward));

TEST_P(InlineCursorTest, ALongRunOfDeletedKeysIsLeftToAPool) {
  constexpr int kLast = 3000;
  Create();
  Fill(0, kLast + 1);
  for (int id = 1; id < kLast; ++id) db_->Delete(kNs, std::to_string(id));
  const CollectionView& c = collection();
  Operation operation;
  const Operation::Scope scope(operation);

  operation.SetInline(true);
  Cursor stays = c.ScanDocuments({}, GetParam());
  Cursor moves = c.ScanDocuments({}, GetParam());
  EXPECT_THROW(stays.Next(), TooLongForInline);

  operation.SetInline(false);
  moves.Next();
  ASSERT_TRUE(moves.Valid());
  EXPECT_EQ(moves.key(), IntKey(GetParam() == Direction::kForward ? kLast : 0));
}

}  // namespace
}  // namespace underway::store
