// Rules that the recorded cases in tests/cases do not reach: limits, `_id`, and wide updates.
#include "update/update.h"

#include <gtest/gtest.h>

#include "base/types.h"
#include "bson/builder.h"
#include "filter/filter.h"
#include "support/literals.h"
#include "update/stored.h"

namespace underway::update {
namespace {

using bson::Document;
using test::Doc;
using test::Exactly;
using test::ThrownCode;
using test::Val;

Document Updated(bson::View old, const std::string& spec, const std::string& filters = "[]") {
  return Update::Parse(Val(spec), Doc(filters)).Apply(old, {});
}

int Failure(const std::string& old, const std::string& spec, const std::string& filters = "[]") {
  return ThrownCode([&] { Updated(Doc(old), spec, filters); });
}

Document Upserted(const std::string& query, const std::string& spec) {
  return Update::Parse(Val(spec)).Upsert(filter::Filter::Parse(Doc(query)));
}

std::string Path(int parts) {
  std::string path = "a";
  while (--parts > 0) path += ".a";
  return path;
}

TEST(Update, NewFieldsFollowInTheOrderOfTheirNames) {
  EXPECT_EQ(Exactly(Updated(Doc("{'_id': 1, 'z': 0}"),
                            "{'$set': {'b': 1, '10': 1, 'z': 1}, '$inc': {'9': 1, 'a': 1}}")),
            Exactly(Doc("{'_id': 1, 'z': 1, '9': 1, '10': 1, 'a': 1, 'b': 1}")));
}

TEST(Update, AWideUpdateFindsEveryField) {
  bson::Builder old;
  bson::Builder expected;
  std::string spec = "{'$inc': {'_id': 0";
  old.Add("_id", 0);
  expected.Add("_id", 0);
  for (int i = 200; i > 0; --i) {
    const std::string name = std::to_string(i) + (i % 2 == 0 ? "" : "a");
    old.Add(name, i);
    expected.Add(name, i + 1);
    spec += ", '" + name + "': 1";
  }
  EXPECT_EQ(Exactly(Updated(old.Finish(), spec + "}}")), Exactly(expected.Finish()));
}

TEST(Update, ArrayFiltersMayMeetButNotConflict) {
  const std::string old = "{'_id': 1, 'l': [{'q': 1}, {'q': 5}]}";
  const std::string filters = "[{'big.q': {'$gt': 2}}]";
  EXPECT_EQ(Exactly(Updated(Doc(old), "{'$set': {'l.$[big].b': 1, 'l.$[].a': 2}}", filters)),
            Exactly(Doc("{'_id': 1, 'l': [{'q': 1, 'a': 2}, {'q': 5, 'a': 2, 'b': 1}]}")));
  EXPECT_EQ(Failure(old, "{'$set': {'l.$[big].q': 1, 'l.$[].q': 2}}", filters), 40);
  EXPECT_EQ(Failure(old, "{'$set': {'l': 1}}", filters), 9);
}

TEST(Update, PullTellsConditionsOnFieldsFromThoseOnElements) {
  const Document old = Doc("{'_id': 1, 'l': [{'$ref': 'c', '$id': 1}, {'q': 1}, 5]}");
  EXPECT_EQ(Exactly(Updated(old, "{'$pull': {'l': {'$id': 1}}}")),
            Exactly(Doc("{'_id': 1, 'l': [{'q': 1}, 5]}")));
  EXPECT_EQ(Exactly(Updated(old, "{'$pull': {'l': {'$comment': 'all documents'}}}")),
            Exactly(Doc("{'_id': 1, 'l': [5]}")));
}

TEST(Update, ResultsAreBounded) {
  EXPECT_EQ(Failure("{'_id': 1, 'a': []}", "{'$set': {'a.2000000000': 1}}"), 34);
  EXPECT_EQ(Failure("{'_id': 1, 'a': [[], [], [], []]}", "{'$set': {'a.$[].1400000': 1}}"), 10334);
  EXPECT_EQ(Failure("{'_id': 1}", "{'$set': {'" + Path(180) + "': 1}}"), 0);
  EXPECT_EQ(Failure("{'_id': 1}", "{'$set': {'" + Path(180) + "': {}}}"), 15);
  EXPECT_EQ(Failure("{'_id': 1}", "{'$set': {'" + Path(100'000) + "': 1}}"), 15);
  const Document large = bson::Builder().Add("_id", 1).Add("a", std::string(9 << 20, 'x')).Finish();
  EXPECT_EQ(ThrownCode([&] { Updated(large, "[{'$set': {'b': '$a'}}]"); }), 10334);
  EXPECT_EQ(ThrownCode([&] { Updated(large, "{'$rename': {'a': '0'}}"); }), 0);
}

TEST(Update, NoFormChangesTheId) {
  for (const char* spec : {"{'$set': {'_id': 2}}", "{'$unset': {'_id': 1}}",
                           "{'$rename': {'_id': 'a'}}", "{'_id': 2}", "[{'$set': {'_id': 2}}]"}) {
    EXPECT_EQ(Failure("{'_id': 1}", spec), 66) << spec;
  }
  EXPECT_EQ(Exactly(Updated(Doc("{'_id': 1}"), "[{'$replaceWith': {'a': 1}}]")),
            Exactly(Doc("{'_id': 1, 'a': 1}")));
}

TEST(Update, CurrentDateTakesTheClock) {
  const int64_t before = WallMillis();
  const Document result = Updated(Doc("{'_id': 1}"), "{'$currentDate': {'d': true}}");
  ASSERT_EQ(result["d"].type(), bson::Type::kDate);
  EXPECT_NEAR(result["d"].AsDate(), before, 600'000);
}

TEST(Upsert, GeneratesOrChecksTheId) {
  const Document generated = Upserted("{'a': 1}", "{'$set': {'b': 2}}");
  EXPECT_EQ(generated.view().front().name, "_id");
  EXPECT_EQ(generated["_id"].type(), bson::Type::kObjectId);
  EXPECT_EQ(ThrownCode([] { Upserted("{}", "{'$set': {'_id': [1]}}"); }), 53);
  EXPECT_EQ(ThrownCode([] { Upserted("{'_id': 1}", "{'_id': 2}"); }), 66);
  EXPECT_EQ(ThrownCode([] { Upserted("{'a': 1, 'a.b': 2}", "{'$set': {'c': 1}}"); }), 54);
}

TEST(Upsert, TakesTheFieldNamesThatAnInsertTakes) {
  for (const char* update : {"{'a': 1, '$schema': 2}", "{'$set': {'a': 1, '$schema': 2}}"}) {
    EXPECT_FALSE(Upserted("{'_id': 1}", update)["$schema"].missing()) << update;
  }
  EXPECT_NE(ThrownCode([] { Upserted("{'_id': 1}", "{'$set': {'$': 2}}"); }), 0);
  EXPECT_NE(ThrownCode([] { Upserted("{'_id': 1}", "{'$set': {'$[]': 2}}"); }), 0);
}

TEST(ForInsert, PutsOneValidIdFirst) {
  EXPECT_EQ(Exactly(ForInsert(Doc("{'a': 1, '_id': 2}"))), Exactly(Doc("{'_id': 2, 'a': 1}")));
  EXPECT_EQ(ThrownCode([] { ForInsert(Doc("{'_id': 1, '_id': 2}")); }), 2);
  EXPECT_EQ(ThrownCode([] { ForInsert(Doc("{'_id': {'$a': 1}}")); }), 52);
  EXPECT_EQ(ThrownCode([] { ForInsert(Doc("{'_id': '" + std::string(kMaxIdBytes, 'x') + "'}")); }),
            53);
}

}  // namespace
}  // namespace underway::update
