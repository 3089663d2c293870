// Work that is slower than the tail's reach. Here the tail keeps no applied entry at all.
#include <gtest/gtest.h>

#include "bson/key.h"
#include "store/store.h"
#include "unit/write/lone_writer.h"
#include "write/transactions/transaction.h"

namespace underway::write {
namespace {

using test::Doc;
using test::Val;

class OutrunTest : public LoneWriterTest {
 protected:
  OutrunTest() : LoneWriterTest(kNewestSetVersion, /*tail_bytes=*/1) { InsertRange(0, 10); }

  void WriteElsewhere() { Insert({Doc("{}")}, "db.other"); }
  void Outrun() {
    for (int i = 0; i < 3; ++i) WriteElsewhere();
  }
  std::jthread KeepWritingElsewhere() {
    Outrun();
    return std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) WriteElsewhere();
    });
  }

  Position Note(const char* key) {
    Draft draft(services_.sequencer, term(), "");
    draft.StageSession(key, "x");
    return draft.Submit().position;
  }

  // Of a draft that follows, has read document 1 and the session record "a", and is then outrun.
  Verdict VerdictAfter(const std::function<void()>& meanwhile) {
    Draft draft(services_.sequencer, term(), kNs);
    draft.Follow();
    EXPECT_TRUE(draft.Get(bson::Key(Val("1"))));
    EXPECT_FALSE(draft.GetSession("a"));
    meanwhile();
    Outrun();
    return draft.Submit().verdict;
  }
};

TEST_F(OutrunTest, ADraftThatFollowsIsJudgedByWhatItRead) {
  EXPECT_EQ(VerdictAfter([&] { Change("{'_id': 2}", ""), Note("b"); }), Verdict::kAccepted);
  EXPECT_EQ(VerdictAfter([&] { Change("{'_id': 1}", "{'$inc': {'n': 1}}"); }), Verdict::kConflict);
  EXPECT_EQ(VerdictAfter([&] { Note("a"); }), Verdict::kConflict);
}

TEST_F(OutrunTest, ASlowStatementEnds) {
  const std::jthread others = KeepWritingElsewhere();
  const std::string slow =
      "[{'$set': {'n': {'$size': {'$map': {'input': {'$range': ['$n', 300000]}, 'in': 0}}}}}]";
  EXPECT_EQ(Change("{'_id': 1}", slow).modified, 1);
  const bson::Document filter = Doc("{'_id': {'$gt': 8}}");
  const bson::OwnedValue update = Val(slow);
  const Statement planned{.filter = filter, .update = update};
  EXPECT_EQ(Write({.ns = kNs, .verb = Verb::kUpdate, .statements = {planned}}).modified, 1);
}

TEST_F(OutrunTest, ALargeCommitEnds) {
  constexpr int kInserts = 20'000;
  Operation operation;
  const Operation::Scope scope(operation);
  Transaction transaction(services_, term());
  for (int i = 0; i < kInserts; ++i) {
    const bson::Document document = bson::Builder().Add("_id", 10 + i).Finish();
    const Statement insert{.document = document};
    transaction.Run(kNs, Action(Verb::kInsert, insert, {}), operation, [](const std::string&) {});
  }
  Outrun();
  std::optional<Position> position;
  for (int attempt = 0; attempt < 20 && !position; ++attempt) {
    const std::jthread others([this] { Outrun(), Outrun(); });
    try {
      position = transaction.Commit({"session", 1}, nullptr, operation);
    } catch (const Wait&) {
      continue;
    }
  }
  ASSERT_TRUE(position);
  Await([&] { return member_.replica().applied() >= *position; });
  EXPECT_EQ(Count("{}"), 10 + kInserts);
}

TEST_F(OutrunTest, WritersWaitWhileUnappliedEntriesFillTheTail) {
  Position last = 0;
  member_.store().Run([&](store::Step&) {  // Nothing is applied meanwhile.
    Note("a");
    last = Note("b");
    EXPECT_THROW(services_.sequencer.AwaitRoom(term()), Wait);
  });
  Await([&] { return member_.replica().applied() >= last; });
  EXPECT_NO_THROW(services_.sequencer.AwaitRoom(term()));
}

}  // namespace
}  // namespace underway::write
