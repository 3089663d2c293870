#include "filter/schema/rules.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "bson/fields.h"
#include "bson/key.h"
#include "expr/utf8.h"
#include "filter/path.h"

namespace underway::filter {
namespace {

using bson::Element;
using bson::Rank;
using bson::Type;
using bson::Value;

constexpr std::string_view kUnsupported[] = {"$ref",        "$schema", "default",
                                             "definitions", "format",  "id"};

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

}  // namespace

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

std::optional<Element> SchemaRules::Take(std::string_view keyword) {
  const Element element = bson::Field(definition_, keyword);
  if (element.value.missing()) return std::nullopt;
  taken_.insert(keyword);
  memory_.Add(4 * sizeof(JsonSchema::Rule));
  return element;
}

std::shared_ptr<const JsonSchema> SchemaRules::ToSchemaUnlessFlag(const Element& given) {
  return given.value.is(Type::kBool) ? nullptr : Share(JsonSchema(given, memory_));
}

std::shared_ptr<const Schemas> SchemaRules::ToSchemas(const Element& list) {
  Schemas schemas;
  for (const Element& each : bson::ToArray(list)) {
    schemas.emplace_back(Element{list.name, each.value}, memory_);
  }
  return Share(std::move(schemas));
}

std::optional<Element> SchemaRules::TakeNumber(std::string_view keyword) {
  const auto given = Take(keyword);
  if (given && !given->value.IsNumber()) Fail(Code::kTypeMismatch, "{} must be a number", keyword);
  return given;
}

std::optional<Element> SchemaRules::TakeFlag(std::string_view keyword) {
  const auto given = Take(keyword);
  if (given && !given->value.is(Type::kBool)) {
    Fail(Code::kTypeMismatch, "{} must be a boolean", keyword);
  }
  return given;
}

void SchemaRules::AddSizeLimit(std::string_view keyword, Rank rank, std::string_view reason,
                               std::string_view size_field) {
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

std::vector<JsonSchema::Rule> SchemaRules::Finish() && {
  for (const auto& [keyword, value] : definition_) {
    if (taken_.erase(keyword) != 0) continue;
    Fail(Code::kFailedToParse, "the $jsonSchema keyword '{}' is {}", keyword,
         std::ranges::count(kUnsupported, keyword) ? "not supported" : "unknown or repeated");
  }
  return std::move(rules_);
}

}  // namespace underway::filter
