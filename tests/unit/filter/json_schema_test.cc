#include <gtest/gtest.h>

#include "bson/json.h"
#include "filter/explanation.h"
#include "filter/filter.h"

namespace underway::filter {
namespace {

struct Case {
  std::string_view keyword;  // That the bad value breaks.
  std::string_view schema;
  std::string_view good;
  std::string_view bad;
};

constexpr Case kCases[] = {
    {"bsonType", R"({"bsonType": ["int", "null"]})", "null", "[1]"},
    {"type", R"({"type": "boolean"})", "true", "1"},
    {"enum", R"({"enum": [{"x": 1, "y": [2]}]})", R"({"y": [2.0], "x": 1})", R"({"x": 1})"},
    {"minimum", R"({"minimum": 1, "exclusiveMinimum": true})", R"("text")", "1"},
    {"maximum", R"({"maximum": 1})", "1", "1.5"},
    {"multipleOf", R"({"multipleOf": 0.1})", "0.3", "0.35"},
    {"maxLength", R"({"maxLength": 2})", R"("éé")", R"("abc")"},
    {"pattern", R"({"pattern": "^a"})", "7", R"("ba")"},
    {"minItems", R"({"minItems": 1})", "[0]", "[]"},
    {"uniqueItems", R"({"uniqueItems": true})", "[[1, 2], [2, 1], [], {}]", "[1, 1.0]"},
    {"items", R"({"items": {"minimum": 1}})", "[1, 2]", "[1, 0]"},
    {"items", R"({"items": [{"minimum": 1}]})", "[1, 0]", "[0]"},
    {"additionalItems", R"({"items": [{}], "additionalItems": false})", "[1]", "[1, 2]"},
    {"required", R"({"required": ["x.y"]})", R"({"x": {"y": null}})", R"({"x": 1})"},
    {"additionalProperties", R"({"patternProperties": {"^x": {}}, "additionalProperties": false})",
     R"({"x1": 1})", R"({"y": 1})"},
    {"dependencies", R"({"dependencies": {"x": ["y"]}})", R"({"y": 1})", R"({"x": 1})"},
    {"allOf", R"({"allOf": [{"minimum": 1}, {"maximum": 2}]})", "2", "3"},
    {"anyOf", R"({"anyOf": [{"minimum": 3}, {"maximum": 1}]})", "3", "2"},
    {"oneOf", R"({"oneOf": [{"minimum": 1}, {"maximum": 2}]})", "3", "2"},
    {"not", R"({"not": {"minimum": 1}})", "0", R"("text")"},
};

TEST(JsonSchemaTest, EachKeywordRefusesWhatItShouldAndIsNamedForIt) {
  for (const auto& [keyword, schema, good, bad] : kCases) {
    SCOPED_TRACE(schema);
    const bson::Document spec =
        bson::FromJson(fmt::format(R"({{"$jsonSchema": {{"properties": {{"a": {}}}}}}})", schema));
    const auto holding = [](std::string_view value) {
      return bson::FromJson(fmt::format(R"({{"a": {}}})", value));
    };
    const Filter filter = Filter::Parse(spec);
    EXPECT_TRUE(filter.Matches({}));
    EXPECT_TRUE(filter.Matches(holding(good)));
    EXPECT_FALSE(filter.Matches(holding(bad)));
    const bson::Document explanation = ExplainMismatch(spec, holding(bad));
    bson::View part = explanation;
    for (const char* list : {"schemaRulesNotSatisfied", "propertiesNotSatisfied", "details"}) {
      part = part[list].AsView().front().value.AsView();
    }
    EXPECT_EQ(part["operatorName"].AsString(), keyword);
  }
}

}  // namespace
}  // namespace underway::filter
