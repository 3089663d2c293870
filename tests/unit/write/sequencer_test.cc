// Drafts in orders that concurrent clients reach only by chance, on a set of one member.
#include "write/sequencer.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "log/mark.h"
#include "member/member.h"
#include "support/temp_dir.h"
#include "unit/write/lone_member.h"
#include "write/sessions/sessions.h"
#include "write/writer.h"

namespace underway::write {
namespace {

class SequencerTest : public testing::Test {
 protected:
  SequencerTest() {
    while (term() == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  ~SequencerTest() override {
    member_.Stop();
    std::filesystem::remove(log::Mark::PathFor(member_.options().self));
  }

  Term term() { return member_.replica().WritableTerm(); }

  void Commit(Draft& draft) {
    const Sequenced sequenced = draft.Submit();
    ASSERT_EQ(sequenced.verdict, Verdict::kAccepted);
    std::promise<bool> committed;
    member_.replica().AwaitCommitted(
        term(), sequenced.position,
        [&](const std::optional<Error>& error) { committed.set_value(!error); });
    ASSERT_TRUE(committed.get_future().get());
  }

  void Fill(size_t entries, size_t bytes_each) {
    for (size_t i = 0; i < entries; ++i) {
      Draft draft(sequencer_, term(), "db.c");
      draft.StageSession("filler", std::string(bytes_each, 'x'));
      Commit(draft);
    }
  }

  // Writes until the tail no longer reaches back to any draft that is open now.
  void Outrun() { Fill(18, kMaxTailBytes / 16); }

  test::TempDir dir_;
  member::Member member_{test::LoneMember(dir_.path(), 256 << 20)};
  Sequencer sequencer_{member_.store(), member_.replica()};
};

TEST_F(SequencerTest, ATransactionsOlderCatalogDoesNotReplaceTheRulesOfOtherWrites) {
  std::promise<bool> made;
  member_.writer().Change(catalog::CreateCollection{"db.c"},
                          [&](const ChangeOutcome& outcome) { made.set_value(!outcome.error); });
  ASSERT_TRUE(made.get_future().get());
  const Draft before(sequencer_, term(), "db.c");
  catalog::Catalog older;
  older.collections.Put(
      "db.c", std::make_shared<const catalog::Collection>(before.basis().rules->collection()));
  ASSERT_NE(sequencer_.RulesFor(older, "db.c"), before.basis().rules);
  EXPECT_EQ(Draft(sequencer_, term(), "db.c").basis().rules, before.basis().rules);
}

TEST_F(SequencerTest, TheRulesOfADroppedCollectionLastOnlyAsLongAsTheirUse) {
  catalog::Catalog older;
  catalog::Apply(older, catalog::CreateCollection{"db.gone"}, 0);
  const std::weak_ptr<const Rules> rules = sequencer_.RulesFor(older, "db.gone");
  EXPECT_TRUE(rules.expired());
  EXPECT_NE(sequencer_.RulesFor(older, "db.gone"), nullptr);
}

TEST_F(SequencerTest, AnAttemptThatWasOutrunDoesNotRepeatItsRetry) {
  const Retry retry{"session", 1};
  const std::vector<StatementResult> results{{.matched = 1}};
  Draft slow(sequencer_, term(), "db.c");
  ASSERT_FALSE(Recall(slow, retry, 0));
  {
    Draft again(sequencer_, term(), "db.c");
    Remember(again, retry, 0, results);
    Commit(again);
  }
  Outrun();
  ASSERT_THROW(Feed(sequencer_, slow.basis(), nullptr), Wait);

  slow.Renew();
  Remember(slow, retry, 0, results);
  EXPECT_EQ(slow.Submit().verdict, Verdict::kConflict);
  EXPECT_TRUE(Recall(slow, retry, 0));
}

TEST_F(SequencerTest, EntriesThatNobodyNeedsDoNotCountAgainstADraft) {
  {
    const Draft earlier(sequencer_, term(), "db.c");
    Fill(120, kMaxTailBytes / 128);
  }
  Draft slow(sequencer_, term(), "db.c");
  Fill(3, kMaxTailBytes / 8);
  slow.StageSession("slow", "x");
  EXPECT_EQ(slow.Submit().verdict, Verdict::kAccepted);
}

TEST_F(SequencerTest, BorrowersShareAnEntryButForThoseThatConflict) {
  Draft lender(sequencer_, term(), "db.c");
  const Caller refused{.authorize = [](const auto&) { Fail(Code::kUnauthorized, "no"); }};
  std::deque<Draft> drafts;
  std::vector<Draft*> group;
  for (const std::string key : {"a", "a", "stale", "refused", "b"}) {
    Draft& draft = drafts.emplace_back(lender, key == "refused" ? &refused : nullptr);
    ASSERT_FALSE(draft.GetSession(key));
    draft.StageSession(key, std::to_string(group.size()));
    group.push_back(&draft);
  }
  Draft rival(sequencer_, term(), "db.c");
  rival.StageSession("stale", "rival");
  const Position before = rival.Submit().position;

  EXPECT_EQ(lender.SubmitBorrowers(group), before + 1);
  EXPECT_EQ(group, (std::vector<Draft*>{&drafts[0], nullptr, nullptr, nullptr, &drafts[4]}));
  while (member_.store().Current()->position() <= before) std::this_thread::yield();
  EXPECT_EQ(member_.store().Current()->SessionRecord("a"), "0");
  EXPECT_EQ(member_.store().Current()->SessionRecord("stale"), "rival");
  EXPECT_EQ(member_.store().Current()->SessionRecord("refused"), std::nullopt);
  EXPECT_EQ(member_.store().Current()->SessionRecord("b"), "4");
}

TEST_F(SequencerTest, ConcurrentIncrementsAreNotLost) {
  constexpr int kThreads = 4;
  constexpr int kIncrements = 3000;
  constexpr int kCounters = 50;
  const auto read = [](Draft& draft, int counter) {
    return std::stoi(draft.GetSession(std::to_string(counter)).value_or("0"));
  };
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int done = 0; done < kIncrements;) {
        Draft draft(sequencer_, term(), "db.c");
        const int counter = done % kCounters;
        draft.StageSession(std::to_string(counter), std::to_string(read(draft, counter) + 1));
        if (draft.Submit().verdict == Verdict::kAccepted) ++done;
      }
    });
  }
  threads.clear();
  Draft draft(sequencer_, term(), "db.c");
  for (int counter = 0; counter < kCounters; ++counter) {
    EXPECT_EQ(read(draft, counter), kThreads * kIncrements / kCounters);
  }
}

}  // namespace
}  // namespace underway::write
