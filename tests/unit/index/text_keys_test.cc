#include "index/text_keys.h"

#include <gtest/gtest.h>

#include <map>

#include "bson/builder.h"
#include "bson/json.h"
#include "bson/key.h"
#include "index/key_version.h"
#include "index/keys.h"
#include "index/spec.h"

namespace underway::index {
namespace {

using bson::FromJson;
using Scores = std::map<std::string, double>;

catalog::IndexSpec TextSpec() {
  return ParseSpec(FromJson(R"({"key": {"a": "text", "n": 1}, "weights": {"b.c": 4}})"));
}

Scores ScoresOf(bson::View document) {
  Keys keys;
  KeyGenerator(TextSpec()).Generate(document, keys);
  Scores scores;
  for (size_t i = 0; i < keys.size(); ++i) {
    scores.emplace(bson::DecodeKey(keys[i]).value().AsString(),
                   TextHint::Decode(keys.own_hint(i)).score);
  }
  return scores;
}

// These are stored on disk. A change to them needs another version.
TEST(TextKeysTest, TermsAndScoresAreThoseOfTheVersion) {
  EXPECT_TRUE(KeyVersion(TextSpec()).starts_with("text 1, Unicode "));
  EXPECT_EQ(ScoresOf(FromJson(R"({"a": "The Cafés, the CAKES and cake-shopping"})")),
            (Scores{{"cafe", 0.625}, {"cake", 1.125}, {"shop", 0.625}}));
  EXPECT_EQ(ScoresOf(FromJson(R"({"a": "Tea", "b": [{"c": "die Häuser", "language": "de"}]})")),
            (Scores{{"haus", 4}, {"tea", 1.1}}));
  EXPECT_EQ(ScoresOf(FromJson(R"({"a": "ILIK İP", "language": "tr"})")),
            (Scores{{"ılık", 0.75}, {"ip", 0.75}}));
}

TEST(TextKeysTest, BytesThatAreNotUtf8EndAWord) {
  EXPECT_EQ(ScoresOf(bson::Builder().Add("a", "tea\xffmilk\xc3").Finish()),
            (Scores{{"milk", 0.75}, {"tea", 0.75}}));
}

TEST(TextKeysTest, KeysStayOnlyIfTheTextItsLanguageAndTheOtherFieldsDo) {
  const KeyGenerator generator(TextSpec());
  const bson::Document before = FromJson(R"({"a": "tea", "n": 1})");
  EXPECT_TRUE(generator.KeepsKeys(before, FromJson(R"({"a": "tea", "n": 1, "other": "x"})")));
  for (const char* after :
       {R"({"a": "milk", "n": 1})", R"({"a": "tea", "n": 2})",
        R"({"a": "tea", "n": 1, "language": "fr"})", R"({"b": {"c": "tea"}, "n": 1})"}) {
    EXPECT_FALSE(generator.KeepsKeys(before, FromJson(after))) << after;
  }
}

}  // namespace
}  // namespace underway::index
