#include "store/layers/layer.h"

#include "unit/store/fixture.h"

namespace underway::store {
namespace {

class LayerTest : public StoreTest {};

// Each open transaction has one, and most write little.
TEST_F(LayerTest, ItsMemoryGrowsWithItsItems) {
  constexpr int kItems = 3000;
  Layer layer(*db_->Current(), 0);
  const std::string value(100, 'v');
  for (int i = 0; i < kItems; ++i) {
    layer.Set(Family{}, {}, IntKey(i), value, {});
    ASSERT_LT(layer.bytes(), static_cast<uint64_t>(2000 + 500 * i));
  }
  for (int i = 0; i < kItems; ++i) ASSERT_EQ(layer.Find(Family{}, IntKey(i), 0)->value, value);
}

}  // namespace
}  // namespace underway::store
