#include "index/keys.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bson/builder.h"
#include "bson/json.h"
#include "index/hint.h"
#include "index/spec.h"
#include "support/random_bson.h"

namespace underway::index {
namespace {

using bson::FromJson;

KeyGenerator Generator(std::string_view key, std::string_view options = "") {
  return KeyGenerator(ParseSpec(FromJson(fmt::format(R"({{"key": {}{}}})", key, options))));
}

Keys Generate(const KeyGenerator& generator, std::string_view document) {
  Keys keys;
  generator.Generate(FromJson(document), keys);
  return keys;
}

// `expected` is an array with, for each key, an array of its values.
void ExpectKeys(const KeyGenerator& generator, std::string_view document, std::string_view expected,
                uint32_t multikey) {
  const Keys keys = Generate(generator, document);
  bson::Builder actual;
  for (size_t i = 0; i < keys.size(); ++i) {
    EXPECT_EQ(generator.KeySize(std::string(keys[i]) + "more"), keys[i].size());
    actual.OpenArray(std::to_string(i));
    for (const bson::Element& field : generator.KeyValues(keys[i])) actual.Push(field.value);
    actual.Close();
  }
  EXPECT_EQ(bson::ToJson(actual.Finish().view()), bson::ToJson(FromJson(expected).view()))
      << document;
  EXPECT_EQ(keys.multikey(), multikey) << document;
}

TEST(KeysTest, ExpandsOneArray) {
  const KeyGenerator index = Generator(R"({"a": -1, "b": 1})");
  ExpectKeys(index, R"({"b": "x"})", R"([[null, "x"]])", 0);
  ExpectKeys(index, R"({"a": [1, 2, 1.0, [3]], "b": 5})", "[[[3], 5], [2, 5], [1, 5]]", 1);
  ExpectKeys(index, R"({"a": 1, "b": []})", R"([[1, {"$undefined": true}]])", 2);
}

TEST(KeysTest, FieldsUnderOneArrayGoElementByElement) {
  const KeyGenerator index = Generator(R"({"l.s": 1, "l.q": 1})");
  ExpectKeys(index, R"({"l": [{"s": 1, "q": [8, 9]}, {"s": 2}, 7]})",
             "[[null, null], [1, 8], [1, 9], [2, null]]", 3);
  ExpectKeys(index, R"({"l": {"s": 1, "q": [8]}})", "[[1, 8]]", 2);
  ExpectKeys(index, R"({"l": []})", "[[null, null]]", 3);
}

TEST(KeysTest, ANumberNamesAPosition) {
  const KeyGenerator index = Generator(R"({"a.1": 1})");
  ExpectKeys(index, R"({"a": [{}, [5, 6]]})", "[[[5, 6]]]", 1);
  ExpectKeys(index, R"({"a": [5, []]})", R"([[{"$undefined": true}]])", 1);
  ExpectKeys(index, R"({"a": [{"1": 7}]})", "[[7]]", 1);
  EXPECT_EQ(Generate(index, R"({"a": [{"1": 7}, 8]})").unindexable(),
            Unindexable::kAmbiguousPosition);
}

TEST(KeysTest, SparseAndPartialIndexesLeaveDocumentsOut) {
  const KeyGenerator sparse = Generator(R"({"a": 1, "b": 1})", R"(, "sparse": true)");
  ExpectKeys(sparse, R"({"c": 1})", "[]", 0);
  ExpectKeys(sparse, R"({"b": null})", "[[null, null]]", 0);
  const KeyGenerator partial = Generator(R"({"a": 1})", R"(, "partialFilterExpression": {"s": 1})");
  ExpectKeys(partial, R"({"a": [1], "s": 2})", "[]", 0);
  ExpectKeys(partial, R"({"a": 1, "s": 1})", "[[1]]", 0);
}

TEST(KeysTest, RefusesParallelArraysAndTooManyKeys) {
  const KeyGenerator index = Generator(R"({"a": 1, "b": 1})");
  Keys keys = Generate(index, R"({"a": [], "b": [1]})");
  EXPECT_EQ(keys.unindexable(), Unindexable::kParallelArrays);
  EXPECT_TRUE(keys.empty());

  const auto with_array = [&](size_t elements, size_t other_bytes) {
    bson::Builder document;
    document.Add("b", std::string_view(std::string(other_bytes, 'x'))).OpenArray("a");
    for (size_t i = 0; i < elements; ++i) document.Push(uint64_t{i});
    index.Generate(document.Close().Finish(), keys);
    return keys.unindexable();
  };
  EXPECT_EQ(with_array(kMaxKeysPerDocument + 1, 0), Unindexable::kTooManyKeys);
  EXPECT_EQ(with_array(100, 1 << 20), Unindexable::kTooManyKeys);
  EXPECT_EQ(with_array(kMaxKeysPerDocument, 0), Unindexable::kNo);
  EXPECT_EQ(keys.size(), kMaxKeysPerDocument);
}

// {m: a long string, a: [{v: 0, n: 0}, {v: 1, n: 1}, {v: 2.0, n: 2}, {v: 0, n: 3}, ...]}
bson::Document LongTextBesideThreeValues(int elements) {
  bson::Builder document;
  document.Add("m", std::string_view(std::string(1 << 20, 'x'))).OpenArray("a");
  for (int i = 0; i < elements; ++i) {
    document.PushOpen();
    i % 2 == 0 ? document.Add("v", i % 3) : document.Add("v", 1.0 * (i % 3));
    document.Add("n", i).Close();
  }
  return document.Close().Finish();
}

TEST(KeysTest, EqualKeysCountOnce) {
  const KeyGenerator index = Generator(R"({"m": 1, "a.v": -1})");
  Keys few, many;
  index.Generate(LongTextBesideThreeValues(3), few);
  index.Generate(LongTextBesideThreeValues(2 * kMaxKeysPerDocument), many);
  ASSERT_EQ(many.size(), 3);
  for (size_t i = 0; i < 3; ++i) EXPECT_TRUE(many[i] == few[i]);
}

TEST(KeysTest, ASortKeyEncodesALongFieldOnceAndObeysItsOperation) {
  const bson::Document document = LongTextBesideThreeValues(200'000);
  const KeyGenerator order(FromJson(R"({"m": 1, "a.v": -1, "a.n": -1})").view());
  Keys keys;
  order.Generate(document, keys);
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(bson::ToJson(order.KeyValues(keys[0]).view()["a.n"]), "199997");
  Operation killed;
  killed.Kill();
  EXPECT_THROW(order.Generate(document, keys, {.op = &killed}), Error);
}

// Searching the wide element once for each of the others would pass over 200 GB.
TEST(KeysTest, AFieldAtAPositionIsNotSearchedAgainForEachElement) {
  bson::Builder document;
  document.OpenArray("a").PushOpen();
  for (int i = 0; i < 200'000; ++i) document.Add(fmt::format("f{}", i), i);
  document.Close();
  for (int i = 0; i < 90'000; ++i) document.PushOpen().Add("c", i).Close();
  Keys keys;
  Generator(R"({"a.0.b": 1, "a.c": 1})").Generate(document.Close().Finish(), keys);
  EXPECT_EQ(keys.size(), 90'001);
}

// Only large documents are compared.
bson::Document Padded(std::string_view fields) {
  return FromJson(fmt::format(R"({{{}, "memo": "{:2000}"}})", fields, ""));
}

TEST(KeysTest, AChangeBesideAnIndexedPathKeepsTheKeys) {
  const bson::Document before = Padded(R"("l": [{"s": 1, "q": 1}, {"s": 2, "q": 1}])");
  const bson::Document after = Padded(R"("l": [{"s": 1, "q": 1}, {"n": 0, "s": 2, "q": 25.5}])");
  EXPECT_TRUE(Generator(R"({"l.s": 1, "x": 1})").KeepsKeys(before, after));
  EXPECT_FALSE(Generator(R"({"l.s": 1, "l.q": 1})").KeepsKeys(before, after));
  EXPECT_FALSE(Generator(R"({"l": 1})").KeepsKeys(before, after));
  EXPECT_FALSE(Generator(R"({"l.1.q": 1})").KeepsKeys(before, after));
  EXPECT_FALSE(Generator(R"({"l.s": 1})", R"(, "partialFilterExpression": {"l.q": {"$gt": 9}})")
                   .KeepsKeys(before, after));
}

TEST(KeysTest, KeptKeysAreTheSameKeys) {
  std::vector<std::string> values = {"1", "2", "[]", "{}"};
  for (int depth = 0; depth < 2; ++depth) {
    for (const std::string& value : std::vector(values)) {
      for (const std::string_view form :
           {"[{0}]", "[{0}, 1]", R"({{"a": {0}}})", R"({{"b": {0}, "a": 1}})", R"({{"0": {0}}})",
            R"([{{"a": {0}}}, {{"b": {0}}}])"}) {
        values.push_back(fmt::format(fmt::runtime(form), value));
      }
    }
  }
  std::vector<bson::Document> documents;
  documents.reserve(values.size());
  for (const std::string& value : values) documents.push_back(Padded(R"("a": )" + value));
  const auto outcome = [](const KeyGenerator& generator, bson::View document) {
    Keys keys;
    generator.Generate(document, keys);
    std::vector<std::string> all;
    all.reserve(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) all.emplace_back(keys[i]);
    return std::tuple(all, std::string(keys.hint()), keys.multikey(), keys.unindexable());
  };
  for (const char* key : {R"({"a": 1})", R"({"a.a": 1})", R"({"a.a.a": 1})", R"({"a.0": 1})",
                          R"({"a.0.a": 1})", R"({"a.a": 1, "a.b": 1})"}) {
    for (const char* options :
         {"", R"(, "sparse": true)", R"(, "partialFilterExpression": {"a.b": 1})"}) {
      const KeyGenerator generator = Generator(key, options);
      for (const bson::Document& before : documents) {
        for (const bson::Document& after : documents) {
          if (!generator.KeepsKeys(before, after)) continue;
          ASSERT_EQ(outcome(generator, before), outcome(generator, after)) << key << options;
        }
      }
    }
  }
}

TEST(KeysTest, KeyValuesKeepTheDocumentsTypes) {
  const KeyGenerator index = Generator(R"({"a": 1})");
  const char* document = R"({"a": {"$numberDecimal": "1.50"}})";
  EXPECT_EQ(index.KeyValues(FromJson(document), Generate(index, document)[0]), FromJson(document));
}

// These bytes are on disk.
TEST(HintTest, TheEncodingIsFrozen) {
  const KeyGenerator index = Generator(R"({"a": 1, "b": -1})");
  const auto hint = [&](const char* document) { return Hex(Generate(index, document).hint()); };
  EXPECT_EQ(hint(R"({"a": 1, "b": "x"})"), "");
  EXPECT_EQ(hint(R"({"b": 1.0, "a": {"$numberLong": "1"}})"), "0902");
  EXPECT_EQ(hint(R"({"a": {"$numberDecimal": "1.50"}})"), "03feff04");
  EXPECT_EQ(hint(R"({"a": [1, 2]})"), "06");
  EXPECT_EQ(hint(R"({"a": {}})"), "07");
}

TEST(HintTest, RebuildsExactlyOrNotAtAll) {
  const KeyGenerator index = Generator(R"({"a": 1, "b": -1, "c": 1})");
  test::RandomBson random(4);
  Keys keys;
  std::string rebuilt;
  int count = 0;
  for (int i = 0; i < 50'000; ++i) {
    bson::Builder builder;
    for (const char name : random.Pick<std::string_view>({"abc", "cab", "bac", "ca", "b", ""})) {
      builder.Add({&name, 1}, (random.OneIn(2) ? random.Number() : random.Any()).value());
    }
    const bson::Document document = builder.Finish();
    index.Generate(document, keys);
    if (keys.empty() || !Rebuild(index.fields(), keys[0], keys.hint(), rebuilt)) continue;
    ASSERT_EQ(Hex(rebuilt), Hex(document.bytes())) << i;
    ++count;
  }
  EXPECT_GT(count, 25'000);
}

}  // namespace
}  // namespace underway::index
