// Each shortcut gives the answer of the long way round.
#include <gmock/gmock.h>

#include <algorithm>

#include "aggregate/pipeline.h"
#include "base/metrics.h"
#include "bson/json.h"
#include "bson/key.h"
#include "query/bounds.h"
#include "support/literals.h"
#include "unit/query/fixture.h"
#include "unit/query/workload.h"

namespace underway::query {
namespace {

using bson::Document;
using test::Doc;
using Documents = std::vector<Document>;

class Listed : public Stream {
 public:
  explicit Listed(Documents documents) : documents_(std::move(documents)) {}
  std::optional<bson::View> Next(Operation&) override {
    return next_ < documents_.size() ? std::optional(documents_[next_++].view()) : std::nullopt;
  }

 private:
  Documents documents_;
  size_t next_ = 0;
};

Documents Everything(const TestCollection& collection) {
  return ReadAll(*Open(collection.Current(), kNs, {}));
}

// A stage that runs alone can lean on no other, and on no plan.
Documents OneStageAtATime(Documents documents, bson::View stages) {
  for (const bson::Element& stage : stages) {
    const Document alone = bson::Builder().Push(stage.value).Finish();
    documents = ReadAll(*aggregate::Over(std::make_unique<Listed>(std::move(documents)), alone));
  }
  return documents;
}

// For an order that is left open.
std::multiset<std::string> BytesOf(const Documents& documents) {
  std::multiset<std::string> bytes;
  for (const Document& document : documents) bytes.emplace(document.bytes());
  return bytes;
}

TEST(ShortcutTest, AWideOrFindsTheFirstClauseThatMatches) {
  int matches = 0;
  for (int seed = 0; seed < 300; ++seed) {
    Workload workload(seed);
    workload.Index("i");
    bson::Builder spec;
    spec.OpenArray("$or");
    for (int clauses = 0; clauses < 12;) {
      const Document clause = workload.random().OneIn(3) ? workload.Range() : workload.Filter(1);
      if (!clause.empty()) ++clauses, spec.Push(clause.view());
    }
    const Document bytes = spec.Close().Finish();
    const filter::Filter filter = filter::Filter::Parse(bytes);
    ASSERT_NE(filter.root().compiled, nullptr);
    filter::Node in_turn = filter.root();
    in_turn.compiled = nullptr;
    for (int i = 0; i < 100; ++i) {
      const Document document = workload.NewDocument(workload.Id());
      const std::optional<size_t> expected = FirstMatch(in_turn, document);
      ASSERT_EQ(FirstMatch(filter.root(), document), expected)
          << bson::ToJson(bytes.view()) << bson::ToJson(document.view());
      matches += int{expected.has_value()};
    }
  }
  EXPECT_GT(matches, 1000);
}

TEST(ShortcutTest, ManyConditionsOnALargeDocumentObeyTheRequestsLimits) {
  bson::Builder numbers;
  for (int i = 0; i < 2000; ++i) numbers.Push(i);
  const Document array = numbers.Finish();
  const Document spec =
      bson::Builder().Open("a").Add("$all", array.view().AsArray()).Close().Finish();
  const Document document = bson::Builder().Add("a", array.view().AsArray()).Finish();
  Operation op;
  op.Kill();
  const Operation::Scope scope(op);
  EXPECT_EQ(test::ThrownCode([&] { filter::Filter::Parse(spec).Matches(document); }), 11601);
}

TEST(ShortcutTest, DistinctOverArraysSkipsFromValueToValue) {
  TestCollection collection;
  collection.AddIndex(R"({"key": {"a": -1}})");
  Documents documents;
  for (const char* a : {"[]", "[]", "[{'$undefined': true}]", "[[], 5]", "[null, 1]", "7"}) {
    documents.push_back(Doc(fmt::format("{{'_id': {}, 'a': {}}}", documents.size(), a)));
  }
  while (documents.size() < 2000) {
    documents.push_back(Doc(fmt::format("{{'_id': {}, 'a': [1, 2]}}", documents.size())));
  }
  collection.Put(documents);
  Operation op;
  op.SetInline(true);  // A scan would exceed the budget.
  EXPECT_EQ(test::Exactly(Distinct(collection.Current(), kNs, "a", {}, op)),
            test::Exactly(Doc("[{'$undefined': true}, null, 1, 2, 5, 7, []]")));
}

TEST(ShortcutTest, DistinctLeavesOutKeysThatNoValueHas) {
  TestCollection collection;
  collection.AddIndex(R"({"key": {"a": -1}})");
  Documents documents = {Doc("{'_id': 0, 'a': [2, 1]}")};
  while (documents.size() < 2000) {
    documents.push_back(Doc(fmt::format("{{'_id': {}, 'a': []}}", documents.size())));
    documents.push_back(Doc(fmt::format("{{'_id': {}}}", documents.size())));
  }
  collection.Put(documents);
  Operation op;
  op.SetInline(true);  // Reading them would exceed the budget.
  EXPECT_EQ(test::Exactly(Distinct(collection.Current(), kNs, "a", {}, op)),
            test::Exactly(Doc("[1, 2]")));
}

TEST(ShortcutTest, DistinctScansWhenManyDocumentsHaveNoValue) {
  TestCollection collection;
  collection.AddIndex(R"({"key": {"a": 1}})");
  Documents documents;
  while (documents.size() < 20'000) {
    documents.push_back(Doc(fmt::format("{{'_id': {}, 'a': []}}", documents.size())));
  }
  for (const char* a : {"[{'$undefined': true}]", "[2, 1]", "[1.0]"}) {
    documents.push_back(Doc(fmt::format("{{'_id': {}, 'a': {}}}", documents.size(), a)));
  }
  collection.Put(documents);
  Operation op;
  EXPECT_EQ(test::Exactly(Distinct(collection.Current(), kNs, "a", {}, op)),
            test::Exactly(Doc("[{'$undefined': true}, 1, 2]")));
}

Document RandomPipeline(Workload& workload) {
  test::RandomBson& random = workload.random();
  bson::Builder stages;
  for (int n = random.Below(5); n > 0; --n) {
    if (random.OneIn(3)) stages.PushOpen().Add("$match", workload.Filter().view()).Close();
    const Document stage = Doc(random.Pick<const char*>(
        {"{'$unwind': '$a'}", "{'$unwind': {'path': '$a.x', 'includeArrayIndex': 'c'}}",
         "{'$unwind': {'path': '$b', 'preserveNullAndEmptyArrays': true}}", "{'$set': {'b': '$c'}}",
         "{'$set': {'a.x': 1}}", "{'$unset': 'a.y'}", "{'$project': {'a': 1, 'c': '$b'}}",
         "{'$project': {'_id': 0, 'a.x': 1, 'b': 1}}", "{'$project': {'c': 0}}",
         "{'$replaceWith': {'a': '$b', 'b': '$a'}}", "{'$set': {'c': '$a.x'}}",
         "{'$replaceWith': {'a': {'x': '$c'}, 'c': '$b.x'}}"}));
    stages.Push(stage.view());
  }
  stages.PushOpen().Add("$match", workload.Filter().view()).Close();
  const Document last = Doc(random.Pick<const char*>(
      {"{'$skip': 0}", "{'$project': {'a': 1}}", "{'$count': 'n'}", "{'$group': {'_id': '$a'}}",
       "{'$group': {'_id': '$b.x'}}", "{'$group': {'_id': '$c', 'n': {'$sum': 1}}}"}));
  stages.Push(last.view());
  const Document after = workload.Filter(0);
  const bson::Value condition = after.view().front().value;
  if (after.view().front().name == "a") {
    stages.PushOpen().Open("$match").Add("_id", condition).Close().Close();
  }
  return stages.Finish();
}

TEST(ShortcutTest, APipelineGivesWhatItsStagesGiveOneAtATime) {
  for (int seed = 0; seed < 20; ++seed) {
    Workload workload(seed);
    TestCollection collection(seed % 2 == 0 ? catalog::Format() : catalog::Format{2, "a"});
    workload.Index("i");
    for (const char* field : {"a", "b", "c", "b.x"}) {
      collection.AddIndex(fmt::format(R"({{"key": {{"{}": 1, "_id": -1}}}})", field));
    }
    for (int i = 0; i < 80; ++i) collection.Put({workload.NewDocument(workload.Id())});
    const Documents all = Everything(collection);
    for (int i = 0; i < 200; ++i) {
      const Document stages = RandomPipeline(workload);
      ASSERT_EQ(BytesOf(ReadAll(*aggregate::Open(collection.Current(), kNs, stages))),
                BytesOf(OneStageAtATime(all, stages)))
          << "seed " << seed << ": " << bson::ToJson(stages.view());
    }
  }
}

// Every field of its results is decided by the documents alone.
Document RandomReport(Workload& workload) {
  test::RandomBson& random = workload.random();
  const auto path = [&] { return random.Pick<const char*>({"a", "b", "c", "a.x", "b.x"}); };
  bson::Builder stages;
  const auto add = [&]<class... Paths>(std::string_view stage, const Paths&... paths) {
    stages.Push(Doc(fmt::format(fmt::runtime(stage), paths...)).view());
  };
  for (int n = random.Below(3); n > 0; --n) {
    const Document filter = random.OneIn(5) ? workload.FallibleFilter() : workload.Filter(1);
    stages.PushOpen().Add("$match", filter.view()).Close();
  }
  const char* key = path();
  const char* value = path();
  const int sign = random.Pick({1, -1});
  const int form = random.Below(8);
  if (form < 2 || form > 5) add("{{'$sort': {{'{}': {}, '_id': {}}}}}", key, sign, -sign);
  if (form == 2) add("{{'$unwind': '${}'}}", path());
  if (form == 6) {
    add("{{'$skip': {}}}", random.Below(3));
    add("{{'$limit': {}}}", 1 + random.Below(4));
  } else if (form == 7) {
    add("{{'$group': {{'_id': '${}', 'first': {{'$first': {{'$divide': [1, '$_id']}}}}}}}}", key);
  } else if (form == 0) {
    add("{{'$group': {{'_id': '${}', 'first': {{'$first': '${}'}}}}}}", key, value);
  } else if (form == 1) {
    add("{{'$group': {{'_id': '${0}', 'all': {{'$push': '$_id'}}, 'last': {{'$last': '${1}'}}}}}}",
        path(), value);
  } else if (form == 3) {
    add("{{'$group': {{'_id': '${}'}}}}", key);
  } else {
    add("{{'$group': {{'_id': '${0}', 'min': {{'$min': '${1}'}}, 'max': {{'$max': '${1}'}}, "
        "'sum': {{'$sum': '${1}'}}, 'mean': {{'$avg': '${1}'}}, 'set': {{'$addToSet': '$c'}}}}}}",
        key, value);
  }
  return stages.Finish();
}

// Nothing if it fails on a document.
std::optional<std::multiset<std::string>> Outcome(const TestCollection& collection,
                                                  bson::View stages,
                                                  const aggregate::Options& options = {}) {
  try {
    return BytesOf(ReadAll(*aggregate::Open(collection.Current(), kNs, stages, options)));
  } catch (const Error& error) {
    if (error.code() == Code::kExceededMemoryLimit ||
        error.code() == Code::kQueryExceededMemoryLimitNoDiskUseAllowed)
      throw;
    return std::nullopt;
  }
}

TEST(ShortcutTest, NoIndexFormatOrSpillChangesAReportOrItsFailure) {
  constexpr size_t kLittleMemory = 12'000;
  const test::TempDir spills;
  const char* wanted = std::getenv("UNDERWAY_QUERY_SEEDS");
  int failed = 0, spilled = 0;
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 12); ++seed) {
    Workload workload(seed);
    workload.Index("i");
    TestCollection plain;
    TestCollection indexed(
        seed % 2 == 0 ? catalog::Format()
                      : catalog::Format{2, workload.random().Pick<const char*>({"a", "c", "b.x"})});
    for (const char* field : {"a", "b", "c", "a.x", "b.x"}) {
      indexed.AddIndex(fmt::format(R"({{"name": "{0}", "key": {{"{0}": 1, "_id": -1}}}})", field));
    }
    Documents documents(200);
    for (int id = 0; id < 200; ++id)
      documents[id] = workload.NewDocument(bson::OwnedValue::Int32(id));
    plain.Put(documents);
    indexed.Put(documents);
    for (int i = 0; i < 150; ++i) {
      const Document stages = RandomReport(workload);
      const bson::OwnedValue hint = test::JsonValue(
          workload.random().Pick({R"("a")", R"("b")", R"("c")", R"("a.x")", R"({"$natural": 1})"}));
      SCOPED_TRACE(fmt::format("seed {}, hint {}: {}", seed, bson::ToJson(hint.value()),
                               test::Exactly(stages)));
      const auto expected = Outcome(plain, stages);
      const SortOptions little{kLittleMemory, spills.path().native()};
      ASSERT_TRUE(Outcome(indexed, stages) == expected);
      ASSERT_TRUE(Outcome(indexed, stages, {.hint = hint}) == expected);
      ASSERT_TRUE(Outcome(indexed, stages, {.hint = hint, .sort_options = little}) == expected);
      ASSERT_TRUE(Outcome(plain, stages, {.sort_options = little}) == expected);
      failed += int{!expected};
      spilled += int{test::ThrownCode([&] {
                       Outcome(plain, stages, {.sort_options = {kLittleMemory}});
                     }) == 292};
    }
  }
  EXPECT_GT(failed, 50);
  EXPECT_GT(spilled, 200);
}

// The invariant of bounds.h, for a candidate that has room for only a few more intervals.
TEST(ShortcutTest, BoundsThatRunOutOfRoomStillHoldEveryMatch) {
  int widened = 0;
  for (int seed = 0; seed < 3000; ++seed) {
    Workload workload(seed);
    const Document pattern =
        bson::Builder().Add(workload.Index("i").key.view().front().name, 1).Finish();
    const index::KeyGenerator generator(catalog::IndexSpec{.name = "i", .key = pattern});
    const Document spec =
        seed % 2 == 0 ? workload.Filter() : workload.FilterAndSortForAnIndex().first;
    const filter::Filter filter = filter::Filter::Parse(spec);
    Room ample, scarce;
    ASSERT_TRUE(scarce.Take(kMaxIntervals - 1 - seed % 5, 0));
    const bool multikey = workload.random().OneIn(2);
    const auto all = BoundsOf(filter.root(), generator.fields()[0], multikey, ample);
    const auto bounds = BoundsOf(filter.root(), generator.fields()[0], multikey, scarce);
    if (!bounds) continue;
    widened += int{all && !IsSubset(bounds->intervals, all->intervals)};
    for (int i = 0; i < 100; ++i) {
      const Document document = workload.NewDocument(workload.Id());
      index::Keys keys;
      generator.Generate(document, keys);
      if (keys.empty() || (keys.multikey() != 0 && !multikey)) continue;
      bool within = false;
      for (size_t k = 0; k < keys.size(); ++k)
        within = within || Contains(bounds->intervals, keys[k]);
      const bool matches = filter.Matches(document);
      ASSERT_TRUE(within == matches || (within && !bounds->exact))
          << test::Exactly(spec) << test::Exactly(document);
    }
  }
  EXPECT_GT(widened, 20);
}

int64_t RowsFromColumns() {
  const std::string text = metrics::RenderAll();
  const std::string name = "\nunderway_scan_column_rows_total ";
  return std::stoll(text.substr(text.find(name) + name.size()));
}

// Most documents share a few shapes, as columns need, and some have a shape of their own.
void FillForColumns(TestCollection& collection, Workload& workload, int first, int step) {
  Documents shapes(40);
  for (Document& shape : shapes) shape = workload.NewDocument(bson::OwnedValue::Int32(0));
  Documents documents;
  for (int id = first; id < 7000; id += step) {
    const Document like = workload.random().OneIn(20)
                              ? workload.NewDocument(bson::OwnedValue::Int32(0))
                              : shapes[workload.random().Below(shapes.size())];
    bson::Builder document;
    document.Add("_id", id);
    for (const bson::Element& field : like) {
      if (field.name != "_id") document.Add(field);
    }
    std::string noise(600, '\0');
    for (char& byte : noise) byte = static_cast<char>(workload.random().Below(256));
    documents.push_back(document.Add("pad", bson::Binary{noise}).Finish());
  }
  collection.Put(documents);
}

TEST(ShortcutTest, ColumnsGiveWhatDocumentsGive) {
  const char* wanted = std::getenv("UNDERWAY_QUERY_SEEDS");
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 3); ++seed) {
    Workload workload(seed);
    TestCollection collection(seed % 2 == 0 ? catalog::Format() : catalog::Format{2, "c"});
    workload.Index("i");
    FillForColumns(collection, workload, 0, 1);
    collection.db().store().Barrier();
    FillForColumns(collection, workload, 1, 3);
    for (int id = 0; id < 7000; id += 97) collection.Delete(bson::OwnedValue::Int32(id));
    collection.db().store().Barrier();
    FillForColumns(collection, workload, 2, 50);
    const Documents all = Everything(collection);
    const int64_t rows_before = RowsFromColumns();
    for (int i = 0; i < 40; ++i) {
      bson::Builder stages;
      if (i % 2 == 0) stages.AddAll(RandomPipeline(workload));
      if (i % 4 == 1) stages.PushOpen().Add("$match", workload.Filter().view()).Close();
      if (i % 8 == 3)
        stages.Push(Doc("{'$unwind': {'path': '$a', 'includeArrayIndex': 'c'}}").view());
      stages.Push(Doc(workload.random().Pick<const char*>(
                          {"{'$unset': 'pad'}", "{'$project': {'a.x': 1, 'b': 1}}",
                           "{'$project': {'a.x.y': 1, 'a.y': 1, 'b.0': 1}}",
                           "{'$project': {'v': '$a.y', 'w': {'$type': '$b.x'}}}",
                           "{'$project': {'c': 1}}", "{'$sortByCount': '$a.x'}"}))
                      .view());
      const Document pipeline = stages.Finish();
      ASSERT_TRUE(BytesOf(ReadAll(*aggregate::Open(collection.Current(), kNs, pipeline), 500)) ==
                  BytesOf(OneStageAtATime(all, pipeline)))
          << "seed " << seed << ": " << bson::ToJson(pipeline.view());
    }
    EXPECT_GT(RowsFromColumns() - rows_before, 20'000) << "seed " << seed;
  }
}

TEST(ShortcutTest, AnUnindexedLookupGivesWhatItsQueriesGiveInAnyMemory) {
  const test::TempDir spills;
  for (int seed = 0; seed < 8; ++seed) {
    Workload workload(seed);
    TestCollection collection;
    Documents documents(400);
    for (int id = 0; id < 400; ++id)
      documents[id] = workload.NewDocument(bson::OwnedValue::Int32(id));
    collection.Put(documents);
    const std::string lookup =
        fmt::format(fmt::runtime(seed % 2 == 0 ? "'localField': 'c', 'foreignField': '{}'"
                                               : "'let': {{'c': '$c'}}, 'pipeline': [{{'$match': "
                                                 "{{'$expr': {{'$eq': ['${}', '$$c']}}}}}}]"),
                    workload.random().Pick<const char*>({"a", "b.x", "a.0"}));
    const auto join = [&](const std::string& filter) {
      const Document stages = Doc(fmt::format(
          "[{{'$match': {}}}, {{'$lookup': {{'from': 'c', 'as': 'j', {}}}}}]", filter, lookup));
      return ReadAll(*aggregate::Open(
          collection.Current(), kNs, stages,
          {.sort_options = {seed < 4 ? 4096 : kQueryMemoryBytes, spills.path().native()}}));
    };
    for (const Document& joined :
         join("{'_id': {'$lt': 80}, 'c': {'$not': {'$type': 'undefined'}}}")) {
      ASSERT_TRUE(joined == join(fmt::format("{{'_id': {}}}", joined["_id"].AsInt32())).at(0))
          << lookup;
    }
  }
}

// Large enough to be scanned in pieces.
class LongScanTest : public testing::Test {
 protected:
  static constexpr int kCount = 30'000;

  LongScanTest() {
    collection_.AddIndex(R"({"key": {"firm": 1, "day": -1}})");
    Documents documents;
    for (int i = 0; i < kCount; ++i) {
      bson::Builder document;
      document.Add("_id", i).Add("firm", i % 7).Add("day", i * 7919 % kCount);
      documents.push_back(document.Add("text", fmt::format("{:x>600}", i)).Finish());
    }
    collection_.Put(documents);
    collection_.db().store().Barrier();
  }

  std::unique_ptr<aggregate::Pipeline> Start(const std::string& stages) {
    return aggregate::Open(collection_.Current(), kNs, Doc(stages));
  }

  TestCollection collection_;
  Operation op_;
};

TEST_F(LongScanTest, KeepsItsOrderAcrossPiecesAndWaits) {
  ASSERT_GT(collection_.Current()->Find(kNs)->SplitPoints({}, 8).size(), 3u);
  const Documents all = Everything(collection_);
  const char* latest =
      "[{'$sort': {'firm': -1, 'day': 1}}, {'$group': {'_id': '$firm', 'x': {'$first': '$_id'}}}]";
  const char* tied =
      "[{'$match': {'text': {'$regex': '77$'}}}, {'$sort': {'absent': -1}}, {'$skip': 30}, "
      "{'$limit': 90}]";
  for (const char* stages :
       {"[{'$match': {'day': {'$gte': 0}}}]", "[{'$match': {'text': {'$regex': '[27]5$'}}}]",
        "[{'$project': {'day': 1}}]", "[{'$sort': {'day': -1}}, {'$skip': 5000}, {'$limit': 9}]",
        "[{'$match': {'firm': {'$gt': 4}}}, {'$sort': {'day': 1}}, {'$limit': 9}]",
        "[{'$sort': {'text': -1}}, {'$limit': 950}]", tied, latest}) {
    const auto pipeline = Start(stages);
    Documents results;
    while (const auto document = pipeline->Next(op_)) {
      results.emplace_back(*document);
      if (results.size() % 512 == 0) pipeline->Park();
    }
    EXPECT_TRUE(results == OneStageAtATime(all, Doc(stages))) << stages;
  }
}

TEST_F(LongScanTest, TotalsInPartsEqualThoseMadeInTurn) {
  const test::TempDir spills;
  const Documents all = Everything(collection_);
  // In the last, the groups are few at first, and then outgrow the memory while parts are pending.
  for (const char* id : {"null", "'$firm'", "{'$max': [9000, '$_id']}"}) {
    const Document stages =
        Doc(fmt::format("[{{'$group': {{'_id': {}, 'n': {{'$count': {{}}}}, 'sum': {{'$sum': "
                        "{{'$divide': ['$day', 7]}}}}, "
                        "'mean': {{'$avg': {{'$toDecimal': '$day'}}}}, 'least': {{'$min': "
                        "'$day'}}, 'none': {{'$max': '$absent'}}}}}}]",
                        id));
    const auto pipeline = aggregate::Open(collection_.Current(), kNs, stages,
                                          {.sort_options = {4 << 20, spills.path().native()}});
    EXPECT_TRUE(BytesOf(ReadAll(*pipeline)) == BytesOf(OneStageAtATime(all, stages))) << id;
  }
  EXPECT_THROW(
      ReadAll(*Start("[{'$group': {'_id': {'$divide': [0, {'$subtract': ['$_id', 20000]}]}}}]")),
      Error);
}

TEST_F(LongScanTest, AnErrorComesAfterEveryEarlierDocument) {
  const auto pipeline = Start(
      "[{'$match': {'$expr': {'$divide': [1, {'$subtract': ['$_id', 20000]}]}}}, "
      "{'$project': {'_id': 1}}]");
  for (int i = 0; i < 20'000; ++i) ASSERT_EQ(pipeline->Next(op_).value()["_id"].AsInt32(), i);
  EXPECT_THROW(pipeline->Next(op_), Error);
}

TEST_F(LongScanTest, ReadsOneEntryForEachGroupThatTakesOnlyItsFirst) {
  const Document explained = Start(
                                 "[{'$sort': {'firm': 1, 'day': -1}}, "
                                 "{'$group': {'_id': '$firm', 'x': {'$first': '$text'}}}]")
                                 ->Explain(op_, Verbosity::kExecutionStats);
  EXPECT_EQ(explained["executionStats"].AsView()["totalDocsExamined"].AsInt64(), 7);
}

TEST_F(LongScanTest, ALookupBeforeAnUnwindHasNoLimit) {
  const std::string lookup =
      "[{'$limit': 2}, {'$lookup': {'from': 'c', 'as': 'j', 'pipeline': "
      "[{'$set': {'more': ['$text', '$text', '$text']}}]}}, ";
  EXPECT_EQ(test::ThrownCode([&] { ReadAll(*Start(lookup + "{'$count': 'n'}]")); }), 4568);
  const auto pipeline = Start(lookup + "{'$unwind': {'path': '$j', 'includeArrayIndex': 'i'}}]");
  for (int i = 0; i < 2 * kCount; ++i) {
    const bson::View row = pipeline->Next(op_).value();
    ASSERT_EQ(row["_id"].AsInt32(), i / kCount);
    ASSERT_EQ(row["i"].AsInt64(), i % kCount);
    ASSERT_EQ(row["j"].AsView()["_id"].AsInt32(), i % kCount);
    if (i % 1000 == 0) pipeline->Park();
  }
  EXPECT_FALSE(pipeline->Next(op_));
}

}  // namespace
}  // namespace underway::query
