#include "index/partial_filter.h"

#include <gtest/gtest.h>

#include "bson/builder.h"
#include "bson/json.h"
#include "collation/collator.h"
#include "collation/spec.h"
#include "index/budget.h"
#include "index/key_version.h"
#include "index/one_pass.h"
#include "support/random_bson.h"

namespace underway::index {
namespace {

TEST(PartialFilter, OnlyAFilterThatOnceHeldOtherDocumentsHasANewKeyVersion) {
  const auto is_new = [](std::string_view collation, std::string_view filter) {
    catalog::IndexSpec spec;
    spec.collator = collation::Parse(bson::FromJson(collation));
    if (!filter.empty()) spec.partial_filter = bson::FromJson(filter);
    return KeyVersion(spec) != spec.collator->KeyVersion();
  };
  const std::string_view numeric = R"({"locale": "ar", "numericOrdering": true})";
  EXPECT_TRUE(is_new(numeric, R"({"number": {"$gt": "15"}})"));
  EXPECT_FALSE(is_new(numeric, R"({"number": {"$gt": 15}})"));
  EXPECT_FALSE(is_new(numeric, ""));
  EXPECT_FALSE(is_new(R"({"locale": "en", "strength": 2})", R"({"state": "open"})"));
}

// Few names and values, so that paths and conditions often meet what they look for.
class Cases {
 public:
  explicit Cases(uint64_t seed) : random_(seed) {
    for (int i = 0; i < 3; ++i) values_.push_back(random_.Any(1));
    for (int i = 0; i < 3; ++i) values_.push_back(random_.Number());
    values_.push_back(test::JsonValue("null"));
  }

  bson::Document Document(int depth) {
    bson::Builder out;
    for (int left = random_.Below(5); left > 0; --left) out.Add(Name(), Nested(depth).value());
    return out.Finish();
  }

  bson::Document Filter(int depth) {
    bson::Builder out;
    if (depth > 0 && !random_.OneIn(3)) {
      out.OpenArray(random_.Pick({"$or", "$or", "$and"}));
      for (int left = 1 + random_.Below(3); left > 0; --left) out.Push(Filter(depth - 1).view());
      return out.Close().Finish();
    }
    std::string path = Name();
    for (int left = random_.Below(4); left > 0; --left) path.append(".").append(Name());
    out.Open(path);
    switch (random_.Below(6)) {
      case 0:
        out.Add("$exists", true);
        break;
      case 1:
        out.Add("$type", random_.Pick({"number", "array", "object", "null", "double"}));
        break;
      case 2:
        out.OpenArray("$in").Push(Scalar()).Push(Scalar()).Close();
        break;
      default:
        out.Add(random_.Pick({"$eq", "$lt", "$lte", "$gt", "$gte"}), Scalar());
    }
    return out.Close().Finish();
  }

 private:
  const char* Name() { return random_.Pick({"a", "a", "b", "0", "1"}); }
  bson::Value Scalar() { return values_[random_.Below(values_.size())]; }

  bson::OwnedValue Nested(int depth) {
    if (depth == 0 || random_.OneIn(3)) return bson::OwnedValue(Scalar());
    if (random_.OneIn(2)) return bson::OwnedValue(Document(depth - 1).view().AsDocument());
    bson::Builder out;
    const int size = random_.Below(6);
    for (int i = 0; i < size; ++i) out.Add(std::to_string(i), Nested(depth - 1).value());
    return bson::OwnedValue(out.Finish().view().AsArray());
  }

  test::RandomBson random_;
  std::vector<bson::OwnedValue> values_;
};

TEST(PartialFilterTest, OnePassAnswersAsTheFilterDoes) {
  int answers[2] = {};
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    Cases cases(seed);
    const bson::Document spec = cases.Filter(2);
    filter::Filter parsed;
    try {
      parsed = filter::Filter::Parse(spec);
    } catch (const Error&) {
      continue;  // Such as a comparison with undefined.
    }
    for (int i = 0; i < 30; ++i) {
      const bson::Document document = cases.Document(4);
      const bool expected = parsed.Matches(document);
      ++answers[expected ? 1 : 0];
      ASSERT_EQ(MatchesInOnePass(parsed.root(), document), expected)
          << bson::ToJson(spec.view()) << " on " << bson::ToJson(document.view());
    }
  }
  EXPECT_GT(std::min(answers[0], answers[1]), 10'000);
}

TEST(PartialFilterTest, FiltersThatShareAPassAnswerAsEachDoesAlone) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Cases cases(seed);
    std::vector<std::shared_ptr<const PartialFilter>> filters;
    while (filters.size() < 6) {
      try {
        filters.push_back(PartialFilter::For(cases.Filter(2)));
      } catch (const Error&) {
        continue;
      }
    }
    std::vector<const filter::Node*> roots;
    roots.reserve(filters.size());
    for (const auto& each : filters) roots.push_back(&each->Parsed()->root());
    for (int i = 0; i < 30; ++i) {
      const bson::Document document = cases.Document(4);
      const std::vector<bool> answers = MatchesInOnePass(roots, document);
      for (size_t n = 0; n < filters.size(); ++n) {
        ASSERT_EQ(answers[n], filters[n]->Matches(document)) << seed;
      }
    }
  }
}

TEST(PartialFilterTest, ThosePastTheBudgetAreNotKeptParsedAndStillMatch) {
  const std::string text(60'000, 'x');
  const auto equal_to = [&](int n) { return bson::Builder().Add("a", text).Add("n", n).Finish(); };
  std::vector<std::shared_ptr<const PartialFilter>> filters;
  size_t kept = 0;
  for (int n = 0; n < 200; ++n) {
    const PartialFilter& filter = *filters.emplace_back(PartialFilter::For(equal_to(n)));
    const auto parsed = filter.Parsed();
    if (filter.Parsed() == parsed) ++kept;
    EXPECT_TRUE(filter.Matches(equal_to(n)));
    EXPECT_FALSE(filter.Matches(equal_to(n + 1)));
  }
  EXPECT_EQ(kept, kMaxDefinitionsBytes / kFilterGrowth / equal_to(0).bytes().size());
  EXPECT_EQ(PartialFilter::For(equal_to(7)), filters[7]);
}

}  // namespace
}  // namespace underway::index
