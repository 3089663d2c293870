#include "filter/filter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/operation.h"
#include "bson/builder.h"
#include "bson/json.h"
#include "filter/clause_table.h"

namespace underway::filter {
namespace {

using bson::FromJson;

struct Case {
  const char* filter;
  const char* matching;  // an array of documents
  const char* others;
};

constexpr Case kCases[] = {
    {R"({"a": 1})", R"([{"a": 1.0}, {"a": [2, 1]}])", R"([{"a": [[1]]}, {"a": true}, {}])"},
    {R"({"a": [1]})", R"([{"a": [1]}, {"a": [[1], 2]}])", R"([{"a": 1}, {"a": [1, 2]}])"},
    {R"({"a": null})", R"([{}, {"a": null}, {"a": [null]}])", R"([{"a": []}, {"a": 0}])"},
    {R"({"a.b": null})", R"([{"a": 1}, {"a": [{}]}])", R"([{"a": []}, {"a": [1]}])"},
    {R"({"a": {"$ne": 1}})", R"([{}, {"a": [2]}])", R"([{"a": [1, 2]}])"},
    {R"({"a": {"$gt": 2, "$lt": 8}})", R"([{"a": 5}, {"a": [1, 9]}])", R"([{"a": "5"}, {"a": 8}])"},
    {R"({"a": {"$lt": 0}})", R"([{"a": -1}])", R"([{"a": {"$numberDouble": "NaN"}}, {}])"},
    {R"({"a": {"$gte": {"$numberDouble": "NaN"}}})", R"([{"a": {"$numberDecimal": "NaN"}}])",
     R"([{"a": 1}])"},
    {R"({"a": {"$gt": {"$minKey": 1}}})", R"([{}, {"a": "x"}])", R"([{"a": {"$minKey": 1}}])"},
    {R"({"a.0": 1})", R"([{"a": [1]}, {"a": {"0": 1}}, {"a": [{"0": 1}]}])",
     R"([{"a": [2, 1]}, {"a": [[1]]}])"},
    {R"({"a": {"$in": [null, 2, {"$regularExpression": {"pattern": "^x", "options": ""}}]}})",
     R"([{}, {"a": [2]}, {"a": "xy"}])", R"([{"a": "yx"}])"},
    {R"({"a": {"$all": [1, 2]}})", R"([{"a": [2, 3, 1]}])", R"([{"a": [1]}])"},
    {R"({"a": {"$all": []}})", "[]", R"([{"a": []}, {}])"},
    {R"({"a": {"$size": 1}})", R"([{"a": [[1, 2]]}])", R"([{"a": [[1], 2]}, {"a": 1}])"},
    {R"({"a": {"$elemMatch": {"$gt": 2, "$lt": 8}}})", R"([{"a": [1, 5]}])",
     R"([{"a": [1, 9]}, {"a": 5}, {"a": [[5]]}])"},
    {R"({"a": {"$elemMatch": {"b": 1, "c": 2}}})", R"([{"a": [{"b": 1, "c": [2]}]}])",
     R"([{"a": [{"b": 1}, {"c": 2}]}])"},
    {R"({"a": {"$mod": [4, -1]}})", R"([{"a": -5}, {"a": -5.9}])", R"([{"a": 3}, {"a": 1e300}])"},
    {R"({"a": {"$mod": [-1, 0]}})", R"([{"a": {"$numberLong": "-9223372036854775808"}}])", "[{}]"},
    {R"({"a": {"$bitsAllSet": [1, 200]}})", R"([{"a": -2}])", R"([{"a": 2}, {"a": -2.5}])"},
    {R"({"a": {"$bitsAnyClear": 3}})",
     R"([{"a": {"$binary": {"base64": "AQ==", "subType": "00"}}}])", R"([{"a": 7}, {"a": "1"}])"},
    {R"({"$nor": [{"a": 1}, {"b": {"$exists": true}}]})", R"([{"a": 2}])",
     R"([{"a": 1}, {"b": null}])"},
    {R"({"$or": [{"$or": [{"a": 1}, {"a": 2}]}, {"b": 1, "c": 1}], "$comment": "x"})",
     R"([{"a": 2}, {"b": 1, "c": 1}])", R"([{"b": 1}])"},
    {R"({"$or": [{}, {"a": 1}]})", R"([{"a": 2}])", "[]"},
    {R"({"$expr": {"$gt": ["$a", "$b"]}})", R"([{"a": "x", "b": 5}])", R"([{"a": 1, "b": 2}])"},
};

TEST(FilterTest, APatternKeepsItsAnswersOnceItIsCompiled) {
  const expr::Regex regex("^(a|é)*\\bK$|^(a|b)*c$", "i");
  const std::string needs_a_deep_stack = std::string(20'000, 'a') + "c";
  for (int i = 0; i < 300; ++i) {
    ASSERT_TRUE(regex.Matches("k"));
    ASSERT_TRUE(regex.Matches("Ék"));
    ASSERT_FALSE(regex.Matches("ak"));
    ASSERT_FALSE(
        regex.Matches("\xff"
                      "d"));
  }
  EXPECT_TRUE(regex.Matches(needs_a_deep_stack));
}

TEST(FilterTest, FollowsMongoDbRules) {
  for (const Case& test : kCases) {
    const bson::Document spec = FromJson(test.filter);
    const Filter filter = Filter::Parse(spec);
    for (const bool expected : {true, false}) {
      for (const auto& [index, document] : FromJson(expected ? test.matching : test.others)) {
        EXPECT_EQ(filter.Matches(document.AsView()), expected)
            << test.filter << " on " << bson::ToJson(document);
      }
    }
  }
}

std::optional<size_t> MatchedIndex(const char* filter, const char* document) {
  const bson::Document spec = FromJson(filter);
  MatchDetails details;
  EXPECT_TRUE(Filter::Parse(spec).Matches(FromJson(document), &details));
  return details.array_position;
}

TEST(FilterTest, ReportsThePositionInTheOutermostArray) {
  EXPECT_EQ(MatchedIndex(R"({"a": 5})", R"({"a": [4, 5]})"), 1);
  EXPECT_EQ(MatchedIndex(R"({"a.b": 5, "c": 1})", R"({"a": [{}, {}, {"b": [5]}], "c": 1})"), 2);
  EXPECT_EQ(MatchedIndex(R"({"a": {"$elemMatch": {"b": 5}}})", R"({"a": [{}, {"b": 5}]})"), 1);
  EXPECT_EQ(MatchedIndex(R"({"a": {"$ne": 5}})", R"({"a": [4]})"), std::nullopt);
  EXPECT_EQ(MatchedIndex(R"({"$or": [{"a": 4, "b": 1}, {"c": 1}]})", R"({"a": [4], "c": 1})"),
            std::nullopt);
}

// The positions are those of MongoDB 8.3.7.
TEST(FilterTest, TheKindOfAConditionDecidesThePositionAndNotItsPlaceInTheFilter) {
  const char* document = R"({"a": [10, 20, 30, 40], "b": [1, 2]})";
  for (const char* filter :
       {R"({"a": {"$gte": 30, "$lte": 30}})", R"({"a": {"$lte": 30, "$gte": 30}})",
        R"({"a": {"$gt": 20, "$lt": 40}})", R"({"a": {"$gte": 30}, "b": 2})",
        R"({"$and": [{"a": {"$in": [30, 31]}}, {"a": {"$gt": 0}}]})",
        R"({"a": 30, "b": {"$elemMatch": {"$eq": 1}}})",
        R"({"$or": [{"a": 40}, {"a": 30}], "b": {"$gte": 1}})"}) {
    EXPECT_EQ(MatchedIndex(filter, document), 2) << filter;
  }
  EXPECT_EQ(MatchedIndex(R"({"b": 1, "a": 40})", document), 0);
}

// Likewise.
TEST(FilterTest, AmongConditionsOfOneKindTheNestedAndThenTheLastDecideThePosition) {
  const char* document = R"({"a": [10, 20, 30, 40], "c": [{"x": 1}, {"x": 2}]})";
  EXPECT_EQ(MatchedIndex(R"({"a": {"$all": [10, 30], "$eq": 20}})", document), 2);
  EXPECT_EQ(MatchedIndex(R"({"$and": [{"a": 10}, {"a": 30}], "a": 20})", document), 2);
  EXPECT_EQ(MatchedIndex(R"({"$and": [{"a": 30}], "a": 20})", document), 1);
  EXPECT_EQ(MatchedIndex(R"({"c": {"$all": [{"$elemMatch": {"x": {"$ne": 1}}},
                                        {"$elemMatch": {"x": 1}}]}})",
                         document),
            1);
}

// Its branches may name different arrays, so a guess could change the wrong element.
TEST(FilterTest, AnOrGivesAPositionOnlyIfItListsValuesOfOnePath) {
  const char* document = R"({"a": [10, 20, 30], "b": [1, 2]})";
  EXPECT_EQ(MatchedIndex(R"({"$or": [{"b": 2}, {"a": 30}]})", document), std::nullopt);
  EXPECT_EQ(MatchedIndex(R"({"$or": [{"a": {"$gt": 20}}, {"a": 5}]})", document), std::nullopt);
  EXPECT_EQ(MatchedIndex(R"({"$or": [{"a": 30}, {"a": 5}]})", document), 2);
}

TEST(FilterTest, ARegularExpressionOfAnyAllowedLengthCompiles) {
  for (const std::string part : {"a", "[ab]", "é", "a?", "\\w", "(?:a|b)"}) {
    const size_t count = (expr::Regex::kMaxPatternBytes - 8) / part.size();
    std::string pattern = "^";
    std::string text;
    for (size_t i = 0; i < count; ++i) {
      pattern += part;
      text += part == "é" ? "É" : "a";
    }
    const expr::Regex regex(pattern + "(€+)", "i");
    const std::string subject = text + "€€\xff€";
    EXPECT_EQ(regex.Find(subject).value().at(1), "€€") << part;
    EXPECT_FALSE(regex.Matches("x" + subject)) << part;
  }
  EXPECT_THROW(expr::Regex("(?:(?:ab){1000}){1000}", ""), Error);
  EXPECT_THROW(
      expr::Regex("^(a+)+$|" + std::string(20'000, 'x'), "").Matches(std::string(60, 'a') + "b"),
      Error);
}

// Each "0" may be read as a position or as a name, so 2^80 routes lead through the document.
TEST(FilterTest, APathThatRepeatsAPositionDoesBoundedWork) {
  bson::Document nested = FromJson(R"({"x": 1})");
  std::string path = "0";
  for (int i = 0; i < 80; ++i) {
    nested = bson::Builder().OpenArray("0").Push(nested.view()).Close().Finish();
    path += i % 2 == 0 ? ".0.0" : ".0";
  }
  for (const int wanted : {1, 2}) {
    const bson::Document spec = bson::Builder().Add(path + ".x", wanted).Finish();
    EXPECT_EQ(Filter::Parse(spec).Matches(nested), wanted == 1);
  }
}

// The document is small, but the path passes over its wide array once for each level above it.
TEST(FilterTest, APathThatRepeatsAPositionObeysItsOperation) {
  bson::Builder wide;
  wide.OpenArray("0");
  for (int i = 0; i < 2000; ++i) wide.PushOpen().OpenArray("0").Close().Close();
  bson::Document nested = wide.Close().Finish();
  std::string path = "0.0.0";
  for (int i = 0; i < 80; ++i) {
    nested = bson::Builder().OpenArray("0").Push(nested.view()).Close().Finish();
    path += ".0.0";
  }
  const bson::Document one = bson::Builder().Add(path, 1).Finish();
  bson::Builder clauses;
  clauses.OpenArray("$or");
  for (int i = 0; i < 100; ++i) clauses.PushOpen().Add(path, i).Close();
  for (const bson::Document& spec : {one, clauses.Close().Finish()}) {
    const Filter filter = Filter::Parse(spec);
    Operation killed;
    killed.Kill();
    const Operation::Scope scope(killed);
    EXPECT_THROW(filter.Matches(nested), Error);
  }
}

std::string Refusal(const bson::Document& spec, bson::View document = {}) {
  try {
    Filter::Parse(spec).Matches(document);
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

TEST(FilterTest, AWideOrOfExpressionsTriesOnlyTheClausesThatMayMatch) {
  for (const std::string_view form :
       {R"({{"$eq": ["$a.b", {0}]}})", R"({{"$in": ["$a.b", [{0}, "x"]]}})",
        R"({{"$and": [{{"$eq": ["$c", 1]}}, {{"$eq": [{0}, "$a.b"]}}]}})",
        R"({{"$and": [{{"$lt": ["$a.b", {0}.5]}}, {{"$gte": ["$a.b", {0}]}}]}})"}) {
    std::string clauses = fmt::format(fmt::runtime(form), 0);
    for (int i = 1; i < 40; ++i) clauses += "," + fmt::format(fmt::runtime(form), i);
    const bson::Document spec = FromJson(R"({"$expr": {"$or": [)" + clauses + "]}}");
    const Filter filter = Filter::Parse(spec);
    ASSERT_EQ(filter.root().op, Op::kOr);
    EXPECT_THAT(filter.root().compiled->clauses->Candidates(FromJson(R"({"a": {"b": 7}, "c": 1})")),
                testing::ElementsAre(7));
  }
}

TEST(FilterTest, AWideOrOfExpressionsAnswersAsItsClausesDoInTurn) {
  const bson::Document list = FromJson(R"([1, 1.0, 2, 3, "a", "b", null, true, [], [1], [0, 4],
      {"b": 1}, {"b": 2}, {"b": [2]}, {"0": 1}, [{"b": 1}], [{"b": 0}, {"b": 4}], {"$minKey": 1},
      {"$maxKey": 1}, {"$undefined": true}, {"$numberDouble": "NaN"}, {"$numberDecimal": "2.0"}])");
  std::vector<std::string> values;
  std::vector<bson::Document> documents(1);
  for (const bson::Element& each : list.view()) {
    values.push_back(bson::ToJson(each.value));
    documents.push_back(bson::Builder().Add("a", each.value).Finish());
  }
  const auto check = [&](const std::string& clause) {
    std::string clauses = clause;
    for (size_t i = 0; i < ClauseTable::kMinClauses; ++i) clauses += R"(, {"$eq": ["$z", 1]})";
    const bson::Document spec = FromJson(R"({"$expr": {"$or": [)" + clauses + "]}}");
    const Filter filter = Filter::Parse(spec);
    for (const bson::Document& document : documents) {
      ASSERT_EQ(filter.Matches(document), Matches(filter.root().children.front(), document))
          << clause << bson::ToJson(document.view());
    }
  };
  for (const std::string_view path : {"$a", "$a.b", "$a.0"}) {
    const auto call = [&](std::string_view name, const std::string& value) {
      return fmt::format(R"({{"{}": ["{}", {{"$literal": {}}}]}})", name, path, value);
    };
    for (const std::string& x : values) {
      check(call("$eq", x));
      for (const std::string& y : values) {
        check(call("$in", fmt::format("[{}, {}]", x, y)));
        check(fmt::format(R"({{"$and": [{}, {}]}})", call("$gte", x), call("$lte", y)));
        check(fmt::format(R"({{"$and": [{}, {}]}})", call("$lt", x), call("$gt", y)));
      }
    }
  }
}

TEST(FilterTest, NamesWhatItRefuses) {
  for (const char* name : {"$where", "$text", "$nonsense", "$or"}) {
    EXPECT_THAT(Refusal(bson::Builder().Add(name, "x").Finish()), testing::HasSubstr(name));
  }
  for (const char* name : {"$near", "$geoWithin", "$nonsense", "$in", "$all", "$size", "$mod",
                           "$not", "$elemMatch", "$options", "$bitsAllSet"}) {
    EXPECT_THAT(Refusal(bson::Builder().Open("a").Add(name, "x").Close().Finish()),
                testing::HasSubstr(name));
  }
}

bson::Document RegexFilter(const char* pattern) {
  return bson::Builder().Open("a").Add("$regex", pattern).Close().Finish();
}

bson::Document WithText(std::string_view text) { return bson::Builder().Add("a", text).Finish(); }

TEST(FilterTest, ARegularExpressionDoesBoundedWork) {
  EXPECT_THAT(Refusal(RegexFilter("^(a+)+$"), WithText(std::string(60, 'a') + "b")),
              testing::HasSubstr("too much work"));
  // Cheap at each position, but there are a million of them.
  EXPECT_THAT(Refusal(RegexFilter("a*[bc]"), WithText(std::string(1 << 20, 'a'))),
              testing::HasSubstr("too much work"));
  const bson::Document spec = RegexFilter("a[bc]$");
  EXPECT_TRUE(Filter::Parse(spec).Matches(WithText("\xff" + std::string(1 << 20, 'a') + "b")));
}

TEST(FilterTest, EachElementOfAnArrayCountsAsWork) {
  bson::Builder bits;
  bits.Open("a").OpenArray("$bitsAnySet");
  bson::Builder patterns;
  patterns.Open("a").OpenArray("$in");
  bson::Builder document;
  document.OpenArray("a");
  for (int i = 0; i < 2000; ++i) {
    bits.Push(i);
    patterns.Push(bson::Value(bson::Type::kRegex, {"x\0\0", 3}));
    document.Push(0);
  }
  const bson::Document zeros = document.Close().Finish();
  for (const bson::Document& spec :
       {bits.Close().Close().Finish(), patterns.Close().Close().Finish()}) {
    const Filter filter = Filter::Parse(spec);
    Operation killed;
    killed.Kill();
    const Operation::Scope scope(killed);
    EXPECT_THROW(filter.Matches(zeros), Error);
  }
}

}  // namespace
}  // namespace underway::filter
