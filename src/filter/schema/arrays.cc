// The keywords of $jsonSchema for arrays.
#include "bson/fields.h"
#include "filter/schema/rules.h"

namespace underway::filter {
namespace {

using bson::Element;
using bson::Rank;
using bson::Type;
using bson::Value;

void AddEachItem(SchemaRules& rules, std::string_view keyword,
                 const std::shared_ptr<const JsonSchema>& schema, int32_t from,
                 std::string_view reason) {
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
  rules.Add({keyword, Rank::kArray,
             [=](Value array) { return first_misfit(array).second.missing(); }, explain});
}

void AddFirstItems(SchemaRules& rules, const std::shared_ptr<const Schemas>& schemas) {
  rules.AddListing("items", Rank::kArray, "details", [schemas](Value array, Explanation* out) {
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

void AddNoMoreItems(SchemaRules& rules, const Element& given, size_t count) {
  const auto explain = [=](Value array, Explanation& out) {
    bson::Builder extra;
    for (size_t index = 0; const Element& item : array.AsView()) {
      if (index++ >= count) extra.Push(item.value);
    }
    Specify(out, given).Reason("found additional items");
    out.Quote("additionalItems", extra.Finish().view().AsArray());
  };
  rules.Add({given.name, Rank::kArray,
             [count](Value array) { return array.AsView().Count() <= count; }, explain});
}

}  // namespace

void AddArrayRules(SchemaRules& rules) {
  for (const std::string_view keyword : {"minItems", "maxItems"}) {
    rules.AddSizeLimit(keyword, Rank::kArray, "array did not match specified length",
                       "numberOfItems");
  }
  if (const auto given = rules.TakeFlag("uniqueItems"); given && given->value.AsBool()) {
    const auto explain = [given](Value array, Explanation& out) {
      Because("found a duplicate item", *given)(array, out);
      out.Quote("duplicatedValue", FirstDuplicate(array));
    };
    rules.Add({given->name, Rank::kArray,
               [](Value array) { return FirstDuplicate(array).missing(); }, explain});
  }
  const auto items = rules.Take("items");
  const auto others = rules.Take("additionalItems");
  const auto of_others = others ? rules.ToSchemaUnlessFlag(*others) : nullptr;
  if (!items) return;
  if (!items->value.is(Type::kArray)) {
    return AddEachItem(rules, items->name, Share(JsonSchema(*items, rules.memory())), 0,
                       "At least one item did not match the sub-schema");
  }
  const auto schemas = rules.ToSchemas(*items);
  AddFirstItems(rules, schemas);
  const auto count = static_cast<int32_t>(schemas->size());
  if (of_others) {
    AddEachItem(rules, others->name, of_others, count,
                "At least one additional item did not match the sub-schema");
  } else if (others && !others->value.AsBool()) {
    AddNoMoreItems(rules, *others, count);
  }
}

}  // namespace underway::filter
