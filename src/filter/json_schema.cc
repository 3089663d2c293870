#include "filter/json_schema.h"

#include <algorithm>

#include "bson/fields.h"
#include "filter/path.h"
#include "filter/schema/rules.h"

namespace underway::filter {
namespace {

using bson::Element;
using bson::Value;
using bson::View;
using Rule = JsonSchema::Rule;

// In the order in which MongoDB reports them.
std::vector<Rule> ParseRules(View definition, MemoryCharge& memory) {
  SchemaRules rules(definition, memory);
  for (const std::string_view note : {"title", "description"}) {
    if (const auto text = rules.Take(note)) bson::ToString(*text);
  }
  AddStringRules(rules);
  AddNumberRules(rules);
  AddArrayRules(rules);
  AddObjectRules(rules);
  AddCombinations(rules);
  AddEnum(rules);
  AddType(rules);
  return std::move(rules).Finish();
}

bool Breaks(Value value, const Rule& rule) {
  return (!rule.only_of || rule.only_of == bson::RankOf(value.type())) && !rule.holds(value);
}

}  // namespace

JsonSchema::JsonSchema(const Element& definition, MemoryCharge& memory)
    : definition_(bson::ToDocument(definition)), rules_(ParseRules(definition_, memory)) {
  memory.Add(4 * sizeof(JsonSchema));
}

bool JsonSchema::Accepts(Value value) const {
  Charge(View(value.bytes()));  // Only its size is read.
  return std::ranges::none_of(rules_, [value](const Rule& rule) { return Breaks(value, rule); });
}

void JsonSchema::Describe(Explanation& out) const {
  out.Quote("title", definition_["title"]).Quote("description", definition_["description"]);
}

void JsonSchema::Explain(Value value, Explanation& out, std::string_view name) const {
  out.OpenArray(name);
  for (const Rule& rule : rules_) {
    if (!Breaks(value, rule)) continue;
    out.PushOpen();
    rule.explain(value, out.Operator(rule.keyword));
    out.Close();
  }
  out.Close();
}

}  // namespace underway::filter
