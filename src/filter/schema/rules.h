// Turns the keywords of one schema into rules. Internal to json_schema.h.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "bson/builder.h"
#include "filter/json_schema.h"

namespace underway::filter {

using Names = std::vector<std::string_view>;
using Schemas = std::vector<JsonSchema>;

class SchemaRules {
 public:
  SchemaRules(bson::View definition, MemoryCharge& memory)
      : definition_(definition), memory_(memory) {}

  // Each gives the keyword if the schema has it, which is then known.
  std::optional<bson::Element> Take(std::string_view keyword);
  std::optional<bson::Element> TakeNumber(std::string_view keyword);
  std::optional<bson::Element> TakeFlag(std::string_view keyword);

  // Null for a boolean.
  std::shared_ptr<const JsonSchema> ToSchemaUnlessFlag(const bson::Element& given);
  std::shared_ptr<const Schemas> ToSchemas(const bson::Element& list);

  void Add(JsonSchema::Rule rule) { rules_.push_back(std::move(rule)); }
  // For minLength, maxItems and their like.
  void AddSizeLimit(std::string_view keyword, bson::Rank rank, std::string_view reason,
                    std::string_view size_field = "");
  // For a rule with parts. `check(value, out)` stops at the first misfit if `out` is null, and
  // otherwise pushes each.
  void AddListing(std::string_view keyword, bson::Rank rank, std::string_view list,
                  const auto& check) {
    const auto explain = [=](bson::Value value, Explanation& out) {
      out.OpenArray(list);
      check(value, &out);
      out.Close();
    };
    rules_.push_back(
        {keyword, rank, [=](bson::Value value) { return check(value, nullptr); }, explain});
  }

  // Throws if a keyword was not taken.
  std::vector<JsonSchema::Rule> Finish() &&;

  std::vector<JsonSchema::Rule>& all() { return rules_; }
  MemoryCharge& memory() { return memory_; }

 private:
  bson::View definition_;
  MemoryCharge& memory_;
  std::set<std::string_view> taken_;
  std::vector<JsonSchema::Rule> rules_;
};

void AddStringRules(SchemaRules& rules);
void AddNumberRules(SchemaRules& rules);
void AddArrayRules(SchemaRules& rules);
void AddObjectRules(SchemaRules& rules);
void AddCombinations(SchemaRules& rules);
void AddEnum(SchemaRules& rules);
void AddType(SchemaRules& rules);

template <class T>
std::shared_ptr<const T> Share(T value) {
  return std::make_shared<const T>(std::move(value));
}

// Equal for values that differ only in the order of their fields, and the types of their numbers.
std::string Identity(bson::Value value);
bson::Value FirstDuplicate(bson::Value array);
Names ToNames(const bson::Element& list);

inline Explanation& Specify(Explanation& out, const bson::Element& given,
                            const bson::Element& more = {}) {
  return out.Quote("specifiedAs",
                   bson::Builder().Add(given).Add(more).Finish().view().AsDocument());
}

// The usual explanation.
inline auto Because(std::string_view reason, const bson::Element& given,
                    const bson::Element& more = {}) {
  return [=](bson::Value value, Explanation& out) {
    Specify(out, given, more).Reason(reason).Quote("consideredValue", value);
  };
}

void QuoteAll(Explanation& out, std::string_view name, const auto& items) {
  bson::Builder list;
  for (const auto& item : items) list.Push(item);
  out.Quote(name, list.Finish().view().AsArray());
}

}  // namespace underway::filter
