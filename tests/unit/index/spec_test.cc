#include "index/spec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bson/json.h"

namespace underway::index {
namespace {

using bson::FromJson;

TEST(SpecTest, NamesAndDescribesAnIndex) {
  const catalog::IndexSpec spec = ParseSpec(FromJson(
      R"({"key": {"a": 1, "b.c": -1.0}, "unique": 1, "background": true,
          "partialFilterExpression": {"s": {"$in": [1, 2]}}})"));
  const bson::Document described = Describe(spec);
  EXPECT_EQ(described, FromJson(R"({"v": 2, "key": {"a": 1, "b.c": -1.0}, "name": "a_1_b.c_-1",
      "unique": true, "partialFilterExpression": {"s": {"$in": [1, 2]}}, "background": true})"));
  EXPECT_EQ(Describe(ParseSpec(described)), described);
  EXPECT_TRUE(SameKeyPattern(spec.key, FromJson(R"({"a": 1.0, "b.c": -1})")));
  EXPECT_FALSE(SameKeyPattern(spec.key, FromJson(R"({"a": 1, "b.c": 1})")));
}

TEST(SpecTest, SaysWhatItRefuses) {
  const std::pair<const char*, const char*> refusals[] = {
      {R"({"key": {"a": "text"}, "unique": true})", "unique"},
      {R"({"key": {"a": "text"}, "expireAfterSeconds": 5})", "one field"},
      {R"({"key": {"a": "text"}, "textIndexVersion": 2})", "textIndexVersion"},
      {R"({"key": {"a": "text"}, "weights": {"a": 0.5}})", "weight"},
      {R"({"key": {"a": "text"}, "weights": {"a": 100000}})", "weight"},
      {R"({"key": {"a": "text"}, "weights": {"b..c": 1}})", "b..c"},
      {R"({"key": {"a": "text"}, "default_language": "latin"})", "latin"},
      {R"({"key": {"a": "text"}, "language_override": "a.b"})", "language_override"},
      {R"({"key": {"a": "text", "b": 1, "c": "text"}})", "next to each other"},
      {R"({"key": {"a": "text", "b": "hashed"}})", "1 or -1"},
      {R"({"key": {"a": "text", "_ftsx": 1}})", "reserved"},
      {R"({"key": {"_fts": "text", "_ftsx": 1}})", "needs a field"},
      {R"({"key": {"a": 1}, "weights": {"a": 1}})", "weights"},
      {R"({"key": {"a": "2dsphere"}})", "2dsphere"},
      {R"({"key": {"a": "hashed"}})", "hashed"},
      {R"({"key": {"a.$**": 1}})", "wildcard"},
      {R"({"key": {"a": 1, "b": 1}, "expireAfterSeconds": 5})", "one field"},
      {R"({"key": {"_id": 1}, "expireAfterSeconds": 5})", "_id"},
      {R"({"key": {"a": 1}, "expireAfterSeconds": -1})", "from 0"},
      {R"({"key": {"a": 1}, "expireAfterSeconds": null})", "from 0"},
      {R"({"key": {"a": 1}, "expireAfterSeconds": {"$numberDouble": "NaN"}})", "from 0"},
      {R"({"key": {"a": 1}, "clustered": true})", "clustered"},
      {R"({"key": {"a": 1}, "uniqe": true})", "uniqe"},
      {R"({"key": {"a": 0}})", "direction"},
      {R"({"key": {"a..b": 1}})", "empty"},
      {R"({"key": {"a": 1, "a": -1}})", "twice"},
      {R"({"key": {}})", "fields"},
      {R"({"name": "x"})", "key"},
      {R"({"key": {"a": 1}, "name": "*"})", "name"},
      {R"({"key": {"a": 1}, "partialFilterExpression": {"s": {"$ne": 1}}})", "may use only"},
      {R"({"key": {"a": 1}, "partialFilterExpression": {}, "sparse": true})", "sparse"},
  };
  for (const auto& [definition, word] : refusals) {
    const bson::Document document = FromJson(definition);
    EXPECT_THAT([&] { ParseSpec(document); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(word)))
        << definition;
  }
}

}  // namespace
}  // namespace underway::index
