#include "project/projection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "filter/filter.h"
#include "support/literals.h"

namespace underway::project {
namespace {

using test::Doc;
using test::Exactly;

constexpr char kInvoice[] = "{'_id': 1, 'n': 7, 'lines': [{'q': 1, 'p': 2}, {'q': 5, 'p': 3}, 9]}";

std::string Find(const std::string& spec, const std::string& query = "{}") {
  const bson::Document conditions = Doc(query);
  const filter::Filter filter = filter::Filter::Parse(conditions);
  return Exactly(Projection::ForFind(Doc(spec), &filter).Apply(Doc(kInvoice)));
}

TEST(Projection, KeptFieldsComeInTheDocumentsOrderAndComputedOnesLast) {
  EXPECT_EQ(Find("{'x': '$n', 'lines.q': 1, 'n': 1}"),
            Exactly(Doc("{'_id': 1, 'n': 7, 'lines': [{'q': 1}, {'q': 5}], 'x': 7}")));
  EXPECT_EQ(Find("{}"), Exactly(Doc(kInvoice)));
}

TEST(Projection, ThePositionalOperatorCutsTheArrayButExpressionsSeeAllOfIt) {
  EXPECT_EQ(Find("{'lines.$': 1, '_id': 0, 'all': {'$size': '$lines'}}", "{'lines.q': 5}"),
            Exactly(Doc("{'lines': [{'q': 5, 'p': 3}], 'all': 3}")));
  EXPECT_EQ(test::ThrownCode([] { Find("{'lines.$': 1}", "{'n': 7}"); }), 51246);
}

TEST(Projection, TheFieldsOfAReferenceAreNotOperators) {
  const bson::Document spec = Doc("{'owner': {'$id': 1}}");
  EXPECT_EQ(Exactly(Projection::ForFind(spec).Apply(Doc("{'owner': {'$ref': 'c', '$id': 7}}"))),
            Exactly(Doc("{'owner': {'$id': 7}}")));
}

TEST(Projection, ManyFieldsAreFoundByHash) {
  std::string spec = "{'_id': 0";
  for (int i = 0; i < 50; ++i) spec += fmt::format(", 'f{}': 1", i);
  EXPECT_EQ(Find(spec + ", 'n': 1}"), Exactly(Doc("{'n': 7}")));
  EXPECT_EQ(test::ThrownCode([&] { Find(spec + ", 'f3.x': 1}"); }), 31249);
}

TEST(Projection, ReportsWhatItReads) {
  const bson::Document spec = Doc("{'a.b': 1, 'c': '$d.e', 'f.g': '$h'}");
  expr::FieldSet fields;
  EXPECT_FALSE(Projection::ForFind(spec).AddFields(fields));
  EXPECT_THAT(fields.names, testing::ElementsAre("_id", "a", "d", "f", "h"));
  EXPECT_TRUE(Projection::ForStage("$set", spec.view().AsDocument())->AddFields(fields));
  EXPECT_FALSE(Projection::ForStage("$match", spec.view().AsDocument()));
}

}  // namespace
}  // namespace underway::project
