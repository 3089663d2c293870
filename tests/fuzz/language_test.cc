// Filters, projections, updates and pipelines: well-formed BSON that means nonsense.
#include <gtest/gtest.h>

#include "aggregate/pipeline.h"
#include "bson/compare.h"
#include "expr/arena.h"
#include "expr/path.h"
#include "filter/filter.h"
#include "fuzz/corpus.h"
#include "project/projection.h"
#include "support/applied_store.h"
#include "support/literals.h"
#include "support/temp_dir.h"
#include "update/update.h"

namespace underway::fuzz {
namespace {

using bson::Document;
using bson::Type;
using bson::Value;
using bson::View;

View ViewOf(Value value) {
  return value.is(Type::kDocument) || value.is(Type::kArray) ? value.AsView() : View();
}

// A recorded case, of which a target mutates the parts that it uses.
class Input {
 public:
  Input(std::string_view command, Random& random)
      : random_(random), case_(Corpus::Get().Case(command, random)) {}

  View command() const { return case_["command"].AsView(); }

  // Half of the time unchanged, so that a mutation elsewhere gets past this part.
  Document Mutated(View part) const {
    return random_.Below(2) == 0 ? Document(part) : Corpus::Get().Mutate(part, random_);
  }

  std::vector<Document> Documents() const {
    std::vector<Document> documents;
    for (const auto& [index, document] : case_["documents"].AsView()) {
      documents.push_back(Mutated(document.AsView()));
    }
    return documents;
  }

 private:
  Random& random_;
  View case_;
};

class Listed : public query::Stream {
 public:
  explicit Listed(std::vector<Document> documents) : documents_(std::move(documents)) {}
  std::optional<View> Next(Operation&) override {
    if (next_ == documents_.size()) return std::nullopt;
    return documents_[next_++].view();
  }

 private:
  std::vector<Document> documents_;
  size_t next_ = 0;
};

void ExpectWellFormed(View document) {
  EXPECT_NO_THROW(bson::Validate(document.bytes(), bson::kMaxDocumentDepth));
}

void Drain(query::Stream& stream) {
  Operation op;
  while (const std::optional<View> document = stream.Next(op)) ExpectWellFormed(*document);
}

// Collection "d.c" holds the irregular documents of many cases, under indexes on their fields.
class FuzzWithStore : public testing::Test {
 protected:
  FuzzWithStore() {
    store_.CommitIndex("d.c", test::Spec("a", R"({"a": 1})"));
    store_.CommitIndex("d.c", test::Spec("b", R"({"b": -1, "_id": 1})"));
    store_.CommitIndex("d.c", test::Spec("a.b", R"({"a.b": 1})"));
    Random random(0);
    for (int id = 0; id < 40; ++id) {
      const View source = Corpus::Get().Case("find", random)["documents"].AsView();
      const Value picked = expr::ElementAt(source, random.Below(source.Count() + 1));
      bson::Builder document;
      document.Add("_id", id);
      for (const char* name : {"a", "b", "c"}) document.Add(name, ViewOf(picked)[name]);
      store_.Put("d.c", {documents_.emplace_back(document.Finish())});
    }
  }

  test::TempDir directory_;
  test::AppliedStore store_{directory_.path()};
  std::vector<Document> documents_;
};

TEST(Fuzz, FiltersAndProjections) {
  fuzz::Run([](Random& random) {
    const Input input("find", random);
    const Document conditions = input.Mutated(ViewOf(input.command()["filter"]));
    const Document shape = input.Mutated(ViewOf(input.command()["projection"]));
    const auto filter = filter::Filter::Parse(conditions);
    const auto projection = project::Projection::ForFind(shape, &filter);
    for (const Document& document : input.Documents()) {
      filter::MatchDetails details;
      EXPECT_EQ(filter.Matches(document, &details), filter.Matches(document));
      ExpectWellFormed(projection.Apply(document));
    }
  });
}

TEST_F(FuzzWithStore, PlannedFiltersAgreeWithTheMatcher) {
  fuzz::Run([&](Random& random) {
    const View recorded = ViewOf(Input("find", random).command()["filter"]);
    const Document conditions = Corpus::Get().Mutate(recorded, random);
    const auto filter = filter::Filter::Parse(conditions);
    const auto matches = [&](const Document& document) { return filter.Matches(document); };
    const int64_t expected = std::ranges::count_if(documents_, matches);
    Operation op;
    EXPECT_EQ(query::Count(store_.Current(), "d.c", {.filter = &filter}, op), expected)
        << test::Exactly(conditions);
  });
}

TEST(Fuzz, Updates) {
  fuzz::Run([](Random& random) {
    const Input input("update", random);
    const Document statement =
        Corpus::Get().Mutate(input.command()["updates"].AsView().front().value.AsView(), random);
    const auto filter = filter::Filter::Parse(ViewOf(statement["q"]));
    const auto update = update::Update::Parse(statement["u"], ViewOf(statement["arrayFilters"]));
    for (const Document& old : input.Documents()) {
      if (old.view().front().name != "_id") continue;
      filter::MatchDetails details;
      filter.Matches(old, &details);
      const Document result = update.Apply(old, details);
      ExpectWellFormed(result);
      EXPECT_EQ(result.view().front().name, "_id");
      EXPECT_EQ(bson::Compare(result["_id"], old["_id"]), 0);
    }
    ExpectWellFormed(update.Upsert(filter));
  });
}

TEST(Fuzz, PipelinesOverTheirOwnDocuments) {
  fuzz::Run([](Random& random) {
    const Input input("aggregate", random);
    const Document stages = input.Mutated(input.command()["pipeline"].AsView());
    Drain(*aggregate::Over(std::make_unique<Listed>(input.Documents()), stages));
  });
}

TEST_F(FuzzWithStore, Pipelines) {
  fuzz::Run([&](Random& random) {
    const View recorded = Input("aggregate", random).command()["pipeline"].AsView();
    Drain(*aggregate::Open(store_.Current(), "d.c", Corpus::Get().Mutate(recorded, random)));
  });
}

}  // namespace
}  // namespace underway::fuzz
