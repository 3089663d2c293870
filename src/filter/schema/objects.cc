// The keywords of $jsonSchema for objects.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "bson/fields.h"
#include "expr/regex.h"
#include "filter/path.h"
#include "filter/schema/rules.h"

namespace underway::filter {
namespace {

using bson::Element;
using bson::Rank;
using bson::Type;
using bson::Value;
using bson::View;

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
    std::ranges::copy_if(names, std::back_inserter(missing), [this](std::string_view name) {
      Charge({});
      return Find(name).missing();
    });
    return missing;
  }

 private:
  View object_;
  absl::flat_hash_map<std::string_view, Value> by_name_;
};

// Returns their names.
absl::flat_hash_set<std::string_view> AddProperties(SchemaRules& rules) {
  const auto given = rules.Take("properties");
  if (!given) return {};
  absl::flat_hash_set<std::string_view> names;
  std::vector<std::pair<std::string_view, JsonSchema>> parsed;
  for (const Element& property : bson::ToDocument(*given)) {
    parsed.emplace_back(property.name, JsonSchema(property, rules.memory()));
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
  rules.AddListing(given->name, Rank::kDocument, "propertiesNotSatisfied", check);
  return names;
}

void AddAdditionalProperties(SchemaRules& rules,
                             const std::function<bool(std::string_view)>& is_additional) {
  const auto given = rules.Take("additionalProperties");
  if (!given) return;
  const auto schema = rules.ToSchemaUnlessFlag(*given);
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
  rules.Add({given->name, Rank::kDocument,
             [=](Value object) { return first_misfit(object).value.missing(); }, explain});
}

struct PatternProperty {
  std::string_view text;
  expr::Regex regex;
  JsonSchema schema;
};

void AddOtherProperties(SchemaRules& rules, absl::flat_hash_set<std::string_view> named) {
  std::vector<PatternProperty> parsed;
  const auto given = rules.Take("patternProperties");
  for (const Element& each : given ? bson::ToDocument(*given) : View()) {
    parsed.push_back({each.name, {each.name, "", Code::kBadValue}, {each, rules.memory()}});
  }
  const auto patterns = Share(std::move(parsed));
  AddAdditionalProperties(
      rules, [patterns, named = Share(std::move(named))](std::string_view name) {
        return !named->contains(name) && std::ranges::none_of(*patterns, [name](const auto& each) {
          Charge({});
          return each.regex.Matches(name);
        });
      });
  if (!given) return;
  rules.AddListing(given->name, Rank::kDocument, "details",
                   [patterns](Value object, Explanation* out) {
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

void AddDependencies(SchemaRules& rules) {
  const auto given = rules.Take("dependencies");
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
                         : Dependency{each.name, {}, JsonSchema(each, rules.memory())});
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
  rules.AddListing(given->name, Rank::kDocument, "failingDependencies", check);
}

}  // namespace

void AddObjectRules(SchemaRules& rules) {
  AddOtherProperties(rules, AddProperties(rules));
  if (const auto given = rules.Take("required")) {
    const auto missing = [names = Share(ToNames(*given))](Value object) {
      return Properties(object, names->size()).Missing(*names);
    };
    const auto explain = [=](Value object, Explanation& out) {
      Names names = missing(object);
      std::ranges::sort(names);
      QuoteAll(Specify(out, *given), "missingProperties", names);
    };
    rules.Add({given->name, Rank::kDocument, [=](Value object) { return missing(object).empty(); },
               explain});
  }
  for (const std::string_view keyword : {"minProperties", "maxProperties"}) {
    rules.AddSizeLimit(keyword, Rank::kDocument, "specified number of properties was not satisfied",
                       "numberOfProperties");
  }
  AddDependencies(rules);
}

}  // namespace underway::filter
