#include <gtest/gtest.h>

#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway::apply {
namespace {

TEST(AppliedHistory, TheStoreKnowsTheIdOfEveryPositionAfterARestart) {
  const History old{7, Term(1), 0}, first{7, Term(1), 11}, second{7, Term(3), 22};
  std::vector<Committed> entries;
  for (const History& history : {old, old, first, first, first, second, second}) {
    entries.push_back({.position = Position(entries.size() + 1), .history = history});
  }
  for (size_t batch = 1; batch < entries.size(); ++batch) {
    const test::TempDir dir;
    for (const auto part : {std::span(entries).first(batch), std::span(entries).subspan(batch)}) {
      test::AppliedStore db(dir.path());
      db.applier().Apply(part);
      EXPECT_EQ(db.Current()->history(), part.back().history);
      db.store().Run([](store::Step& step) { step.PutJobRecord("key", "a job's step"); });
      db.store().Barrier();
    }
    const test::AppliedStore db(dir.path());
    EXPECT_EQ(db.Current()->history(), second);
    for (const Committed& entry : entries) {
      EXPECT_EQ(db.Current()->HistoryIdAt(entry.position), entry.history.id);
    }
    EXPECT_EQ(db.Current()->HistoryIdAt(entries.back().position + 1), 0);
  }
}

}  // namespace
}  // namespace underway::apply
