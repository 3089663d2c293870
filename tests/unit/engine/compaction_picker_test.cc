#include "engine/compaction_picker.h"

#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "unit/engine/model_levels.h"

namespace underway::engine {
namespace {

constexpr uint32_t kPerFlush = 20;
constexpr uint64_t kDocumentBytes = ModelLevels::kDocumentBytes;

class Family {
 public:
  explicit Family(uint32_t documents, uint64_t free_bytes = UINT64_MAX,
                  uint64_t overlay_bytes = UINT64_MAX)
      : model({.least_table_bytes = 64 * kDocumentBytes,
               .free_bytes = free_bytes,
               .overlay_bytes = overlay_bytes}),
        versions_(documents) {
    for (uint32_t key = 0; key < documents; ++key) Write(key);
  }

  void Write(uint32_t key, bool deletes = false) {
    unflushed_.push_back({key, ++writes_, deletes});
    versions_[key] = deletes ? 0 : writes_;
    if (unflushed_.size() == kPerFlush) model.Flush(std::exchange(unflushed_, {}));
    most_bytes = std::max(most_bytes, model.stored_bytes);
  }
  void Churn(int writes, int deletes_in_ten = 0) {
    for (int i = 0; i < writes; ++i) Write(random_() % versions_.size(), i % 10 < deletes_in_ten);
  }
  // A flush holds ten times as many of these. Returns the most that waited beneath level 0.
  uint64_t Overlay(int writes) {
    uint64_t most = 0;
    for (int i = 0; i < writes; ++i) {
      const auto key = static_cast<uint32_t>(random_() % versions_.size());
      unflushed_.push_back({.key = key, .version = versions_[key] = ++writes_, .overlay = true});
      if (unflushed_.size() < 10 * kPerFlush) continue;
      model.Flush(std::exchange(unflushed_, {}));
      uint64_t waiting = 0;
      for (const ListedTable& table : model.levels() | std::views::drop(1) | std::views::join)
        waiting += table.overlays;
      most = std::max(most, waiting);
    }
    return most;
  }
  void ExpectNewestVersions() const {
    for (uint32_t key = 0; key < versions_.size(); ++key) {
      ASSERT_EQ(model.Find(key), versions_[key]) << key;
    }
  }

  ModelLevels model;
  uint64_t most_bytes = 0;

 private:
  std::vector<uint32_t> versions_;
  std::vector<ModelLevels::Record> unflushed_;
  uint32_t writes_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST(CompactionPickerTest, NeverPutsAVersionBeneathAnOlderOne) {
  Family family(6000);
  for (int round = 0; round < 4; ++round) {
    family.Churn(3000, 2);
    family.ExpectNewestVersions();
  }
}

TEST(CompactionPickerTest, OpensALevelForIngestsWithTheOldestTableAlone) {
  Levels levels(7);
  levels[0] = {{"newer", "pm", "pn", 1}, {"older", "pa", "pb", 1}};
  levels[4] = {{"beside", "pc", "pz", 1}};
  levels[6] = {{"beneath", "pa", "pz", 1}};
  EXPECT_FALSE(PickWayForIngests(levels, {.filling = {"q"}}));
  const CompactionLimits limits{.filling = {"p"}};
  const CompactionPlan plan = PickWayForIngests(levels, limits).value();
  EXPECT_EQ(plan.tables, std::vector<std::string>{"older"});
  EXPECT_EQ(plan.level, 5);
  levels[2] = levels[6];
  EXPECT_FALSE(PickWayForIngests(levels, limits));
}

TEST(CompactionPickerTest, MakesPilesInLevel0OnlyAboveALargeFamily) {
  Family small(6000);
  Family large(60'000);
  small.Churn(6000, 2);
  large.Churn(6000, 2);
  EXPECT_EQ(small.model.piles, 0);
  EXPECT_GT(large.model.piles, 10);
  EXPECT_LT(large.model.levels()[0].size(), CompactionLimits::kLevel0Tables);
  large.ExpectNewestVersions();
}

TEST(CompactionPickerTest, FoldsOverlaysSoonerIfTheyWouldNotFitInMemory) {
  constexpr uint32_t kDocuments = 60'000, kWrites = 120'000;
  constexpr uint64_t kFitting = kDocuments / 3;
  Family whole(kDocuments), ample(kDocuments), none(kDocuments, UINT64_MAX, 0);
  Family tight(kDocuments, UINT64_MAX, kFitting * ModelLevels::kOverlayBytes);
  whole.Churn(kWrites / 4);
  EXPECT_LT(ample.Overlay(kWrites), kDocuments / 2);
  EXPECT_LT(tight.Overlay(kWrites), kFitting);
  EXPECT_LT(none.Overlay(kWrites), kDocuments / 4);
  EXPECT_LT(ample.model.rewritten_bytes, tight.model.rewritten_bytes);
  EXPECT_LT(tight.model.rewritten_bytes, none.model.rewritten_bytes);
  EXPECT_LT(none.model.rewritten_bytes, 4 * whole.model.rewritten_bytes / 2);
  ample.ExpectNewestVersions();
}

TEST(CompactionPickerTest, AFewTablesOfOverlaysMakeLevel0DueOnlyInASmallFamily) {
  Levels levels(7);
  const ListedTable flushed{
      .name = "new", .last_key = "z", .bytes = 50'000, .entries = 1000, .overlays = 1000};
  levels[0].assign(CompactionLimits::kLeastLevel0Tables, flushed);
  levels[6] = {{"oldest", "a", "z", 5'000'000, 5000}};
  EXPECT_TRUE(PickCompaction(levels, {}));
  levels[6] = {{"oldest", "a", "z", 50'000'000, 50'000}};
  EXPECT_FALSE(PickCompaction(levels, {}));
}

TEST(CompactionPickerTest, MakesNoPileBesideAnIngestedTable) {
  Levels levels(7);
  levels[0].assign(CompactionLimits::kLevel0Tables, {"new", "a", "z", 100});
  levels[6] = {{"oldest", "a", "z", uint64_t{1} << 40}};
  EXPECT_EQ(PickCompaction(levels, {}).value().level, 0);
  levels[0][0].may_be_ingested = true;
  EXPECT_NE(PickCompaction(levels, {}).value().level, 0);
}

TEST(CompactionPickerTest, MovesTablesOfAscendingKeysWithoutRewritingThem) {
  const Family family(6000);
  EXPECT_LE(family.model.rewritten_bytes,
            CompactionLimits::kLevel0Tables * kPerFlush * kDocumentBytes);
  EXPECT_LT(family.model.levels()[0].size(), CompactionLimits::kLevel0Tables);
}

TEST(CompactionPickerTest, SpendsSpaceOnFewerRewritesOnlyIfTheDiskHasRoom) {
  constexpr uint64_t kLiveBytes = 12'000 * kDocumentBytes;
  Family roomy(12'000);
  Family tight(12'000, kLiveBytes / 5);
  roomy.Churn(24'000);
  tight.Churn(24'000);
  EXPECT_LT(roomy.most_bytes, kLiveBytes * 13 / 10);
  EXPECT_LT(tight.most_bytes, kLiveBytes * 23 / 20);
  EXPECT_LT(roomy.model.rewritten_bytes, 2 * kLiveBytes * 6);
  EXPECT_LT(roomy.model.rewritten_bytes, tight.model.rewritten_bytes);
  EXPECT_LT(tight.model.largest_compaction_bytes, kLiveBytes / 10);
}

TEST(CompactionPickerTest, AHoldLeavesTheLastLevelAloneAndLevel0Low) {
  constexpr uint64_t kLiveBytes = 12'000 * kDocumentBytes;
  Family held(12'000);
  Family usual(12'000);
  held.model.Hold(true);
  const std::vector<ListedTable> last = held.model.levels().back();
  for (int round = 0; round < 60; ++round) {
    held.Churn(100);
    usual.Churn(100);
    ASSERT_LT(held.model.levels()[0].size(), CompactionLimits::kHeldLevel0Tables);
  }
  for (const ListedTable& table : last) {
    EXPECT_EQ(std::ranges::count(held.model.levels().back(), table.name, &ListedTable::name), 1);
  }
  EXPECT_LT(held.model.rewritten_bytes, usual.model.rewritten_bytes * 2 / 3);
  EXPECT_GT(CompactionDebt(held.model.levels(), {.held = true}), 0);
  held.ExpectNewestVersions();

  held.model.Hold(false);
  held.Churn(kPerFlush);
  EXPECT_LT(held.model.stored_bytes, kLiveBytes * 13 / 10);
  held.ExpectNewestVersions();
}

TEST(CompactionPickerTest, AnEndlessHoldIsBoundedByTheLastLevelAndByTheFreeDisk) {
  constexpr uint64_t kLiveBytes = 6000 * kDocumentBytes;
  for (const auto& [free_bytes, most_bytes] : {std::pair(100 * kLiveBytes, kLiveBytes * 22 / 10),
                                               std::pair(kLiveBytes, kLiveBytes * 14 / 10)}) {
    Family family(6000, free_bytes);
    family.model.Hold(true);
    family.Churn(60'000, 1);
    EXPECT_LT(family.most_bytes, most_bytes);
    family.ExpectNewestVersions();
  }
}

// As a side buffer is: it begins empty, and its keys come in any order.
TEST(CompactionPickerTest, AHeldFamilyThatGrowsRewritesEachByteOnlyAFewTimes) {
  for (const uint32_t flushes : {19, 200, 4000}) {
    ModelLevels model({.least_table_bytes = 64 * kDocumentBytes, .held = true});
    std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    for (uint32_t flush = 1; flush <= flushes; ++flush) {
      std::vector<ModelLevels::Record> records(kPerFlush);
      for (auto& record : records) record = {static_cast<uint32_t>(random()), flush};
      model.Flush(std::move(records));
    }
    const uint64_t most_rewrites = flushes < 20 ? 0 : flushes <= 200 ? 3 : 6;
    EXPECT_LE(model.rewritten_bytes, most_rewrites * model.stored_bytes) << flushes;
  }
}

TEST(CompactionPickerTest, FreesDeletedDocumentsThoughTheirTombstonesAreSmall) {
  Family family(6000);
  for (uint32_t key = 0; key < 4800; ++key) family.Write(key * 7 % 6000, /*deletes=*/true);
  EXPECT_LT(family.model.stored_bytes, 2000 * kDocumentBytes);
}

TEST(CompactionPickerTest, LeavesAloneWhatAnotherCompactionHas) {
  Levels levels(7);
  levels[0].assign(CompactionLimits::kLevel0Tables, {"new", "a", "z", 100});
  levels[1] = {{"older", "m", "n", 100}};
  EXPECT_TRUE(PickCompaction(levels, {}));
  levels[1][0].busy = true;
  EXPECT_FALSE(PickCompaction(levels, {}));
}

}  // namespace
}  // namespace underway::engine
