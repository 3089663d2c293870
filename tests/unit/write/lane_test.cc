// Writes that one network thread reads in the same round.
#include "runtime/event_loop.h"
#include "unit/write/lone_writer.h"

namespace underway::write {
namespace {

class LaneTest : public LoneWriterTest {
 protected:
  LaneTest() {
    InsertRange(0, 3);
    loop_.Start("network");
  }
  ~LaneTest() override { member_.Stop(); }  // Its threads post to the loop.

  bson::View Keep(const std::string& json) { return kept_.emplace_back(test::Doc(json)); }
  Request InsertOne(const std::string& document, const char* ns = kNs) {
    return {.ns = ns, .statements = {{.document = Keep(document)}}};
  }
  Request ById(Verb verb, int id) {
    return {.ns = kNs,
            .verb = verb,
            .statements = {{.filter = Keep(fmt::format("{{'_id': {}}}", id))}}};
  }
  Request Increment(int id, std::optional<Retry> retry = {}) {
    Request request = ById(Verb::kUpdate, id);
    request.statements[0].update = Keep("{'$inc': {'n': 1}}").AsDocument();
    request.retry = std::move(retry);
    return request;
  }

  std::vector<Outcome> Round(const std::vector<Request>& requests) {
    std::deque<Operation> operations(requests.size());
    const auto answers = std::make_shared<std::vector<std::promise<Outcome>>>(requests.size());
    std::vector<std::future<Outcome>> futures;
    futures.reserve(requests.size());
    for (auto& answer : *answers) futures.push_back(answer.get_future());
    loop_.Post([this, requests, answers, &operations] {
      for (size_t i = 0; i < requests.size(); ++i) {
        const auto done = [=](Outcome outcome) { (*answers)[i].set_value(std::move(outcome)); };
        std::make_shared<Execution>(services_, requests[i], operations[i], done)->Start();
      }
    });
    std::vector<Outcome> outcomes;
    for (auto& future : futures) {
      if (outcomes.emplace_back(future.get()).error) throw Error(*outcomes.back().error);
    }
    return outcomes;
  }

  static std::optional<Code> CodeOf(const Outcome& outcome) {
    const std::optional<Error>& error = outcome.results.at(0).error;
    return error ? std::optional(error->code()) : std::nullopt;
  }

  std::deque<bson::Document> kept_;
  runtime::EventLoop loop_;
};

TEST_F(LaneTest, WritesOfAnyVerbShareAnEntryForEachCollection) {
  Insert({test::Doc("{'_id': 0}")}, "db.other");
  const auto outcomes = Round({Increment(0), InsertOne("{'_id': 1}", "db.other"),
                               InsertOne("{'_id': 7}"), ById(Verb::kDelete, 1)});
  EXPECT_EQ(outcomes[2].position, outcomes[0].position);
  EXPECT_EQ(outcomes[3].position, outcomes[0].position);
  EXPECT_NE(outcomes[1].position, outcomes[0].position);
  EXPECT_EQ(Count("{}"), 3);
  EXPECT_EQ(Count("{'$or': [{'_id': 0, 'n': 1}, {'_id': 2}, {'_id': 7}]}"), 3);
}

TEST_F(LaneTest, NoIncrementOfAHotDocumentIsLost) {
  Round(std::vector<Request>(100, Increment(0)));
  EXPECT_EQ(Count("{'_id': 0, 'n': 100}"), 1);
}

TEST_F(LaneTest, ARetryInTheSameRoundRunsOnce) {
  const Retry retry{std::string(16, 's'), 1};
  Request insert = InsertOne("{'generated': true}");
  insert.retry = {std::string(16, 't'), 1};
  for (const Outcome& outcome : Round({Increment(0, retry), insert, Increment(0, retry), insert})) {
    EXPECT_EQ(outcome.results.at(0).matched, 1);
  }
  EXPECT_EQ(Count("{'_id': 0, 'n': 1}"), 1);
  EXPECT_EQ(Count("{'generated': true}"), 1);
}

TEST_F(LaneTest, ADuplicateFailsAlone) {
  member_.writer().Change(
      catalog::StartBuild{"db.u", {{.name = "k", .key = test::Doc("{'k': 1}"), .unique = true}}},
      [](const ChangeOutcome&) {});
  Await([&] {
    const auto snapshot = member_.store().Current();
    const store::CollectionView* collection = snapshot->Find("db.u");
    return collection != nullptr &&
           std::ranges::any_of(collection->ReadyIndexes(),
                               [](auto& index) { return index.definition->spec.name == "k"; });
  });
  const auto outcomes =
      Round({InsertOne("{'_id': 1, 'k': 1}", "db.u"), InsertOne("{'_id': 1.0, 'k': 2}", "db.u"),
             InsertOne("{'_id': 3, 'k': 1}", "db.u"), InsertOne("{'_id': 4, 'k': 2}", "db.u")});
  EXPECT_EQ(CodeOf(outcomes[0]), std::nullopt);
  EXPECT_EQ(CodeOf(outcomes[1]), Code::kDuplicateKey);
  EXPECT_EQ(CodeOf(outcomes[2]), Code::kDuplicateKey);
  EXPECT_EQ(CodeOf(outcomes[3]), std::nullopt);
}

}  // namespace
}  // namespace underway::write
