// The keywords of $jsonSchema for strings and numbers, and those for any value.
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "bson/decimal.h"
#include "bson/fields.h"
#include "filter/filter.h"
#include "filter/operands.h"
#include "filter/schema/rules.h"

namespace underway::filter {
namespace {

using bson::Element;
using bson::Rank;
using bson::Type;
using bson::Value;

constexpr std::string_view kJsonTypes[] = {"object", "array", "number", "string", "null"};

void AddBound(SchemaRules& rules, std::string_view keyword, std::string_view modifier, Op inclusive,
              Op exclusive) {
  const auto given = rules.TakeNumber(keyword);
  const auto flag = rules.TakeFlag(modifier);
  if (flag && !given) Fail(Code::kFailedToParse, "{} needs {}", modifier, keyword);
  if (!given) return;
  const Node test{.op = flag && flag->value.AsBool() ? exclusive : inclusive,
                  .operand = given->value};
  rules.Add({keyword, Rank::kNumber, [test](Value value) { return Accepts(test, value); },
             Because("comparison failed", *given, flag.value_or(Element()))});
}

void AddCombination(SchemaRules& rules, std::string_view keyword,
                    const std::shared_ptr<const Schemas>& schemas) {
  if (schemas->empty()) Fail(Code::kBadValue, "{} needs at least one schema", keyword);
  const auto holds = [=](Value value) {
    const auto accepts = [value](const JsonSchema& schema) { return schema.Accepts(value); };
    return keyword == "allOf"   ? std::ranges::all_of(*schemas, accepts)
           : keyword == "anyOf" ? std::ranges::any_of(*schemas, accepts)
                                : std::ranges::count_if(*schemas, accepts) == 1;
  };
  const auto explain = [=](Value value, Explanation& out) {
    std::vector<int32_t> accepting, refusing;
    for (int32_t i = 0; i < std::ssize(*schemas); ++i) {
      ((*schemas)[i].Accepts(value) ? accepting : refusing).push_back(i);
    }
    if (keyword == "oneOf" && !accepting.empty()) {
      out.Reason("more than one subschema matched");
      return QuoteAll(out, "matchingSchemaIndexes", accepting);
    }
    out.OpenArray("schemasNotSatisfied");
    for (const int32_t i : refusing) {
      out.PushOpen().Add("index", i);
      (*schemas)[i].Describe(out);
      (*schemas)[i].Explain(value, out);
      out.Close();
    }
    out.Close();
  };
  rules.Add({keyword, std::nullopt, holds, explain});
}

std::string_view AliasOfJsonType(std::string_view type) {
  if (type == "boolean") return "bool";
  if (std::ranges::count(kJsonTypes, type) != 0) return type;
  Fail(type == "integer" ? Code::kFailedToParse : Code::kBadValue,
       "'{}' is not a type of $jsonSchema: use bsonType", type);
}

}  // namespace

void AddStringRules(SchemaRules& rules) {
  if (const auto given = rules.Take("pattern")) {
    const expr::Regex regex(bson::ToString(*given), "");
    rules.Add({given->name, Rank::kString,
               [regex](Value value) { return regex.Matches(value.AsString()); },
               Because("regular expression did not match", *given)});
  }
  for (const std::string_view keyword : {"maxLength", "minLength"}) {
    rules.AddSizeLimit(keyword, Rank::kString, "specified string length was not satisfied");
  }
}

void AddNumberRules(SchemaRules& rules) {
  if (const auto given = rules.TakeNumber("multipleOf")) {
    const auto divisor = bson::Decimal::FromValue(given->value);
    if (divisor.CompareTo(0.0) <= 0) Fail(Code::kFailedToParse, "multipleOf must be positive");
    rules.Add(
        {given->name, Rank::kNumber,
         [divisor](Value value) { return bson::Decimal::FromValue(value).Mod(divisor).is_zero(); },
         Because("considered value is not a multiple of the specified value", *given)});
  }
  AddBound(rules, "maximum", "exclusiveMaximum", Op::kLte, Op::kLt);
  AddBound(rules, "minimum", "exclusiveMinimum", Op::kGte, Op::kGt);
}

void AddCombinations(SchemaRules& rules) {
  for (const std::string_view keyword : {"allOf", "anyOf", "oneOf"}) {
    if (const auto given = rules.Take(keyword))
      AddCombination(rules, keyword, rules.ToSchemas(*given));
  }
  if (const auto given = rules.Take("not")) {
    const auto schema = Share(JsonSchema(*given, rules.memory()));
    rules.Add({given->name, std::nullopt, [schema](Value value) { return !schema->Accepts(value); },
               [](Value, Explanation& out) { out.Reason("child expression matched"); }});
  }
}

void AddEnum(SchemaRules& rules) {
  const auto given = rules.Take("enum");
  if (!given) return;
  absl::flat_hash_set<std::string> parsed;
  for (const auto& [index, value] : bson::ToArray(*given)) {
    rules.memory().Add(3 * sizeof(std::string) + value.bytes().size());
    parsed.insert(Identity(value));
  }
  if (parsed.empty() || parsed.size() != given->value.AsView().Count()) {
    Fail(Code::kFailedToParse, "enum needs values, each once");
  }
  const auto listed = Share(std::move(parsed));
  rules.Add({given->name, std::nullopt,
             [listed](Value value) { return listed->contains(Identity(value)); },
             Because("value was not found in enum", *given)});
}

void AddType(SchemaRules& rules) {
  const auto json = rules.Take("type");
  const auto given = json ? json : rules.Take("bsonType");
  if (!given) return;
  if (json && rules.Take("bsonType")) Fail(Code::kFailedToParse, "give either type or bsonType");
  bson::Builder aliases;
  for (const std::string_view type :
       given->value.is(Type::kString) ? Names{given->value.AsString()} : ToNames(*given)) {
    aliases.Push(json ? AliasOfJsonType(type) : type);
  }
  const auto types = CompileType({"", aliases.Finish().view().AsArray()}).types;
  std::set<Rank> ranks;
  for (size_t code = 0; code < types.size(); ++code) {
    if (types[code]) ranks.insert(bson::RankOf(static_cast<Type>(code)));
  }
  // Such a rule could fail only beside this one.
  std::erase_if(rules.all(), [&](const JsonSchema::Rule& rule) {
    return rule.only_of && ranks.size() == 1 && !ranks.contains(*rule.only_of);
  });
  const auto explain = [given](Value value, Explanation& out) {
    Because("type did not match", *given)(value, out);
    out.Add("consideredType", TypeName(value.type()));
  };
  rules.Add({given->name, std::nullopt,
             [types](Value value) { return types[static_cast<size_t>(value.type())]; }, explain});
}

}  // namespace underway::filter
