// Every planned answer equals that of testing each document in turn, whatever state each index is
// in, whatever the hint, and in both storage formats.
//
// UNDERWAY_QUERY_SEEDS=N runs N seeds in place of the usual few.
#include <gmock/gmock.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <set>

#include "bson/json.h"
#include "bson/key.h"
#include "bson/representative.h"
#include "query/planner.h"
#include "query/source.h"
#include "query/tie_order.h"
#include "support/literals.h"
#include "unit/query/fixture.h"
#include "unit/query/workload.h"

namespace underway::query {
namespace {

using bson::Document;

constexpr int kSeeds = 30;
constexpr int kIndexes = 4;
constexpr int kQueriesPerState = 40;

// The fields that the caller said it reads, as bytes.
std::string Visible(bson::View document, const expr::FieldSet* fields) {
  bson::Builder out;
  for (const bson::Element& field : document) {
    if (fields == nullptr || fields->names.contains(field.name)) out.Add(field);
  }
  return out.FinishBytes();
}

class Trial {
 public:
  Trial(uint64_t seed, std::map<std::string, int>& stages)
      : workload_(seed),
        random_(workload_.random()),
        collection_(seed % 2 == 0
                        ? catalog::Format()
                        : catalog::Format{2, std::string(random_.Pick({"a", "b", "a.x"}))}),
        stages_(stages) {
    for (int i = 0; i < kIndexes; ++i) specs_.push_back(workload_.Index(fmt::format("i{}", i)));
    // Two indexes may not have one key.
    std::set<std::string_view> keys;
    std::erase_if(specs_, [&](const auto& spec) { return !keys.insert(spec.key.bytes()).second; });
    for (const catalog::IndexSpec& spec : specs_) generators_.emplace_back(spec);
  }

  void Run() {
    Write(60);
    Check("absent");
    for (const catalog::IndexSpec& spec : specs_) {
      collection_.BeginIndex(spec);
      begun_.push_back(spec.name);
      Check("building");
      const bool commit_first = random_.OneIn(2);
      commit_first ? collection_.CommitIndex(spec.name) : collection_.CompleteIndex(spec.name);
      Check(commit_first ? "committed but unfinished" : "complete but not committed");
      commit_first ? collection_.CompleteIndex(spec.name) : collection_.CommitIndex(spec.name);
      Check("ready");
    }
    for (int i = 0; i < 4; ++i) Check("all ready");
    EXPECT_THAT(collection_.db().Errors(kNs), testing::IsEmpty());
  }

 private:
  bool Indexable(bson::View document) {
    index::Keys keys;
    return std::ranges::all_of(generators_, [&](const index::KeyGenerator& generator) {
      generator.Generate(document, keys);
      return keys.unindexable() == index::Unindexable::kNo;
    });
  }

  void Write(int count) {
    for (; count > 0; --count) {
      const bson::OwnedValue id = workload_.Id();
      if (collection_.model().contains(bson::Key(id)) && random_.OneIn(3)) {
        collection_.Delete(id);
      } else if (Document document = workload_.NewDocument(id); Indexable(document)) {
        collection_.Put({std::move(document)});
      }
    }
  }

  bson::OwnedValue Hint() {
    if (random_.OneIn(2)) return {};
    if (!begun_.empty() && !random_.OneIn(4)) {
      return bson::OwnedValue::String(begun_[random_.Below(begun_.size())]);
    }
    return test::JsonValue(random_.Pick({R"("_id_")", R"({"$natural": 1})"}));
  }

  void Check(std::string_view state) {
    Write(8);
    for (int i = 0; i < kQueriesPerState && !testing::Test::HasFailure(); ++i) {
      const auto [spec, sort] =
          random_.OneIn(3)
              ? workload_.FilterAndSortForAnIndex()
              : std::pair(workload_.Filter(), random_.OneIn(3) ? workload_.Pattern() : Document());
      const filter::Filter filter = filter::Filter::Parse(spec);
      const bson::OwnedValue hint = Hint();
      expr::FieldSet fields;
      for (const bson::Element& field : specs_[random_.Below(specs_.size())].key) {
        if (!random_.OneIn(3)) fields.AddPath(field.name);
      }
      Query query{.filter = &filter, .sort = sort, .hint = hint};
      if (random_.OneIn(2)) query.fields = &fields;
      if (random_.OneIn(4)) query.skip = random_.Below(4);
      if (random_.OneIn(3)) query.limit = 1 + random_.Below(8);
      if (random_.OneIn(4)) query.sort_options = {600, spill_directory_.path().native()};
      CheckQuery(query, state);
    }
  }

  void CheckQuery(const Query& query, std::string_view state) {
    Operation op;
    const std::string plan = bson::ToJson(
        Open(collection_.Current(), kNs, query)->Explain(op, Verbosity::kQueryPlanner).view());
    SCOPED_TRACE(fmt::format("index {}, sort {}: {}", state, bson::ToJson(query.sort), plan));
    for (auto& [stage, count] : stages_)
      count += int{plan.find(stage) < plan.find("rejectedPlans")};

    std::vector<bson::View> matching;
    for (const auto& [id, document] : collection_.model()) {
      if (query.filter->Matches(document)) matching.push_back(document);
    }
    const int64_t left = std::max<int64_t>(std::ssize(matching) - query.skip, 0);
    const int64_t count = query.limit == 0 ? left : std::min(left, query.limit);
    EXPECT_EQ(Count(collection_.Current(), kNs, query, op), count);
    CheckDistinct(query, matching);
    CheckFind(query, matching, count);
  }

  // Each result must be a matching document, not yet returned, whose sort key belongs in its place.
  void CheckFind(const Query& query, const std::vector<bson::View>& matching, int64_t count) {
    std::multiset<std::pair<std::string, std::string>> expected;
    try {
      SortKey key(query.sort);
      for (const bson::View document : matching) {
        expected.emplace(key.Of(document), Visible(document, query.fields));
      }
    } catch (const Error&) {
      EXPECT_THROW(ReadAll(*Open(collection_.Current(), kNs, query)), Error);
      return;
    }
    std::vector<std::string> keys;
    for (const auto& [key, text] : expected) keys.push_back(key);
    const std::vector<Document> results = ReadAll(*Open(collection_.Current(), kNs, query));
    ASSERT_EQ(std::ssize(results), count);
    for (int64_t i = 0; i < count; ++i) {
      const auto found = expected.find({keys[query.skip + i], Visible(results[i], query.fields)});
      ASSERT_TRUE(found != expected.end()) << i << ": " << bson::ToJson(results[i].view());
      expected.erase(found);
    }
    CheckIsPage(query, results);
    CheckTieKeys(query);
  }

  void CheckIsPage(const Query& query, const std::vector<Document>& page) {
    Query whole = query;
    whole.skip = whole.limit = 0;
    whole.sort_options = {};
    const std::vector<Document> all = ReadAll(*Open(collection_.Current(), kNs, whole));
    for (size_t i = 0; i < page.size(); ++i) {
      ASSERT_EQ(Visible(page[i], query.fields), Visible(all.at(query.skip + i), query.fields)) << i;
    }
  }

  // Whichever candidate is the model, the keys that stand for its order rise as it runs.
  void CheckTieKeys(const Query& query) {
    const auto snapshot = collection_.Current();
    Goal goal{.collection = snapshot->Find(kNs), .sort = query.sort, .ties = Ties::kRepeatable};
    for (const filter::Node& node : query.filter->root().conjuncts())
      goal.conjuncts.push_back(&node);
    for (const Candidate& model : ListCandidates(goal, query.hint)) {
      if (Sorts(model, goal)) continue;
      SharedState shared{.collection = goal.collection, .filter = query.filter};
      SortKey sort(query.sort);
      TieOrder ties(goal, &model);
      Operation op;
      std::string last;
      for (const auto source = OpenSource(model, shared); source->Advance(op);) {
        std::string key(sort.Of(source->Current(op)));
        ties.Append(source->Current(op), "", key);
        ASSERT_LT(std::exchange(last, key), key) << bson::ToJson(source->Current(op));
      }
    }
  }

  void CheckDistinct(Query query, const std::vector<bson::View>& matching) {
    const std::string_view path = random_.Pick({"a", "b", "c", "_id"});
    std::map<std::string, bson::Value> expected;
    const auto add = [&](bson::Value value) {
      bson::Value& kept = expected.try_emplace(bson::Key(value), value).first->second;
      if (bson::IsPreferred(value, kept)) kept = value;
    };
    for (const bson::View document : matching) {
      const bson::Value value = document[path];
      if (value.is(bson::Type::kArray)) {
        for (const auto& element : value.AsView()) add(element.value);
      } else if (!value.missing()) {
        add(value);
      }
    }
    Operation op;
    query.skip = query.limit = 0;
    bson::Builder values;
    for (const auto& [key, value] : expected) values.Push(value);
    const Document wanted = values.Finish();
    const Document actual = Distinct(collection_.Current(), kNs, path, query, op);
    EXPECT_TRUE(actual == wanted) << "distinct " << path << ": " << test::Exactly(actual) << " for "
                                  << test::Exactly(wanted);
  }

  Workload workload_;
  test::RandomBson& random_;
  TestCollection collection_;
  test::TempDir spill_directory_;
  std::map<std::string, int>& stages_;
  std::vector<catalog::IndexSpec> specs_;
  std::vector<index::KeyGenerator> generators_;
  std::vector<std::string> begun_;
};

TEST(QueryPropertyTest, AnIndexChangesNoAnswer) {
  // How many plans had each of these. A run that never reached one would prove little.
  std::map<std::string, int> stages;
  for (const char* stage :
       {R"("COLLSCAN")", R"("IXSCAN")", R"("CLUSTERED_IXSCAN")", R"("IDHACK")", R"("OR")",
        R"("SORT")", R"("SORT_MERGE")", R"("PROJECTION_COVERED")", R"("backward")",
        R"("isMultiKey" : true)", R"("isSparse" : true)", R"("isPartial" : true)"}) {
    stages[stage] = 0;
  }
  const char* wanted = std::getenv("UNDERWAY_QUERY_SEEDS");
  const int seeds = wanted != nullptr ? std::atoi(wanted) : kSeeds;
  for (int seed = 0; seed < seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Trial(seed, stages).Run();
  }
  for (const auto& [stage, count] : stages) {
    EXPECT_GE(count, 20) << stage;
    std::cout << stage << ": " << count << "\n";
  }
}

}  // namespace
}  // namespace underway::query
