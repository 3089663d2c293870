// What a request holds is charged to its account, and given back as soon as it can be.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "aggregate/pipeline.h"
#include "base/memory_account.h"
#include "bson/builder.h"
#include "support/applied_store.h"
#include "support/literals.h"
#include "support/temp_dir.h"

namespace underway::aggregate {
namespace {

using test::Doc;
using test::ThrownCode;

constexpr size_t kMebibyte = 1 << 20;
constexpr int kDocuments = 8;
constexpr int kTooMuchMemory = 146;
constexpr int kOverloaded = 262;

std::string Repeated(std::string_view item, int times) {
  std::string list;
  for (int i = 0; i < times; ++i) list += (i == 0 ? "" : ", ") + fmt::format(fmt::runtime(item), i);
  return list;
}

// The request has 16 MiB left. Each document has 1 MiB.
class MemoryTest : public testing::Test {
 protected:
  MemoryTest() {
    store_.CommitIndex("d.files", test::Spec("a_1", R"({"a": 1})"));
    const std::string text(kMebibyte, 'x');
    for (int i = 0; i < kDocuments; ++i) {
      store_.Put("d.files", {bson::Builder().Add("_id", i).Add("a", i).Add("text", text).Finish()});
    }
    op_.MarkRefusable();
    op_.memory()->Take(kTaken);
  }
  ~MemoryTest() override {
    op_.memory()->Return(kTaken);
    MemoryAccount::SetBudget(MemoryAccount::kDefaultBudgetBytes);
  }

  int64_t Count(const std::string& stages, bool may_spill = true) {
    const Operation::Scope scope(op_);
    const std::string spill = may_spill ? directory_.path() : "";
    const bson::Document let = bson::Builder().Add("v", std::string(100'000, 'v')).Finish();
    const auto pipeline = Open(
        store_.Current(), "d.files", Doc("[" + stages + "]"),
        {.variables = expr::Variables::FromLet(let), .sort_options = {.spill_directory = spill}});
    int64_t count = 0;
    while (pipeline->Next(op_)) ++count;
    return count;
  }

  static constexpr size_t kTaken = MemoryAccount::kMaxBytes - 16 * kMebibyte;
  test::TempDir directory_;
  test::AppliedStore store_{directory_.path() / "store"};
  Operation op_;
};

TEST_F(MemoryTest, ALongPipelineHoldsLittleMoreThanOneStageDoes) {
  for (const char* stage :
       {"{{'$set': {{'n': {}}}}}", "{{'$set': {{'n': {}}}}}, {{'$skip': 0}}",
        "{{'$sort': {{'a': -1}}}}",
        "{{'$lookup': {{'from': 'none', 'localField': 'a', 'foreignField': 'a', 'as': 'j'}}}}",
        "{{'$group': {{'_id': '$_id', 'text': {{'$first': '$text'}}}}}}"}) {
    EXPECT_EQ(Count("{'$set': {'n': 0}}, " + Repeated(stage, 24)), kDocuments) << stage;
  }
}

TEST_F(MemoryTest, ASortOrGroupSpillsEarlyWhenMemoryIsShort) {
  const std::string three_times = "{'$unionWith': 'files'}, {'$unionWith': 'files'}, ";
  for (const char* stage :
       {"{'$sort': {'a': 1}}", "{'$group': {'_id': {'$rand': {}}, 'text': {'$last': '$text'}}}"}) {
    EXPECT_EQ(Count(three_times + stage), 3 * kDocuments);
    EXPECT_EQ(ThrownCode([&] { Count(three_times + stage, false); }), kTooMuchMemory);
  }
}

TEST_F(MemoryTest, WhatWouldMultiplyItsInputIsRefusedAndCostsNothingLater) {
  const std::string name(100'000, 'n');
  const std::string fields = Repeated("'f{}': 1", 200);
  const std::string many = "{'$range': [0, 100000]}";
  std::string nested = many;
  for (int i = 0; i < 4; ++i) nested = fmt::format("{{'$setUnion': [{}, {}]}}", many, nested);
  const std::vector<std::string> pipelines = {
      "{'$match': {'$expr': {'$or': [" + Repeated("{{'$eq': ['$a', '$$v']}}", 200) + "]}}}",
      "{'$match': {'$expr': {'$in': ['$" + name + "', [" + Repeated("{}", 200) + "]]}}}",
      "{'$match': {'" + name + "': {'$elemMatch': {" + fields + "}}}}",
      "{'$match': {'" + name + "': {'$all': [" + Repeated("{}", 200) + "]}}}",
      "{'$project': {'" + name + "': {" + fields + "}}}",
      "{'$limit': 1}, {'$project': {'n': {'$size': " + nested + "}}}",
      "{'$set': {'a': [{'$literal': {'$gt': 1}}, " + Repeated("{}", 200) +
          "]}}, {'$lookup': {'from': 'none', 'localField': 'a', 'foreignField': '" + name +
          "', 'as': 'j'}}",
      Repeated("{{'$set': {{'l': [1]}}}}, {{'$unwind': '$l'}}", 24)};
  for (const std::string& stages : pipelines) {
    EXPECT_EQ(ThrownCode([&] { Count(stages); }), kTooMuchMemory) << stages.substr(0, 60);
    EXPECT_NO_THROW(op_.memory()->Take(16 * kMebibyte));
    op_.memory()->Return(16 * kMebibyte);
  }
}

TEST_F(MemoryTest, AScanReadsNothingAheadWhenMemoryIsShort) {
  store_.Change(catalog::CreateCollection{"d.many"});
  const std::string text(500, 'x');
  std::vector<bson::Document> documents(16'000);
  int id = 0;
  for (auto& each : documents) each = bson::Builder().Add("_id", id++).Add("t", text).Finish();
  store_.Put("d.many", documents);
  store_.store().Barrier();
  const Operation::Scope scope(op_);
  const auto scan = Open(store_.Current(), "d.many", Doc("[{'$match': {'t': {'$ne': ''}}}]"));
  for (int i = 0; i < 5000; ++i) ASSERT_TRUE(scan->Next(op_));
  EXPECT_LT(scan->Park(), kMebibyte);
}

TEST_F(MemoryTest, EachIndexsBoundsAreChargedAndALongListBecomesARange) {
  store_.Change(catalog::CreateCollection{"d.many"});
  for (int i = 0; i < 6; ++i) {
    store_.CommitIndex(
        "d.many", test::Spec(fmt::format("i{}", i), fmt::format(R"({{"a": 1, "f{}": 1}})", i)));
  }
  store_.Put("d.many", {Doc("{'_id': 1, 'a': 2}"), Doc("{'_id': 2, 'a': 2.5}")});
  const Operation::Scope scope(op_);
  const auto open = [&](int values) {
    const std::string match = "[{'$match': {'a': {'$in': [" + Repeated("{}", values) + "]}}}]";
    return Open(store_.Current(), "d.many", Doc(match));
  };
  EXPECT_EQ(open(30'000)->Count(op_), 1);
  const auto planned = open(5000);
  EXPECT_GT(op_.memory()->bytes() - kTaken, 2 * kMebibyte);
}

TEST_F(MemoryTest, PastTheMembersBudgetOnlyALargeReadIsAnOverload) {
  MemoryAccount::SetBudget(kTaken);
  EXPECT_EQ(ThrownCode([&] { Count("{'$set': {'n': 1}}"); }), kOverloaded);
  EXPECT_EQ(Count("{'$project': {'a': 1}}, {'$sort': {'a': 1}}"), kDocuments);
  MemoryAccount write(false);
  EXPECT_NO_THROW(write.Take(kMebibyte));
  write.Return(kMebibyte);
}

}  // namespace
}  // namespace underway::aggregate
