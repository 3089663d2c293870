// Rules that the recorded cases in tests/cases do not reach: plans, snapshots, memory and limits.
#include "aggregate/pipeline.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bson/builder.h"
#include "support/applied_store.h"
#include "support/literals.h"
#include "support/temp_dir.h"

namespace underway::aggregate {
namespace {

using test::Doc;
using test::Exactly;
using test::ThrownCode;
using Results = std::vector<std::string>;

class PipelineTest : public testing::Test {
 protected:
  static constexpr int kInvoices = 2000;

  PipelineTest() {
    store_.CommitIndex("d.invoices", test::Spec("firm_1", R"({"firm": 1})"));
    std::vector<bson::Document> invoices;
    invoices.reserve(kInvoices);
    for (int i = 0; i < kInvoices; ++i) {
      invoices.push_back(
          bson::Builder().Add("_id", i).Add("firm", i % 500).Add("total", i).Finish());
    }
    store_.Put("d.invoices", invoices);
  }

  std::unique_ptr<Pipeline> Start(const std::string& stages, const Options& options = {}) {
    return Open(store_.Current(), "d.invoices", Doc(stages), options);
  }

  Results Drain(Pipeline& pipeline) {
    Results results;
    while (const auto document = pipeline.Next(op_)) results.push_back(Exactly(*document));
    EXPECT_FALSE(pipeline.Next(op_));
    return results;
  }

  Results Run(const std::string& stages, const Options& options = {}) {
    return Drain(*Start(stages, options));
  }

  test::TempDir directory_;
  test::AppliedStore store_{directory_.path() / "store"};
  Operation op_;
};

TEST_F(PipelineTest, AnUnwindBesideALargeFieldGivesWhatItDoesBesideASmallOne) {
  const std::string list =
      "[1, 'long" + std::string(3000, 'y') + "', null, {'b': [2]}, 2.5, '', []]";
  const auto run = [&](const std::string& pad, const std::string& layout,
                       const std::string& index) {
    const std::string fields = fmt::format(fmt::runtime(layout), "'" + pad + "'", list);
    return Run("[{'$limit': 2}, {'$replaceWith': {'$literal': {" + fields +
               "}}}, {'$unwind': {'path': '$n.a'" + index +
               "}}, {'$addFields': {'pad': {'$eq': ['$pad', '" + pad + "']}}}]");
  };
  for (const std::string layout : {"'pad': {0}, 'i': 0, 'n': {{'x': 1, 'a': {1}, 'y': 2}}, 'z': 3",
                                   "'n': {{'a': {1}}}, 'pad': {0}"}) {
    for (const std::string index :
         {"", ", 'includeArrayIndex': 'i'", ", 'includeArrayIndex': 'k.i'",
          ", 'includeArrayIndex': 'n.i'"}) {
      const Results small = run("x", layout, index);
      ASSERT_EQ(small.size(), 14);
      EXPECT_EQ(run(std::string(5000, 'x'), layout, index), small);
    }
  }
}

TEST_F(PipelineTest, ThePlanTakesOverLeadingStages) {
  const bson::Document explained = Start(
                                       "[{'$sort': {'firm': -1}}, {'$match': {'firm': {'$lt': "
                                       "9}}}, {'$limit': 3}, {'$count': 'n'}]")
                                       ->Explain(op_, query::Verbosity::kExecutionStats);
  EXPECT_EQ(Exactly(explained["stages"].AsView()), Exactly(Doc("[{'$count': 'n'}]")));
  EXPECT_THAT(Exactly(explained["queryPlanner"].AsView()), testing::HasSubstr("firm_1"));
}

TEST_F(PipelineTest, AFirmsTotalFitsOnTheNetworkThread) {
  op_.SetInline(true);
  EXPECT_EQ(Run("[{'$match': {'firm': 7}}, {'$group': {'_id': null, 't': {'$sum': '$total'}}}]"),
            Results{Exactly(Doc("{'_id': null, 't': 3028}"))});
}

TEST_F(PipelineTest, BothFormsOfLookupUseAnIndex) {
  for (const std::string join :
       {"'localField': 'firm', 'foreignField': 'firm'",
        "'let': {'f': '$firm'}, 'pipeline': [{'$match': {'$expr': {'$eq': ['$firm', '$$f']}}}]"}) {
    op_.SetInline(true);  // A scan would exceed the budget.
    EXPECT_EQ(Run("[{'$match': {'_id': 7}}, {'$lookup': {'from': 'invoices', 'as': 'j', " + join +
                  "}}, {'$project': {'t': {'$sum': '$j.total'}}}]"),
              Results{Exactly(Doc("{'_id': 7, 't': 3028}"))});
  }
}

TEST_F(PipelineTest, AHashedLookupAgreesWithOneThatScans) {
  store_.Change(catalog::CreateCollection{"d.odd"});
  int id = 0;
  for (const char* value :
       {"1", "2", "3", "2.0", "null", "[]", "[1, 3, 1]", "[[2]]", "[2]", "{'k': 1}", "'1'"}) {
    store_.Put("d.odd",
               {Doc(fmt::format("{{'_id': {}, 'a': {{'k': {}}}}}", id++, value)),
                Doc(fmt::format("{{'_id': {}, 'a': [{{'k': {}}}, {{}}]}}", 100 + id, value))});
  }
  const bson::Document stages =
      Doc("[{'$lookup': {'from': 'odd', 'localField': 'a.k', 'foreignField': 'a.k', 'as': 'j'}}]");
  const auto join = [&](size_t memory_bytes) {
    return Drain(*Open(store_.Current(), "d.odd", stages, {.sort_options = {memory_bytes}}));
  };
  EXPECT_EQ(join(kQueryMemoryBytes), join(1));
}

TEST_F(PipelineTest, LookupTakesNoValueForAnOperator) {
  store_.Change(catalog::CreateCollection{"d.odd"});
  store_.Put("d.odd", {Doc("{'_id': 1, 'a': [{'$gt': 1}, 5]}"), Doc("{'_id': 2, 'b': {'$gt': 1}}"),
                       Doc("{'_id': 3, 'b': 7}")});
  const bson::Document stages =
      Doc("[{'$limit': 1}, {'$lookup': {'from': 'odd', 'localField': 'a', 'foreignField': 'b', "
          "'as': 'j'}}, {'$project': {'j': '$j._id'}}]");
  EXPECT_EQ(Drain(*Open(store_.Current(), "d.odd", stages)),
            Results{Exactly(Doc("{'_id': 1, 'j': [2]}"))});
}

TEST_F(PipelineTest, LookupReadsTheSnapshotThatThePipelineOpenedWith) {
  const auto pipeline = Start(
      "[{'$match': {'_id': 7}}, {'$lookup': {'from': 'invoices', 'localField': 'firm', "
      "'foreignField': 'firm', "
      "'as': 'j'}}, {'$project': {'n': {'$size': '$j'}}}]");
  store_.Put("d.invoices", R"({"_id": -1, "firm": 7})");
  EXPECT_EQ(Drain(*pipeline), Results{Exactly(Doc("{'_id': 7, 'n': 4}"))});
}

TEST_F(PipelineTest, AGroupPastItsMemorySpillsOrFails) {
  const std::string stages =
      "[{'$group': {'_id': '$firm', 't': {'$sum': '$total'}, 'all': {'$push': '$_id'}, "
      "'none': {'$first': '$absent'}}}, {'$sort': {'_id': 1}}]";
  const std::string spill = directory_.path();
  const Results in_memory = Run(stages);
  EXPECT_EQ(in_memory.size(), 500u);
  EXPECT_EQ(Run(stages, {.sort_options = {20'000, spill}}), in_memory);
  EXPECT_EQ(ThrownCode([&] { Run(stages, {.sort_options = {20'000}}); }), 292);
  EXPECT_EQ(ThrownCode([&] {
              Run("[{'$group': {'_id': 1, 'all': {'$push': '$$ROOT'}}}]",
                  {.sort_options = {20'000, spill}});
            }),
            146);
}

TEST_F(PipelineTest, GroupsThatOutgrowTheirTableGoOnFromDisk) {
  const std::string stages =
      "[{'$group': {'_id': {'$mod': ['$firm', 20]}, 'all': {'$push': '$$ROOT'}, "
      "'last': {'$last': '$_id'}}}, {'$sort': {'_id': 1}}]";
  const std::string spill = directory_.path();
  EXPECT_EQ(Run(stages, {.sort_options = {30'000, spill}}), Run(stages));
}

TEST_F(PipelineTest, AGroupThatSpillsMayShrinkItsValues) {
  const std::string stages =
      "[{'$group': {'_id': {'$mod': ['$firm', 20]}, "
      "'last': {'$last': {'$substrBytes': ['long text', 0, {'$mod': ['$_id', 9]}]}}, "
      "'all': {'$push': '$$ROOT'}}}, {'$sort': {'_id': 1}}]";
  const std::string spill = directory_.path();
  EXPECT_EQ(Run(stages, {.sort_options = {30'000, spill}}), Run(stages));
}

// No other accumulator grows, which could hide a count that wraps around. With the second start,
// each group's first value is empty. So the table later outgrows its memory, and its own groups get
// their shorter values from disk.
TEST_F(PipelineTest, AGroupThatSpillsMayOnlyShrink) {
  for (const char* start : {"'$_id'", "{'$cond': [{'$lt': ['$_id', 500]}, 2000, '$_id']}"}) {
    const std::string stages =
        "[{'$group': {'_id': '$firm', 'last': {'$last': {'$substrBytes': ['" +
        std::string(2000, 'x') + "', " + start + ", -1]}}}}]";
    EXPECT_EQ(ThrownCode([&] { Run(stages, {.sort_options = {30'000, ""}}); }), 292);
    const std::string spill = directory_.path();
    EXPECT_THAT(Run(stages, {.sort_options = {30'000, spill}}),
                testing::UnorderedElementsAreArray(Run(stages)));
  }
}

TEST_F(PipelineTest, EachFacetHasTheWholeMemoryOfAGroup) {
  std::string facets = "'ids': [{'$group': {'_id': 1, 'all': {'$push': '$_id'}}}, {'$count': 'n'}]";
  for (int i = 0; i < 12; ++i) facets += fmt::format(", 'f{}': [{{'$count': 'n'}}]", i);
  const std::string spill = directory_.path();
  EXPECT_EQ(Run("[{'$facet': {" + facets + "}}, {'$project': {'ids': 1}}]",
                {.sort_options = {100'000, spill}}),
            Results{Exactly(Doc("{'ids': [{'n': 1}]}"))});
}

TEST_F(PipelineTest, TheStagesOfAllFacetsCountTogether) {
  std::string facets = "'f': []";
  for (int i = 0; i < 1000; ++i) facets += fmt::format(", 'f{}': []", i);
  EXPECT_EQ(ThrownCode([&] { Start("[{'$facet': {" + facets + "}}]"); }), 7749501);
}

TEST_F(PipelineTest, AMatchGuardsTheNext) {
  EXPECT_EQ(Run("[{'$match': {'total': {'$gt': 0, '$lt': 4}}}, "
                "{'$match': {'$expr': {'$divide': [1, '$total']}}}, {'$count': 'n'}]"),
            Results{Exactly(Doc("{'n': 3}"))});
}

TEST_F(PipelineTest, AFieldThatIsNamedTwiceIsRemovedTwice) {
  store_.Put("d.invoices",
             {bson::Builder().Add("_id", -1).Add("firm", -1).Add("firm", 2).Finish()});
  EXPECT_EQ(Run("[{'$match': {'_id': -1}}, {'$unset': 'firm'}]"),
            Results{Exactly(Doc("{'_id': -1}"))});
}

TEST_F(PipelineTest, AConditionThatNoEarlierStageAffectsUsesAnIndex) {
  op_.SetInline(true);  // A scan would exceed the budget.
  EXPECT_EQ(Run("[{'$lookup': {'from': 'invoices', 'localField': '_id', 'foreignField': '_id', "
                "'as': 'total'}}, {'$unwind': '$total'}, "
                "{'$match': {'firm': 7, 'total.total': 507}}, {'$project': {'firm': 1}}]"),
            Results{Exactly(Doc("{'_id': 507, 'firm': 7}"))});
}

TEST_F(PipelineTest, AConditionOnTheIdOfAGroupUsesAnIndex) {
  op_.SetInline(true);
  EXPECT_EQ(Run("[{'$group': {'_id': '$firm', 't': {'$sum': '$total'}}}, {'$match': {'_id': 7}}]"),
            Results{Exactly(Doc("{'_id': 7, 't': 3028}"))});
}

TEST_F(PipelineTest, CountingEverythingReadsNothing) {
  op_.SetInline(true);
  EXPECT_EQ(Run("[{'$match': {}}, {'$skip': 5}, {'$group': {'_id': 1, 'n': {'$sum': 1}}}]"),
            Results{Exactly(Doc("{'_id': 1, 'n': 1995}"))});
  EXPECT_EQ(Run("[{'$skip': 2000}, {'$group': {'_id': 1, 'n': {'$sum': 1}}}]"), Results{});
}

TEST_F(PipelineTest, ASortBeforeALimitKeepsOnlyWhatIsNeeded) {
  EXPECT_EQ(Run("[{'$unset': 'firm'}, {'$sort': {'total': -1}}, {'$unset': 'total'}, {'$skip': 1}, "
                "{'$limit': 1}]",
                {.sort_options = {40'000}}),
            Results{Exactly(Doc("{'_id': 1998}"))});
}

TEST_F(PipelineTest, FacetsPastTheirMemorySpill) {
  const std::string spill = directory_.path();
  EXPECT_EQ(Run("[{'$facet': {'page': [{'$skip': 3}, {'$limit': 1}], 'last': [{'$skip': 1999}], "
                "'all': [{'$count': 'n'}]}}]",
                {.sort_options = {30'000, spill}}),
            Results{Exactly(Doc(
                "{'page': [{'_id': 3, 'firm': 3, 'total': 3}], "
                "'last': [{'_id': 1999, 'firm': 499, 'total': 1999}], 'all': [{'n': 2000}]}"))});
}

TEST_F(PipelineTest, EveryStageIsCheckedWhenItOpens) {
  EXPECT_THAT(
      [&] { Start("[{'$lookup': {'from': 'x', 'as': 'j', 'pipeline': [{'$out': 'y'}]}}]"); },
      testing::ThrowsMessage<Error>(testing::HasSubstr("$out")));
  std::string many = "[{'$skip': 0}";
  for (int i = 0; i < 1000; ++i) many += ", {'$skip': 0}";
  EXPECT_EQ(ThrownCode([&] { Start(many + "]"); }), 7749501);
  std::string deep = "[]";
  for (int i = 0; i < 21; ++i)
    deep = fmt::format("[{{'$unionWith': {{'coll': 'x', 'pipeline': {}}}}}]", deep);
  EXPECT_EQ(ThrownCode([&] { Start(deep); }), 232);
}

TEST_F(PipelineTest, OnlyResultsAreHeldToTheSizeOfADocument) {
  const std::string grow =
      "[{'$limit': 1}, {'$set': {'s': {'$reduce': {'input': {'$range': [0, 24]}, 'initialValue': "
      "'x', "
      "'in': {'$concat': ['$$value', '$$value']}}}}}";
  EXPECT_EQ(ThrownCode([&] { Run(grow + "]"); }), 10334);
  EXPECT_EQ(Run(grow + ", {'$unset': 's'}]").size(), 1u);
}

}  // namespace
}  // namespace underway::aggregate
