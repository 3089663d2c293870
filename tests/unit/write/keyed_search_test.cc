// Statements that name their documents by a key, beside others' writes.
#include "write/keyed_search.h"

#include <gtest/gtest.h>

#include "unit/write/lone_writer.h"

namespace underway::write {
namespace {

using test::Doc;
using test::Val;

// An upsert that has been evaluated, and lets others write before it commits.
struct Paused {
  Paused(Services& services, Term term, const char* ns, const std::string& spec, bool multi)
      : filter(Doc(spec)),
        statement{.filter = filter, .update = update, .multi = multi, .upsert = true},
        draft(services.sequencer, term, ns),
        search(draft, services.sequencer, action) {}

  bool Commits() { return draft.Submit(&search.feed()).verdict == Verdict::kAccepted; }

  bson::Document filter;
  bson::OwnedValue update = Val("{'$inc': {'n': 1}}");
  Statement statement;
  Action action{Verb::kUpdate, statement, {}};
  Operation operation;
  Operation::Scope scope{operation};
  Draft draft;
  KeyedSearch search;
};

class KeyedSearchTest : public LoneWriterTest {
 protected:
  // Whether the statement commits, if `rival` is inserted after its evaluation.
  bool Outlasts(const std::string& filter, bool multi, const std::string& rival) {
    Paused paused(services_, term(), kNs, filter, multi);
    EXPECT_TRUE(paused.search.Run(paused.action, paused.operation));
    Insert({Doc(rival)});
    return paused.Commits();
  }
};

TEST_F(KeyedSearchTest, ADocumentThatBeginsToMatchConflictsOnlyWhereItWouldCount) {
  Insert({Doc("{'k': {'v': 0}}")});
  EXPECT_TRUE(Outlasts("{'k.v': 1}", false, "{'k': {'v': 2}}"));
  EXPECT_TRUE(Outlasts("{'k.v': 1}", false, "{'k': {'v': 1}}"));
  EXPECT_FALSE(Outlasts("{'k.v': 1}", true, "{'k': {'v': 1}}"));
  EXPECT_FALSE(Outlasts("{'k.v': 3}", false, "{'k': {'v': 3.0}}"));
  EXPECT_FALSE(Outlasts("{'k.v': 4}", false, "{'k': [{'v': 4}]}"));
  EXPECT_FALSE(Outlasts("{'k.v': 5}", false, "{'k': {'v': [5]}}"));
}

TEST_F(KeyedSearchTest, ItSeesWhatIsNewerThanItsSnapshot) {
  Insert({Doc("{'k': 0}")});
  Paused paused(services_, term(), kNs, "{'k': 1}", true);
  EXPECT_EQ(paused.search.Run(paused.action, paused.operation).value().matched, 0);
  EXPECT_EQ(paused.search.Run(paused.action, paused.operation).value().matched, 1);

  Paused later(services_, term(), kNs, "{'k': 2}", true);
  Insert({Doc("{'k': 2}"), Doc("{'k': [1, 2]}")});
  KeyedSearch search(later.draft, services_.sequencer, later.action);
  EXPECT_EQ(search.Run(later.action, later.operation).value().matched, 2);
}

}  // namespace
}  // namespace underway::write
