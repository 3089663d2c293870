#include "query/sort.h"

#include <algorithm>

#include "bson/builder.h"
#include "bson/json.h"
#include "support/random_bson.h"
#include "unit/query/fixture.h"

namespace underway::query {
namespace {

using bson::Document;
using bson::FromJson;

std::vector<Document> Unsorted() {
  test::RandomBson random(5);
  std::vector<Document> documents;
  for (int i = 0; i < 3000; ++i) {
    // Some are larger than a spilled run's buffer.
    const std::string padding(random.OneIn(500) ? 300'000 : random.Below(50), 'x');
    documents.push_back(
        bson::Builder().Add("k", random.Below(100)).Add("i", i).Add("p", padding.c_str()).Finish());
  }
  return documents;
}

void AddAll(Sorter& sorter, const std::vector<Document>& documents) {
  SortKey key(FromJson(R"({"k": -1})"));
  for (const Document& document : documents) sorter.Add(key.Of(document), document);
}

TEST(SorterTest, IsStableInMemoryAndOnDisk) {
  const test::TempDir directory;
  const std::vector<Document> documents = Unsorted();
  for (const size_t memory : {size_t{10'000}, kQueryMemoryBytes}) {
    for (const int64_t limit : {0, 1, 40, 1000}) {
      std::vector<Document> expected = documents;
      std::ranges::sort(expected, {}, [](const Document& document) {
        return std::pair(-document["k"].AsInt32(), document["i"].AsInt32());
      });
      if (limit != 0) expected.resize(limit);
      Sorter sorter(limit, {memory, directory.path().native()});
      AddAll(sorter, documents);
      EXPECT_TRUE(ReadAll(sorter) == expected) << memory << " bytes, limit " << limit;
      EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
    }
  }
}

TEST(SorterTest, FailsClearlyWithNowhereToSpill) {
  Sorter sorter(0, {.memory_bytes = 10'000});
  try {
    AddAll(sorter, Unsorted());
    FAIL();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kQueryExceededMemoryLimitNoDiskUseAllowed);
  }
}

TEST(SortKeyTest, AnArraySortsByItsLeastOrGreatestElement) {
  for (const auto& [order, same] : {std::pair(R"({"a": 1})", R"({"a": 1})"),
                                    std::pair(R"({"a": -1})", R"({"a": "long text"})")}) {
    SortKey key(FromJson(order));
    const std::string expected(key.Of(FromJson(same)));
    EXPECT_EQ(key.Of(FromJson(R"({"a": [5, "long text", 1, 3]})")), expected);
  }
}

TEST(SortKeyTest, SortsByTheFieldsOfAReference) {
  SortKey key(FromJson(R"({"owner.$id": 1})"));
  const std::string first(key.Of(FromJson(R"({"owner": {"$ref": "b", "$id": 1}})")));
  EXPECT_LT(first, key.Of(FromJson(R"({"owner": {"$ref": "a", "$id": 2}})")));
}

TEST(SortKeyTest, RefusesBadOrders) {
  for (const char* order : {R"({"a": 0})", R"({"a": "up"})", R"({"a.": 1})", R"({"$a": 1})",
                            R"({"a": {"$meta": "textScore"}})"}) {
    EXPECT_THROW(SortKey{FromJson(order)}, Error) << order;
  }
}

}  // namespace
}  // namespace underway::query
