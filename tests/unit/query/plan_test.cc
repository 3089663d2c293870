// Which plan a query gets, and how much it reads.
#include <gmock/gmock.h>

#include <thread>

#include "bson/builder.h"
#include "bson/json.h"
#include "query/bounds.h"
#include "query/regex_prefix.h"
#include "unit/query/fixture.h"

namespace underway::query {
namespace {

using bson::FromJson;
using testing::HasSubstr;

constexpr int kInvoices = 2000;  // 20 for each of 100 firms

// Reads like {"filter": {...}, "sort": {...}, "limit": 5, "hint": "x", "fields": ["a"]}.
class Request {
 public:
  explicit Request(std::string_view json) : spec_(FromJson(json)) {
    if (!spec_["filter"].missing()) filter_ = filter::Filter::Parse(spec_["filter"].AsView());
    query_ = {.filter = &filter_, .hint = spec_["hint"]};
    if (!spec_["sort"].missing()) query_.sort = spec_["sort"].AsView();
    if (!spec_["limit"].missing()) query_.limit = spec_["limit"].AsInt32();
    if (spec_["fields"].missing()) return;
    for (const auto& name : spec_["fields"].AsView()) fields_.AddPath(name.value.AsString());
    query_.fields = &fields_;
  }

  const Query& query() const { return query_; }

 private:
  bson::Document spec_;
  filter::Filter filter_;
  expr::FieldSet fields_;
  Query query_;
};

class PlanTest : public testing::Test {
 protected:
  void Load(const catalog::Format& format = {}) {
    collection_.emplace(format);
    std::vector<bson::Document> invoices;
    invoices.reserve(kInvoices);
    for (int i = 0; i < kInvoices; ++i) {
      invoices.push_back(FromJson(fmt::format(
          R"({{"_id": {0}, "firm": {1}, "day": {2}, "open": {3}, "number": "INV-{0}",
               "tags": [{4}, {1}]}})",
          i, i % 100, i * 7 % kInvoices, i % 2 == 0, 1000 + i)));
    }
    collection_->Put(invoices);
  }

  void AddIndex(std::string_view name, std::string_view key, std::string_view options = "") {
    collection_->AddIndex(fmt::format(R"({{"name": "{}", "key": {}{}}})", name, key, options));
  }

  static std::string Outcome(Plan& plan) {
    ReadAll(plan);
    const Stats& stats = plan.stats();
    return fmt::format("{}: {} results, {} keys, {} documents", plan.Summary(), stats.returned,
                       stats.keys_examined, stats.documents_examined);
  }

  std::string Run(std::string_view json) { return RunAt(collection_->Current(), json); }

  static std::string RunAt(std::shared_ptr<const store::Snapshot> snapshot, std::string_view json) {
    const Request request(json);
    return Outcome(*Open(std::move(snapshot), kNs, request.query()));
  }

  std::optional<TestCollection> collection_;
  Operation op_;
};

TEST_F(PlanTest, ReadsIdsByPointAndByRange) {
  for (const catalog::Format& format : {catalog::Format(), catalog::Format{2, "firm"}}) {
    Load(format);
    EXPECT_EQ(Run(R"({"filter": {"_id": 7.0}})"), "IDHACK: 1 results, 1 keys, 1 documents");
    EXPECT_EQ(Run(R"({"filter": {"_id": {"$in": [1, 5, -1]}}})"),
              "IXSCAN _id_: 2 results, 2 keys, 2 documents");
    EXPECT_THAT(Run(R"({"filter": {"_id": {"$lt": 500}}, "sort": {"_id": -1}, "limit": 3})"),
                testing::MatchesRegex("IXSCAN _id_: 3 results, . keys, 3 documents"));
  }
}

TEST_F(PlanTest, ReadsNoMoreThanItReturnsWhenAnIndexGivesTheOrder) {
  Load();
  AddIndex("firm", R"({"firm": 1})");
  AddIndex("day", R"({"day": 1})");
  AddIndex("firm_day", R"({"firm": 1, "day": -1})");
  EXPECT_EQ(Run(R"({"filter": {"firm": 3}, "sort": {"day": 1}, "limit": 5})"),
            "IXSCAN firm_day: 5 results, 5 keys, 5 documents");
  EXPECT_EQ(Run(R"({"filter": {"firm": {"$in": [3, 4, 5]}}, "sort": {"day": -1}, "limit": 5})"),
            "IXSCAN firm_day: 5 results, 7 keys, 5 documents");
  EXPECT_EQ(Run(R"({"filter": {"firm": 3}, "sort": {"_id": -1}, "limit": 5})"),
            "IXSCAN firm: 5 results, 5 keys, 5 documents");
}

TEST_F(PlanTest, ParkedScansThatAreMergedPinNoWrites) {
  Load();
  AddIndex("firm_day", R"({"firm": 1, "day": 1})");
  store::Store& store = collection_->db().store();
  for (const int direction : {1, -1}) {
    const Request request(fmt::format(
        R"({{"filter": {{"firm": {{"$in": [3, 4, 5]}}}}, "sort": {{"day": {}}}}})", direction));
    const auto plan = Open(collection_->Current(), kNs, request.query());
    std::vector<bson::Document> expected =
        ReadAll(*Open(collection_->Current(), kNs, request.query()), SIZE_MAX);
    EXPECT_EQ(bson::Document(*plan->Next(op_)), expected.front());
    expected.erase(expected.begin());
    plan->Park();
    constexpr size_t kKeyBytes = 8 << 20;
    const std::string firm(kKeyBytes, 'x');
    collection_->Put({bson::Builder().Add("_id", -2 + direction).Add("firm", firm).Finish()});
    store.Barrier();
    // The flush lets go of its memtables just after it has ended.
    const Deadline patience = Clock::now() + std::chrono::seconds(30);
    const auto pinned = [&] { return store.statistics().memtable_bytes >= kKeyBytes; };
    while (pinned() && Clock::now() < patience) std::this_thread::yield();
    EXPECT_FALSE(pinned());
    EXPECT_EQ(ReadAll(*plan), expected);
  }
}

TEST_F(PlanTest, AConditionThatFailsWhereAnotherIsFalseFailsNoPlan) {
  Load();
  AddIndex("firm", R"({"firm": 1})");
  AddIndex("day", R"({"day": 1})");
  const std::string fails_at_zero = R"({"$gt": [{"$divide": [1, "$firm"]}, 0]})";
  for (const char* filter :
       {R"({{"$expr": {0}, "firm": {{"$gt": 0, "$lt": 3}}}})",
        R"({{"$and": [{{"firm": {{"$gt": 0, "$lt": 3}}}}, {{"$expr": {0}}}]}})",
        R"({{"$and": [{{"$expr": {0}}}, {{"$expr": {{"$in": ["$firm", [1, 2]]}}}}]}})",
        R"({{"$expr": {{"$and": [{0}, {{"$gt": ["$firm", 0]}}, {{"$gt": [3, "$firm"]}}]}}}})",
        R"({{"$expr": {0}, "$or": [{{"firm": 1, "$expr": {0}}}, {{"firm": 2}}]}})"}) {
    for (const char* hint : {R"("firm")", R"("day")", R"({"$natural": 1})"}) {
      const std::string spec = fmt::format(fmt::runtime(filter), fails_at_zero);
      EXPECT_THAT(Run(fmt::format(R"({{"filter": {}, "hint": {}}})", spec, hint)),
                  HasSubstr(" 40 results"));
    }
  }
  EXPECT_THAT(Run(fmt::format(R"({{"filter": {{"$or": [{{"$expr": {}}}, {{"firm": 0}}]}}}})",
                              fails_at_zero)),
              HasSubstr(" 2000 results"));
  EXPECT_THROW(Run(fmt::format(R"({{"filter": {{"$expr": {}, "firm": 0}}}})", fails_at_zero)),
               Error);
}

TEST_F(PlanTest, CountsKeysToChooseAmongIndexes) {
  Load();
  AddIndex("open", R"({"open": 1})");
  AddIndex("firm", R"({"firm": 1})");
  AddIndex("day", R"({"day": 1})");
  EXPECT_THAT(Run(R"({"filter": {"open": true, "firm": 4}})"), HasSubstr("IXSCAN firm: 20 r"));
  EXPECT_THAT(Run(R"({"filter": {"open": true, "day": {"$lt": 10}}})"), HasSubstr("IXSCAN day"));
  // Few matches are sorted. Many are picked out of an index that has the order.
  EXPECT_THAT(Run(R"({"filter": {"firm": 4}, "sort": {"day": 1}, "limit": 5})"),
              HasSubstr("IXSCAN firm"));
  EXPECT_THAT(Run(R"({"filter": {"open": true}, "sort": {"day": 1}, "limit": 5})"),
              HasSubstr("IXSCAN day: 5 results, 9 keys"));
}

TEST_F(PlanTest, FindsTheCheapPlanUnderSkew) {
  collection_.emplace();
  AddIndex("status", R"({"status": 1})");
  AddIndex("day", R"({"day": 1})");
  std::vector<bson::Document> documents(60'000);
  for (int i = 0; i < std::ssize(documents); ++i) {
    documents[i] = bson::Builder()
                       .Add("_id", i)
                       .Add("status", int{i % 50 == 49})
                       .Add("day", i / 60)
                       .Add(i % 3000 == 7 ? "note" : "memo", "")
                       .Finish();
  }
  collection_->Put(documents);
  EXPECT_EQ(Run(R"({"filter": {"status": 0, "day": 999}, "limit": 1})"),
            "IXSCAN day: 1 results, 1 keys, 1 documents");
  EXPECT_THAT(Run(R"({"filter": {"status": 0, "day": {"$gte": 950}}})"), HasSubstr("IXSCAN day"));
  // The smaller index has its first match last.
  EXPECT_THAT(Run(R"({"filter": {"status": 1, "day": {"$gte": 900}}, "limit": 1})"),
              HasSubstr("IXSCAN day"));
  EXPECT_THAT(Run(R"({"filter": {"status": 0, "note": "x"}})"), HasSubstr("COLLSCAN"));
  EXPECT_THAT(Run(R"({"filter": {"status": 1, "note": "x"}})"), HasSubstr("IXSCAN status"));
  // A scan that races under a limit pauses and goes on, and loses no match.
  EXPECT_THAT(Run(R"({"filter": {"status": 0, "note": {"$exists": true}}, "limit": 100})"),
              HasSubstr("COLLSCAN: 20 results"));
  EXPECT_THAT(Run(R"({"filter": {"status": 0, "note": {"$exists": true}}, "limit": 15})"),
              HasSubstr(": 15 results"));
}

TEST_F(PlanTest, FindsTheCheapPlanUnderSkewHoweverTheFilterIsWritten) {
  collection_.emplace();
  for (const char* field : {"status", "day", "lines.kind", "lines.sku", "tags"}) {
    AddIndex(field, fmt::format(R"({{"{}": 1}})", field));
  }
  std::vector<bson::Document> documents(20'000);
  for (int i = 0; i < std::ssize(documents); ++i) {
    documents[i] = FromJson(fmt::format(
        R"({{"_id": {0}, "status": 0, "day": {0}, "lines": [{{"kind": 0, "sku": {0}}}],
             "tags": [-1, {0}]}})",
        i));
  }
  collection_->Put(documents);
  for (const char* filter : {
           R"({"$expr": {"$and": [{"$eq": ["$status", 0]}, {"$gte": ["$day", 19999]}]}})",
           R"({"lines": {"$elemMatch": {"kind": 0, "sku": 19999}}})",
           R"({"$or": [{"status": 0, "day": 19999}, {"status": 0, "day": 20000}]})",
           R"({"$or": [{"status": 0, "day": 19999}, {"tags": 20000}]})",
           R"({"$or": [{"status": 0, "day": 19999}, {"status": 0, "tags": 20000}]})",
           R"({"$or": [{"tags": {"$all": [-1, 19999]}}, {"day": 20000}]})",
           R"({"tags": {"$all": [-1, 19999]}})",
           R"({"tags": {"$lte": 20000, "$gte": 19999}})",
       }) {
    for (const int limit : {0, 1}) {
      EXPECT_THAT(Run(fmt::format(R"({{"filter": {}, "limit": {}}})", filter, limit)),
                  testing::EndsWith(": 1 results, 1 keys, 1 documents"))
          << filter;
    }
  }
}

// Entries that are still in memory are not compressed, and so seem more than they are.
TEST_F(PlanTest, CountsRecentKeysBeforeItScansInstead) {
  collection_.emplace();
  AddIndex("day", R"({"day": 1})");
  const auto put = [&](int first, int count) {
    std::vector<bson::Document> documents(count);
    for (int i = 0; i < count; ++i) {
      documents[i] = bson::Builder().Add("_id", first + i).Add("day", first + i).Finish();
    }
    collection_->Put(documents);
  };
  put(0, 60'000);
  collection_->db().store().Barrier();
  put(60'000, 6000);
  EXPECT_THAT(Run(R"({"filter": {"day": {"$gte": 60000}, "note": "x"}, "fields": ["_id"]})"),
              HasSubstr("IXSCAN day"));
}

TEST_F(PlanTest, PrefersTheIndexThatBoundsMoreOfAnExpression) {
  Load();
  AddIndex("day", R"({"day": 1})");
  AddIndex("both", R"({"firm": 1, "day": -1})");
  EXPECT_EQ(Run(R"({"filter": {"$expr": {"$and": [{"$eq": ["$firm", 7]}, {"$lte": ["$day", 900]}]}},
                    "sort": {"day": -1}, "limit": 1})"),
            "IXSCAN both: 1 results, 1 keys, 1 documents");
}

TEST_F(PlanTest, UsesRangesOfExpressionsAndTheOrderOfArrays) {
  Load();
  AddIndex("day", R"({"day": 1})");
  AddIndex("tags", R"({"tags": 1})");
  EXPECT_EQ(
      Run(R"({"filter": {"$expr": {"$and": [{"$gte": ["$day", 10]}, {"$gt": [15, "$day"]}]}}})"),
      "IXSCAN day: 5 results, 5 keys, 5 documents");
  EXPECT_EQ(Run(R"({"sort": {"tags": -1}, "limit": 3})"),
            "IXSCAN tags: 3 results, 3 keys, 3 documents");
  EXPECT_EQ(Run(R"({"filter": {"tags": {"$gte": 0}}, "sort": {"tags": 1}, "limit": 3})"),
            "IXSCAN tags: 3 results, 3 keys, 3 documents");
  for (const char* days : {R"({"$in": ["$day", [7, 900]]})",
                           R"({"$or": [{"$eq": ["$day", 7]}, {"$eq": [900, "$day"]}]})"}) {
    EXPECT_THAT(Run(fmt::format(R"({{"filter": {{"$expr": {}}}}})", days)),
                HasSubstr("IXSCAN day: 2 results"));
  }
  EXPECT_THAT(
      Run(R"({"filter": {"$expr": {"$or": [{"$eq": ["$day", 7]}, {"$eq": ["$firm", 1]}]}}})"),
      HasSubstr("COLLSCAN"));
}

TEST_F(PlanTest, UsesUnionsPrefixesAndElements) {
  Load();
  AddIndex("number", R"({"number": 1})");
  AddIndex("tags", R"({"tags": 1})");
  EXPECT_EQ(Run(R"({"filter": {"$or": [{"number": "INV-3"}, {"tags": 3}]}})"),
            "OR: 20 results, 21 keys, 21 documents");
  EXPECT_EQ(Run(R"({"filter": {"number": {"$regex": "^INV-19.9"}}})"),
            "IXSCAN number: 10 results, 112 keys, 10 documents");
  EXPECT_EQ(Run(R"({"filter": {"tags": {"$elemMatch": {"$gte": 1000, "$lt": 1004}}}})"),
            "IXSCAN tags: 4 results, 4 keys, 4 documents");
}

TEST_F(PlanTest, AHugeFilterGetsWiderBoundsAndTheSameAnswer) {
  Load();
  AddIndex("day", R"({"day": 1})");
  AddIndex("number", R"({"number": 1})");
  std::string even_days = "0";
  for (size_t i = 1; i <= kMaxIntervals; ++i) even_days += fmt::format(", {}", 2 * i);
  EXPECT_EQ(Run(fmt::format(R"({{"filter": {{"day": {{"$in": [{}]}}}}}})", even_days)),
            "IXSCAN day: 1000 results, 2000 keys, 1000 documents");
  EXPECT_EQ(Run(fmt::format(R"({{"filter": {{"day": {{"$in": [{}]}},
                                  "$or": [{{"_id": 1}}, {{"number": "INV-2"}}]}}}})",
                            even_days)),
            "OR: 1 results, 2 keys, 2 documents");
}

TEST_F(PlanTest, AnswersFromKeysAlone) {
  Load();
  AddIndex("firm_day", R"({"firm": 1, "day": -1})");
  EXPECT_EQ(Run(R"({"filter": {"firm": 3}, "fields": ["day"]})"),
            "IXSCAN firm_day: 20 results, 20 keys, 0 documents");
  // One entry for each firm is well within the budget of a network thread.
  Operation op;
  op.SetInline(true);
  EXPECT_EQ(Distinct(collection_->Current(), kNs, "firm", {}, op).view().Count(), 100);
  EXPECT_EQ(Count(collection_->Current(), kNs, {}, op), kInvoices);
  EXPECT_THROW(Distinct(collection_->Current(), kNs, "open", {}, op), TooLongForInline);
}

TEST_F(PlanTest, UsesTheClusteringOfFormat2) {
  Load({2, "firm"});
  const char* request = R"({"filter": {"firm": 3}, "sort": {"_id": -1}})";
  EXPECT_EQ(Run(request), "CLUSTERED_IXSCAN: 20 results, 0 keys, 20 documents");
  collection_->Put({FromJson(R"({"_id": -1, "firm": [2, 3]})"), FromJson(R"({"_id": -2})")});
  EXPECT_THAT(Run(request), HasSubstr("CLUSTERED_IXSCAN: 21 results"));
  EXPECT_THAT(Run(R"({"filter": {"firm": null}})"), HasSubstr("CLUSTERED_IXSCAN: 1 results"));
}

TEST_F(PlanTest, AHintNeverLosesDocuments) {
  Load();
  AddIndex("partial", R"({"firm": 1})", R"(, "partialFilterExpression": {"open": true})");
  AddIndex("day", R"({"day": 1})");
  AddIndex("hidden", R"({"number": 1})", R"(, "hidden": true)");
  EXPECT_THAT(Run(R"({"filter": {"firm": 3}, "hint": "partial"})"), HasSubstr("COLLSCAN: 20 r"));
  EXPECT_THAT(Run(R"({"filter": {"firm": 4, "open": true}})"), HasSubstr("IXSCAN partial: 20 r"));
  EXPECT_THAT(Run(R"({"filter": {"firm": 3}, "hint": {"day": 1}})"), HasSubstr("day: 20 r"));
  EXPECT_THAT(Run(R"({"filter": {"day": 3}, "hint": {"$natural": 1}})"), HasSubstr("COLLSCAN"));
  EXPECT_THAT(Run(R"({"filter": {"number": "INV-3"}})"), HasSubstr("COLLSCAN"));
  EXPECT_THROW(Run(R"({"hint": "hidden"})"), Error);
  EXPECT_THROW(Run(R"({"hint": "absent"})"), Error);
}

TEST_F(PlanTest, ASparseIndexMayLackTheKeyThatHoldsANull) {
  collection_.emplace();
  AddIndex("sparse", R"({"l.s": 1, "l.q": 1})", R"(, "sparse": true)");
  collection_->Put({FromJson(R"({"_id": 1, "l": [{}, {"s": 1, "q": 5}]})")});
  EXPECT_THAT(Run(R"({"filter": {"l.s": null, "l.q": {"$exists": true}}, "hint": "sparse"})"),
              HasSubstr("IXSCAN sparse: 1 results"));
}

// SERVER-34556: an index that is ready now was not ready at the reader's snapshot.
TEST_F(PlanTest, ReadinessBelongsToTheSnapshot) {
  Load();
  const char* request = R"({"filter": {"firm": {"$gte": 0}}, "hint": "firm"})";
  const std::string scanned = "COLLSCAN: 2000 results, 0 keys, 2000 documents";
  collection_->BeginIndex(test::Spec("firm", R"({"firm": 1})"));
  const auto building = collection_->Current();
  collection_->CommitIndex("firm");
  const auto unfinished = collection_->Current();
  const Request paged(request);
  const std::unique_ptr<Plan> across_readiness = Open(unfinished, kNs, paged.query());
  Operation op;
  ASSERT_TRUE(across_readiness->Next(op));
  collection_->CompleteIndex("firm");

  EXPECT_EQ(RunAt(building, request), scanned);
  EXPECT_EQ(RunAt(unfinished, request), scanned);
  EXPECT_EQ(Outcome(*across_readiness), scanned);

  const std::unique_ptr<Plan> across_drop = Open(collection_->Current(), kNs, paged.query());
  ASSERT_TRUE(across_drop->Next(op));
  across_drop->Park();
  collection_->db().Change(catalog::DropIndexes{kNs, {"firm"}});
  collection_->db().Change(catalog::DropCollection{kNs});
  collection_->db().store().Barrier();
  EXPECT_EQ(Outcome(*across_drop), "IXSCAN firm: 2000 results, 2000 keys, 2000 documents");
  EXPECT_EQ(Run(request), "EOF: 0 results, 0 keys, 0 documents");
}

TEST_F(PlanTest, ExplainsInMongoDbShapeAndCountsUses) {
  Load();
  AddIndex("firm_day", R"({"firm": 1, "day": -1})");
  const catalog::Index index = collection_->Current()->Find(kNs)->definition().indexes[0];
  const int64_t uses = IndexUses(index.id, index.changed_ms);
  const Request request(R"({"filter": {"firm": 3, "day": {"$gt": 5}, "open": false}})");
  Operation op;
  const bson::Document explained =
      Open(collection_->Current(), kNs, request.query())->Explain(op, Verbosity::kExecutionStats);
  const bson::View fetch = explained["queryPlanner"].AsView()["winningPlan"].AsView();
  const bson::View scan = fetch["inputStage"].AsView();
  EXPECT_EQ(fetch["stage"].AsString(), "FETCH");
  EXPECT_EQ(scan["indexName"].AsString(), "firm_day");
  EXPECT_EQ(bson::Document(scan["indexBounds"].AsView()),
            FromJson(R"json({"firm": ["[3, 3]"], "day": ["(5, inf]"]})json"));
  EXPECT_EQ(explained["executionStats"].AsView()["nReturned"].AsInt64(), 20);
  EXPECT_EQ(IndexUses(index.id, index.changed_ms), uses + 1);
}

TEST(RegexPrefixTest, KeepsOnlyWhatEveryMatchBeginsWith) {
  const std::pair<const char*, const char*> prefixes[] = {
      {"^abc", "abc"},    {"abc", ""},      {"^ab?", "a"},  {"^ab+", "ab"},
      {"^a\\.b", "a.b"},  {"^aé*", "a"},    {"^a|b", ""},   {"^ab{0}", "a"},
      {"^ab(?#x)?", "a"}, {"^ab\\E?", "a"}, {"^ab$", "ab"}, {"^ab[cd]", "ab"}};
  for (const auto& [pattern, prefix] : prefixes) EXPECT_EQ(RegexPrefix(pattern, ""), prefix);
  for (const char* pattern :
       {R"(\Aa b)", R"(^\Qa b\E)", R"(^\Qa b)", R"(^a\ b\d)", R"(^\Qa bc\E?)", R"(^a bc\Q\E*)",
        "(?s)^a b", "(?-mix:^a b)", "^a b(c|d)", "^a b(c|d)[e]"}) {
    EXPECT_EQ(RegexPrefix(pattern, ""), "a b") << pattern;
  }
  for (const char* pattern : {"(?i)^a", "(?m:^a)", "(?:^a)?b", "(?:^a|b)", "(?:^a)|b", "^a(b)|c",
                              "^a[(]|b", R"(^a\(|b)", R"(^a\Q(\E|b)", "^a(?x)#(\n|b"}) {
    EXPECT_EQ(RegexPrefix(pattern, ""), "") << pattern;
  }
  EXPECT_EQ(RegexPrefix(R"(\Aa\|b)", "m"), "a|b");
  for (const char* options : {"i", "m", "x"}) EXPECT_EQ(RegexPrefix("^abc", options), "");
}

}  // namespace
}  // namespace underway::query
