#include "base/persistent_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <vector>

namespace underway {
namespace {

using Map = PersistentMap<int, int>;
using Model = std::map<int, int>;

TEST(PersistentMapTest, VersionsKeepTheirContentsAndDifferByTheirChanges) {
  std::mt19937 random(1);
  std::vector<std::pair<Map, Model>> versions(1);
  for (int value = 0; value < 3000; ++value) {
    auto [map, model] = versions[versions.size() - 1 - random() % std::min(value + 1, 2)];
    const int key = static_cast<int>(random() % 200);
    if (random() % 3 == 0) {
      map.Erase(key);
      model.erase(key);
    } else {
      model[key] = map.Put(key, value);
    }
    versions.emplace_back(map, model);
  }
  for (const auto& [map, model] : versions) {
    ASSERT_TRUE(std::ranges::equal(map, model));
    ASSERT_EQ(map.size(), model.size());
    ASSERT_EQ(map.contains(100), model.contains(100));
    if (const auto next = model.lower_bound(100); next != model.end()) {
      ASSERT_EQ(*map.lower_bound(100), *next);
    }
    auto [other, patched] = versions[random() % versions.size()];
    Map::Diff(other, map, [&patched](int key, const int* before, const int* after) {
      EXPECT_EQ(before != nullptr ? *before : -1, patched.contains(key) ? patched[key] : -1);
      EXPECT_FALSE(before != nullptr && after != nullptr && *before == *after);
      patched.erase(key);
      if (after != nullptr) patched[key] = *after;
    });
    ASSERT_EQ(patched, model);
  }
}

}  // namespace
}  // namespace underway
