// What writes hold comes out of the member's one budget.
#include <gtest/gtest.h>

#include "base/memory_account.h"
#include "base/memory_hold.h"
#include "store/layers/layer.h"
#include "unit/write/lone_writer.h"
#include "write/transactions/transaction.h"

namespace underway::write {
namespace {

class WriteMemoryTest : public LoneWriterTest {
 protected:
  WriteMemoryTest() { others_.Set(MemoryAccount::kDefaultBudgetBytes); }

  // Each is of 4 MiB.
  static bson::Document Large(int id) {
    return bson::Builder().Add("_id", id).Add("pad", std::string(4 << 20, 'x')).Finish();
  }

  Outcome InTransaction(const Retry& id, const bson::Document& document) {
    Operation operation;
    const auto run = [](const auto& start) {
      const auto done = std::make_shared<std::promise<Outcome>>();
      start([done](Outcome outcome) { done->set_value(std::move(outcome)); });
      return done->get_future().get();
    };
    run([&](const auto& done) { services_.transactions.Begin(id, operation, done); });
    Outcome outcome = run([&](const auto& done) {
      services_.transactions.Write({.ns = kNs, .statements = {{.document = document}}, .retry = id},
                                   operation, done);
    });
    services_.transactions.Leave(id, operation);
    return outcome;
  }

  MemoryHold others_;
};

TEST_F(WriteMemoryTest, ALargeStatementNeedsRoom) {
  for (int i = 0; i < 10; ++i) Insert({Large(i)});
  EXPECT_EQ(Change("{}", "{'$set': {'n': 1}}").error.value().code(), Code::kExceededMemoryLimit);
  EXPECT_EQ(Count("{'n': 1}"), 0);
  others_.Set(0);
  EXPECT_EQ(Change("{}", "{'$set': {'n': 1}}").modified, 10);
}

TEST_F(WriteMemoryTest, TransactionsGetOnlyTheirAssuredPart) {
  InsertRange(-1, 0);
  int admitted = 0;
  while (!InTransaction({std::to_string(admitted), 1}, Large(admitted)).overloaded) ++admitted;
  EXPECT_GT(admitted, 2);
  EXPECT_LT(admitted, 12);
}

TEST_F(WriteMemoryTest, ATransactionIsChargedForAllThatItsBranchHolds) {
  InsertRange(-1, 0);
  const bson::Document document =
      bson::Builder().Add("_id", 1).Add("pad", std::string(34'000, 'x')).Finish();
  store::Layer least(*member_.store().Current(), 0);
  least.Set(store::Family::kDocuments, {}, "key", document.bytes(), {});

  Transaction transaction(services_, term());
  Operation operation;
  const Statement insert{.document = document};
  transaction.Run(kNs, Action(Verb::kInsert, insert, {}), operation, [](const std::string&) {});
  EXPECT_GE(transaction.bytes(), document.bytes().size() + least.bytes());
}

TEST_F(WriteMemoryTest, AWriteThatCannotBeParsedForLackOfRoomWaits) {
  InsertRange(0, 1);
  bson::Builder filter;
  filter.Open("_id").OpenArray("$in");
  for (int i = 0; i < 200'000; ++i) filter.Push(i);
  const bson::Document spec = filter.Close().Close().Finish();
  const auto run = [&] {
    Operation operation;
    operation.MarkRefusable();
    const auto done = std::make_shared<std::promise<Outcome>>();
    Request request{.ns = kNs,
                    .verb = Verb::kDelete,
                    .statements = {{.filter = spec}},
                    .longest_wait = std::chrono::milliseconds(50)};
    std::make_shared<Execution>(services_, std::move(request), operation, [done](Outcome outcome) {
      done->set_value(std::move(outcome));
    })->Run();
    return done->get_future().get();
  };
  const Error error = run().error.value();
  EXPECT_TRUE(std::string_view(error.what()).starts_with("timed out")) << error.what();
  EXPECT_EQ(Count("{}"), 1);
  others_.Set(0);
  EXPECT_EQ(run().results.at(0).matched, 1);
}

}  // namespace
}  // namespace underway::write
