#include "filter/json_schema.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "bson/decimal.h"
#include "bson/fields.h"
#include "bson/key.h"
#include "expr/utf8.h"
#include "filter/filter.h"
#include "filter/operands.h"
#include "filter/path.h"

namespace underway::filter {
namespace {

using bson::Element;
using bson::Rank;
using bson::Type;
using bson::Value;
using bson::View;
using Rule = JsonSchema::Rule;
using Names = std::vector<std::string_view>;
using Schemas = std::vector<JsonSchema>;

constexpr std::string_view kUnsupported[] = {"$ref",        "$schema", "default",
                                             "definitions", "format",  "id"};
constexpr std::string_view kJsonTypes[] = {"object", "array", "number", "string", "null"};

template <class T>
std::shared_ptr<const T> Share(T value) {
  return std::make_shared<const T>(std::move(value));
}

// Equal for values that differ only in the order of their fields, and the types of their numbers.
void AppendIdentity(std::string& out, Value value) {
  if (!value.is(Type::kDocument) && !value.is(Type::kArray)) return bson::AppendKey(out, value);
  Charge(value.AsView());
  std::vector<Element> fields;
  for (const Element& field : value.AsView()) fields.push_back(field);
  if (value.is(Type::kDocument)) std::ranges::stable_sort(fields, {}, &Element::name);
  out.append({'\0', static_cast<char>(value.type())});
  PutVarint(out, fields.size());
  for (const Element& field : fields) {
    if (value.is(Type::kDocument)) PutBytes(out, field.name);
    AppendIdentity(out, field.value);
  }
}

std::string Identity(Value value) {
  std::string identity;
  AppendIdentity(identity, value);
  return identity;
}

Value FirstDuplicate(Value array) {
  absl::flat_hash_set<std::string> seen;
  MemoryCharge memory;
  for (const auto& [index, item] : array.AsView()) {
    memory.Add(3 * sizeof(std::string) + item.bytes().size());
    if (!seen.insert(Identity(item)).second) return item;
  }
  return {};
}

Names ToNames(const Element& list) {
  Names names;
  for (const Element& name : bson::ToArray(list)) {
    names.push_back(bson::ToString({list.name, name.value}));
  }
  if (names.empty() || !FirstDuplicate(list.value).missing()) {
    Fail(Code::kFailedToParse, "'{}' in $jsonSchema needs names, each once", list.name);
  }
  return names;
}

// Finds an object's properties. As on MongoDB, a name with a dot is a path.
class Properties {
 public:
  Properties(Value object, size_t lookups) : object_(object.AsView()) {
    constexpr size_t kMaxScans = 32;
    if (lookups <= kMaxScans) return;
    for (const auto& [name, value] : object_) by_name_.emplace(name, value);
  }

  // Of several values, one that `schema` accepts if there is one.
  Value Find(std::string_view name, const JsonSchema* schema = nullptr) const {
    if (name.find('.') == std::string_view::npos) {
      if (by_name_.empty()) return object_[name];
      const auto found = by_name_.find(name);
      return found == by_name_.end() ? Value() : found->second;
    }
    Charge(object_);
    Value last;
    const auto serves = [&](Value value) {
      if (value.missing()) return false;
      last = value;
      return schema == nullptr || schema->Accepts(value);
    };
    PathWalk(Leaf::kWhole, serves, Charge).Any(object_, name);
    return last;
  }

  Names Missing(const Names& names) const {
    Names missing;
    std::ranges::copy_if(names, std::back_inserter(missing),
                         [this](std::string_view name) { return Find(name).missing(); });
    return missing;
  }

 private:
  View object_;
  absl::flat_hash_map<std::string_view, Value> by_name_;
};

void QuoteAll(Explanation& out, std::string_view name, const auto& items) {
  bson::Builder list;
  for (const auto& item : items) list.Push(item);
  out.Quote(name, list.Finish().view().AsArray());
}

// Turns the keywords of one schema into rules, in the order in which MongoDB reports them.
class RuleParser {
 public:
  RuleParser(View definition, MemoryCharge& memory) : definition_(definition), memory_(memory) {}

  std::vector<Rule> Parse() && {
    for (const std::string_view note : {"title", "description"}) {
      if (const auto text = Take(note)) bson::ToString(*text);
    }
    AddStringRules();
    AddNumberRules();
    AddArrayRules();
    AddObjectRules();
    AddCombinations();
    AddEnum();
    AddType();
    for (const auto& [keyword, value] : definition_) {
      if (taken_.erase(keyword) != 0) continue;
      Fail(Code::kFailedToParse, "the $jsonSchema keyword '{}' is {}", keyword,
           std::ranges::count(kUnsupported, keyword) ? "not supported" : "unknown or repeated");
    }
    return std::move(rules_);
  }

 private:
  std::optional<Element> Take(std::string_view keyword) {
    const Element element = bson::Field(definition_, keyword);
    if (element.value.missing()) return std::nullopt;
    taken_.insert(keyword);
    memory_.Add(4 * sizeof(Rule));
    return element;
  }

  // Null for a boolean.
  std::shared_ptr<const JsonSchema> ToSchemaUnlessFlag(const Element& given) {
    return given.value.is(Type::kBool) ? nullptr : Share(JsonSchema(given, memory_));
  }

  std::shared_ptr<const Schemas> ToSchemas(const Element& list) {
    Schemas schemas;
    for (const Element& each : bson::ToArray(list)) {
      schemas.emplace_back(Element{list.name, each.value}, memory_);
    }
    return Share(std::move(schemas));
  }

  static Explanation& Specify(Explanation& out, const Element& given, const Element& more = {}) {
    return out.Quote("specifiedAs",
                     bson::Builder().Add(given).Add(more).Finish().view().AsDocument());
  }

  // The usual explanation.
  static auto Because(std::string_view reason, const Element& given, const Element& more = {}) {
    return [=](Value value, Explanation& out) {
      Specify(out, given, more).Reason(reason).Quote("consideredValue", value);
    };
  }

  // For minLength, maxItems and their like.
  void AddSizeLimit(std::string_view keyword, Rank rank, std::string_view reason,
                    std::string_view size_field = "") {
    const auto given = Take(keyword);
    if (!given) return;
    const int64_t limit = bson::ExactInteger(given->value).value_or(-1);
    if (limit < 0) Fail(Code::kFailedToParse, "{} must be a whole number from 0", keyword);
    const auto size = [rank](Value value) {
      return static_cast<int32_t>(rank == Rank::kString ? expr::CountCodePoints(value.AsString())
                                                        : value.AsView().Count());
    };
    const bool least = keyword.starts_with("min");
    const auto holds = [=](Value value) {
      return least ? size(value) >= limit : size(value) <= limit;
    };
    const auto explain = [=](Value value, Explanation& out) {
      Because(reason, *given)(rank == Rank::kDocument ? Value() : value, out);
      if (!size_field.empty()) out.Add(size_field, size(value));
    };
    rules_.push_back({keyword, rank, holds, explain});
  }

  void AddStringRules() {
    if (const auto given = Take("pattern")) {
      const expr::Regex regex(bson::ToString(*given), "");
      rules_.push_back({given->name, Rank::kString,
                        [regex](Value value) { return regex.Matches(value.AsString()); },
                        Because("regular expression did not match", *given)});
    }
    for (const std::string_view keyword : {"maxLength", "minLength"}) {
      AddSizeLimit(keyword, Rank::kString, "specified string length was not satisfied");
    }
  }

  void AddNumberRules() {
    if (const auto given = TakeNumber("multipleOf")) {
      const auto divisor = bson::Decimal::FromValue(given->value);
      if (divisor.CompareTo(0.0) <= 0) Fail(Code::kFailedToParse, "multipleOf must be positive");
      rules_.push_back(
          {given->name, Rank::kNumber,
           [divisor](Value value) {
             return bson::Decimal::FromValue(value).Mod(divisor).is_zero();
           },
           Because("considered value is not a multiple of the specified value", *given)});
    }
    AddBound("maximum", "exclusiveMaximum", Op::kLte, Op::kLt);
    AddBound("minimum", "exclusiveMinimum", Op::kGte, Op::kGt);
  }

  std::optional<Element> TakeNumber(std::string_view keyword) {
    const auto given = Take(keyword);
    if (given && !given->value.IsNumber())
      Fail(Code::kTypeMismatch, "{} must be a number", keyword);
    return given;
  }

  std::optional<Element> TakeFlag(std::string_view keyword) {
    const auto given = Take(keyword);
    if (given && !given->value.is(Type::kBool)) {
      Fail(Code::kTypeMismatch, "{} must be a boolean", keyword);
    }
    return given;
  }

  void AddBound(std::string_view keyword, std::string_view modifier, Op inclusive, Op exclusive) {
    const auto given = TakeNumber(keyword);
    const auto flag = TakeFlag(modifier);
    if (flag && !given) Fail(Code::kFailedToParse, "{} needs {}", modifier, keyword);
    if (!given) return;
    const Node test{.op = flag && flag->value.AsBool() ? exclusive : inclusive,
                    .operand = given->value};
    rules_.push_back({keyword, Rank::kNumber, [test](Value value) { return Accepts(test, value); },
                      Because("comparison failed", *given, flag.value_or(Element()))});
  }

  void AddArrayRules() {
    for (const std::string_view keyword : {"minItems", "maxItems"}) {
      AddSizeLimit(keyword, Rank::kArray, "array did not match specified length", "numberOfItems");
    }
    if (const auto given = TakeFlag("uniqueItems"); given && given->value.AsBool()) {
      const auto explain = [given](Value array, Explanation& out) {
        Because("found a duplicate item", *given)(array, out);
        out.Quote("duplicatedValue", FirstDuplicate(array));
      };
      rules_.push_back({given->name, Rank::kArray,
                        [](Value array) { return FirstDuplicate(array).missing(); }, explain});
    }
    const auto items = Take("items");
    const auto others = Take("additionalItems");
    const auto of_others = others ? ToSchemaUnlessFlag(*others) : nullptr;
    if (!items) return;
    if (!items->value.is(Type::kArray)) {
      return AddEachItem(items->name, Share(JsonSchema(*items, memory_)), 0,
                         "At least one item did not match the sub-schema");
    }
    const auto schemas = ToSchemas(*items);
    AddFirstItems(schemas);
    const auto count = static_cast<int32_t>(schemas->size());
    if (of_others) {
      AddEachItem(others->name, of_others, count,
                  "At least one additional item did not match the sub-schema");
    } else if (others && !others->value.AsBool()) {
      AddNoMoreItems(*others, count);
    }
  }

  void AddEachItem(std::string_view keyword, const std::shared_ptr<const JsonSchema>& schema,
                   int32_t from, std::string_view reason) {
    const auto first_misfit = [=](Value array) -> std::pair<int32_t, Value> {
      for (int32_t index = 0; const Element& item : array.AsView()) {
        if (index >= from && !schema->Accepts(item.value)) return {index, item.value};
        ++index;
      }
      return {};
    };
    const auto explain = [=](Value array, Explanation& out) {
      const auto [index, item] = first_misfit(array);
      schema->Describe(out);
      out.Reason(reason).Add("itemIndex", index);
      schema->Explain(item, out);
    };
    rules_.push_back({keyword, Rank::kArray,
                      [=](Value array) { return first_misfit(array).second.missing(); }, explain});
  }

  // For a rule with parts. `check(value, out)` stops at the first misfit if `out` is null, and
  // otherwise pushes each.
  void AddListing(std::string_view keyword, Rank rank, std::string_view list, const auto& check) {
    const auto explain = [=](Value value, Explanation& out) {
      out.OpenArray(list);
      check(value, &out);
      out.Close();
    };
    rules_.push_back({keyword, rank, [=](Value value) { return check(value, nullptr); }, explain});
  }

  void AddFirstItems(const std::shared_ptr<const Schemas>& schemas) {
    AddListing("items", Rank::kArray, "details", [schemas](Value array, Explanation* out) {
      auto item = array.AsView().begin();
      for (int32_t i = 0; i < std::ssize(*schemas) && item != std::default_sentinel; ++i, ++item) {
        if ((*schemas)[i].Accepts(item->value)) continue;
        if (out == nullptr) return false;
        out->PushOpen().Add("itemIndex", i);
        (*schemas)[i].Explain(item->value, *out);
        out->Close();
      }
      return true;
    });
  }

  void AddNoMoreItems(const Element& given, size_t count) {
    const auto explain = [=](Value array, Explanation& out) {
      bson::Builder extra;
      for (size_t index = 0; const Element& item : array.AsView()) {
        if (index++ >= count) extra.Push(item.value);
      }
      Specify(out, given).Reason("found additional items");
      out.Quote("additionalItems", extra.Finish().view().AsArray());
    };
    rules_.push_back({given.name, Rank::kArray,
                      [count](Value array) { return array.AsView().Count() <= count; }, explain});
  }

  void AddObjectRules() {
    AddOtherProperties(AddProperties());
    if (const auto given = Take("required")) {
      const auto missing = [names = Share(ToNames(*given))](Value object) {
        return Properties(object, names->size()).Missing(*names);
      };
      const auto explain = [=](Value object, Explanation& out) {
        Names names = missing(object);
        std::ranges::sort(names);
        QuoteAll(Specify(out, *given), "missingProperties", names);
      };
      rules_.push_back({given->name, Rank::kDocument,
                        [=](Value object) { return missing(object).empty(); }, explain});
    }
    for (const std::string_view keyword : {"minProperties", "maxProperties"}) {
      AddSizeLimit(keyword, Rank::kDocument, "specified number of properties was not satisfied",
                   "numberOfProperties");
    }
    AddDependencies();
  }

  // Returns their names.
  absl::flat_hash_set<std::string_view> AddProperties() {
    const auto given = Take("properties");
    if (!given) return {};
    absl::flat_hash_set<std::string_view> names;
    std::vector<std::pair<std::string_view, JsonSchema>> parsed;
    for (const Element& property : bson::ToDocument(*given)) {
      parsed.emplace_back(property.name, JsonSchema(property, memory_));
      names.insert(property.name);
    }
    const auto check = [schemas = Share(std::move(parsed))](Value object, Explanation* out) {
      const Properties properties(object, schemas->size());
      for (const auto& [name, schema] : *schemas) {
        const Value value = properties.Find(name, &schema);
        if (value.missing() || schema.Accepts(value)) continue;
        if (out == nullptr) return false;
        out->PushOpen().Add("propertyName", name);
        schema.Describe(*out);
        schema.Explain(value, *out);
        out->Close();
      }
      return true;
    };
    AddListing(given->name, Rank::kDocument, "propertiesNotSatisfied", check);
    return names;
  }

  struct PatternProperty {
    std::string_view text;
    expr::Regex regex;
    JsonSchema schema;
  };

  void AddOtherProperties(absl::flat_hash_set<std::string_view> named) {
    std::vector<PatternProperty> parsed;
    const auto given = Take("patternProperties");
    for (const Element& each : given ? bson::ToDocument(*given) : View()) {
      parsed.push_back({each.name, {each.name, "", Code::kBadValue}, {each, memory_}});
    }
    const auto patterns = Share(std::move(parsed));
    AddAdditionalProperties([patterns, named = Share(std::move(named))](std::string_view name) {
      return !named->contains(name) && std::ranges::none_of(*patterns, [name](const auto& each) {
        Charge({});
        return each.regex.Matches(name);
      });
    });
    if (!given) return;
    AddListing(given->name, Rank::kDocument, "details", [patterns](Value object, Explanation* out) {
      for (const auto& [text, regex, schema] : *patterns) {
        for (const auto& [name, value] : object.AsView()) {
          Charge({});
          if (!regex.Matches(name) || schema.Accepts(value)) continue;
          if (out == nullptr) return false;
          out->PushOpen();
          out->Quote("propertyName", bson::OwnedValue::String(name));
          schema.Describe(*out);
          out->Add("regexMatched", text);
          schema.Explain(value, *out);
          out->Close();
          break;
        }
      }
      return true;
    });
  }

  void AddAdditionalProperties(const std::function<bool(std::string_view)>& is_additional) {
    const auto given = Take("additionalProperties");
    if (!given) return;
    const auto schema = ToSchemaUnlessFlag(*given);
    if (!schema && given->value.AsBool()) return;
    const auto first_misfit = [=](Value object) {
      for (const Element& field : object.AsView()) {
        if (is_additional(field.name) && !(schema && schema->Accepts(field.value))) return field;
      }
      return Element();
    };
    const auto explain = [=](Value object, Explanation& out) {
      if (schema) {
        const auto [name, value] = first_misfit(object);
        schema->Describe(out);
        out.Reason("at least one additional property did not match the subschema");
        return schema->Explain(value, out.Quote("failingProperty", bson::OwnedValue::String(name)));
      }
      Names names;
      for (const auto& [name, value] : object.AsView()) {
        if (is_additional(name)) names.push_back(name);
      }
      QuoteAll(Specify(out, *given), "additionalProperties", names);
    };
    rules_.push_back({given->name, Rank::kDocument,
                      [=](Value object) { return first_misfit(object).value.missing(); }, explain});
  }

  void AddDependencies() {
    const auto given = Take("dependencies");
    if (!given) return;
    struct Dependency {
      std::string_view property;
      Names required;
      std::optional<JsonSchema> schema;
    };
    std::vector<Dependency> parsed;
    for (const Element& each : bson::ToDocument(*given)) {
      parsed.push_back(each.value.is(Type::kArray)
                           ? Dependency{each.name, ToNames(each)}
                           : Dependency{each.name, {}, JsonSchema(each, memory_)});
    }
    const auto check = [all = Share(std::move(parsed))](Value object, Explanation* out) {
      const Properties properties(object, SIZE_MAX);
      for (const auto& [property, required, schema] : *all) {
        if (properties.Find(property).missing()) continue;
        const Names missing = properties.Missing(required);
        if (schema ? schema->Accepts(object) : missing.empty()) continue;
        if (out == nullptr) return false;
        out->PushOpen().Add("conditionalProperty", property);
        schema ? schema->Explain(object, *out) : QuoteAll(*out, "missingProperties", missing);
        out->Close();
      }
      return true;
    };
    AddListing(given->name, Rank::kDocument, "failingDependencies", check);
  }

  void AddCombinations() {
    for (const std::string_view keyword : {"allOf", "anyOf", "oneOf"}) {
      if (const auto given = Take(keyword)) AddCombination(keyword, ToSchemas(*given));
    }
    if (const auto given = Take("not")) {
      const auto schema = Share(JsonSchema(*given, memory_));
      rules_.push_back({given->name, std::nullopt,
                        [schema](Value value) { return !schema->Accepts(value); },
                        [](Value, Explanation& out) { out.Reason("child expression matched"); }});
    }
  }

  void AddCombination(std::string_view keyword, const std::shared_ptr<const Schemas>& schemas) {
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
    rules_.push_back({keyword, std::nullopt, holds, explain});
  }

  void AddEnum() {
    const auto given = Take("enum");
    if (!given) return;
    absl::flat_hash_set<std::string> parsed;
    for (const auto& [index, value] : bson::ToArray(*given)) {
      memory_.Add(3 * sizeof(std::string) + value.bytes().size());
      parsed.insert(Identity(value));
    }
    if (parsed.empty() || parsed.size() != given->value.AsView().Count()) {
      Fail(Code::kFailedToParse, "enum needs values, each once");
    }
    const auto listed = Share(std::move(parsed));
    rules_.push_back({given->name, std::nullopt,
                      [listed](Value value) { return listed->contains(Identity(value)); },
                      Because("value was not found in enum", *given)});
  }

  static std::string_view AliasOfJsonType(std::string_view type) {
    if (type == "boolean") return "bool";
    if (std::ranges::count(kJsonTypes, type) != 0) return type;
    Fail(type == "integer" ? Code::kFailedToParse : Code::kBadValue,
         "'{}' is not a type of $jsonSchema: use bsonType", type);
  }

  void AddType() {
    const auto json = Take("type");
    const auto given = json ? json : Take("bsonType");
    if (!given) return;
    if (json && Take("bsonType")) Fail(Code::kFailedToParse, "give either type or bsonType");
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
    std::erase_if(rules_, [&](const Rule& rule) {
      return rule.only_of && ranks.size() == 1 && !ranks.contains(*rule.only_of);
    });
    const auto explain = [given](Value value, Explanation& out) {
      Because("type did not match", *given)(value, out);
      out.Add("consideredType", TypeName(value.type()));
    };
    rules_.push_back({given->name, std::nullopt,
                      [types](Value value) { return types[static_cast<size_t>(value.type())]; },
                      explain});
  }

  View definition_;
  MemoryCharge& memory_;
  std::set<std::string_view> taken_;
  std::vector<Rule> rules_;
};

bool Breaks(Value value, const Rule& rule) {
  return (!rule.only_of || rule.only_of == bson::RankOf(value.type())) && !rule.holds(value);
}

}  // namespace

JsonSchema::JsonSchema(const Element& definition, MemoryCharge& memory)
    : definition_(bson::ToDocument(definition)), rules_(RuleParser(definition_, memory).Parse()) {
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
