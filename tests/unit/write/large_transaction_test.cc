#include "unit/write/lone_writer.h"
#include "write/transactions/transaction.h"

#include "bson/key.h"
#include "support/applied_store.h"

namespace underway::write {
namespace {

using LargeTransactionTest = LoneWriterTest;

// Each write logs its collection's name, its document, its image and its old indexed fields.
TEST_F(LargeTransactionTest, OneThatWritesByTurnsWithinTheLimitsFitsAnEntry) {
  constexpr int kEach = 38'000;
  const std::array names = {"d." + std::string(250, 'a'), "d." + std::string(250, 'b')};
  const auto change = [&](catalog::Change body) {
    const Position position =
        services_.sequencer.LogChange(term(), {.body = std::move(body)}, names);
    Await([&] { return member_.replica().applied() >= position; });
  };
  std::vector<bson::Document> documents(kEach);
  for (int id = 0; bson::Document & document : documents) {
    document =
        bson::Builder().Add("_id", id++).Add("text", std::string(185, 't')).Add("n", 0).Finish();
  }
  for (const std::string& ns : names) {
    change(catalog::CreateCollection{.ns = ns, .keeps_images = true});
    change(catalog::StartBuild{ns, {test::Spec("text", R"({"text": 1})")}});
    change(catalog::CommitJob{member_.store().Current()->Find(ns)->definition().indexes[0].job});
    Insert(documents, ns.c_str());
  }

  Operation operation;
  const Operation::Scope scope(operation);
  Transaction transaction(services_, term());
  const bson::OwnedValue update = test::Val(R"({"$inc": {"n": 1}})");
  for (int id = 0; id < kEach; ++id) {
    const bson::Document filter = bson::Builder().Add("_id", id).Finish();
    const Statement statement{.filter = filter, .update = update};
    const Action action(Verb::kUpdate, statement, {});
    for (const std::string& ns : names) transaction.Run(ns, action, operation, [](const auto&) {});
  }
  std::optional<Position> position;
  while (!position) {
    try {
      position = transaction.Commit({"session", 1}, nullptr, operation);
    } catch (const Wait&) {
      continue;
    }
  }
  Await([&] { return member_.replica().applied() >= *position; });
  const auto snapshot = member_.store().Current();
  store::Record last;
  ASSERT_TRUE(snapshot->Find(names[1])->FindById(bson::Key(documents.back()["_id"]), last));
  EXPECT_EQ(last.document()["n"].AsInt32(), 1);
}

}  // namespace
}  // namespace underway::write
