// The stages of reports in little memory.
#include <gtest/gtest.h>

#include "aggregate/pipeline.h"
#include "bson/builder.h"
#include "support/applied_store.h"
#include "support/literals.h"
#include "support/temp_dir.h"

namespace underway::aggregate {
namespace {

constexpr int kDocuments = 3000;
constexpr size_t kLittleBytes = 16'000;

class ReportsTest : public testing::Test {
 protected:
  ReportsTest() {
    store_.CommitIndex("d.c", test::Spec("part_1__id_1", R"({"part": 1, "_id": 1})"));
    std::vector<bson::Document> documents(kDocuments);
    for (int i = 0; i < kDocuments; ++i) {
      bson::Builder document;
      document.Add("_id", i).Add("part", i % 2).Add("total", 0.1 * i).Add("next", i + 1);
      if (i % 1499 == 0) document.Add("rare", i);
      documents[i] = document.Finish();
    }
    store_.Put("d.c", documents);
  }

  std::vector<bson::Document> Run(const std::string& stages, const query::SortOptions& options) {
    const auto pipeline =
        Open(store_.Current(), "d.c", test::Doc(stages), {.sort_options = options});
    Operation op;
    std::vector<bson::Document> results;
    while (const auto document = pipeline->Next(op)) {
      results.emplace_back(*document);
      pipeline->Park();
    }
    EXPECT_FALSE(pipeline->Next(op));
    return results;
  }

  query::SortOptions WithDisk() const { return {kLittleBytes, directory_.path().native()}; }

  // The index gives the order, so that only the window can need the disk.
  static std::string Window(const std::string& call) {
    return "[{'$setWindowFields': {'partitionBy': '$part', 'sortBy': {'_id': 1}, 'output': {'r': " +
           call + "}}}]";
  }

  test::TempDir directory_;
  test::AppliedStore store_{directory_.path() / "store"};
};

TEST_F(ReportsTest, WhatOutgrowsMemoryNeedsTheDiskAndGivesTheSameAnswer) {
  for (const std::string& stages : std::vector<std::string>{
           Window("{'$sum': '$total'}"),
           Window("{'$avg': '$total', 'window': {'documents': [0, 'unbounded']}}"),
           Window("{'$stdDevPop': '$total', 'window': {'range': [-1000, 0]}}"),
           Window("{'$shift': {'output': '$total', 'by': -1000}}"),
           Window("{'$linearFill': '$rare'}"),
           "[{'$bucketAuto': {'groupBy': '$total', 'buckets': 7}}]",
           "[{'$densify': {'field': 'total', 'range': {'step': 0.25, 'bounds': 'full'}}}]"}) {
    const std::vector<bson::Document> expected = Run(stages, {});
    ASSERT_FALSE(expected.empty());
    EXPECT_TRUE(Run(stages, WithDisk()) == expected) << stages;
    EXPECT_EQ(test::ThrownCode([&] { Run(stages, {kLittleBytes}); }), 292) << stages;
  }
}

TEST_F(ReportsTest, ShortWindowsAndRunningTotalsHoldLittle) {
  for (const char* call : {"{'$sum': '$total', 'window': {'documents': ['unbounded', 0]}}",
                           "{'$max': '$total', 'window': {'range': [-10, 10]}}", "{'$rank': {}}"}) {
    EXPECT_EQ(Run(Window(call), {kLittleBytes}).size(), kDocuments) << call;
  }
}

TEST_F(ReportsTest, OneResultThatOutgrowsMemoryIsRefused) {
  EXPECT_EQ(test::ThrownCode([&] { Run(Window("{'$push': '$total'}"), WithDisk()); }), 146);
  const std::string chain =
      "[{'$graphLookup': {'from': 'c', 'startWith': 0, 'connectFromField': 'next', "
      "'connectToField': '_id', 'as': 'r'}}]";
  EXPECT_EQ(test::ThrownCode([&] { Run(chain, WithDisk()); }), 40099);
}

}  // namespace
}  // namespace underway::aggregate
