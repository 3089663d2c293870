// The update operators that add elements to arrays and take them out.
#include <algorithm>
#include <memory>
#include <set>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "collation/collator.h"
#include "expr/array_order.h"
#include "filter/filter.h"
#include "update/modifier.h"

namespace underway::update {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using expr::Variables;
using Elements = std::vector<Value>;

Elements OldElements(const Site& site, std::string_view name, Code code = Code::kBadValue) {
  if (site.old.missing()) return {};
  if (!site.old.is(Type::kArray)) {
    Fail(code, "cannot apply {} to '{}', whose type is {}", name, site.path,
         bson::TypeName(site.old.type()));
  }
  return expr::ElementsOf(site.old.AsView());
}

Value MakeArray(const Site& site, std::span<const Value> elements) {
  expr::Writer array(site.arena);
  for (const Value element : elements) array.Push(element);
  return array.FinishArray();
}

// Where an offset falls in `size` elements. A negative one counts from the end.
size_t Clamp(int64_t offset, size_t size) {
  const auto end = static_cast<int64_t>(size);
  return offset < 0 ? std::max<int64_t>(end + offset, 0) : std::min(offset, end);
}

struct Push {
  const collation::Collator* collator;
  Elements values;
  std::optional<int64_t> position;
  std::optional<expr::ArrayOrder> order;
  std::optional<int64_t> slice;

  Value operator()(const Site& site) const {
    Elements elements = OldElements(site, "$push");
    const size_t at = position ? Clamp(*position, elements.size()) : elements.size();
    elements.insert(elements.begin() + at, values.begin(), values.end());
    if (order) order->Sort(elements, collator);
    const std::span<const Value> all = elements;
    if (!slice) return MakeArray(site, all);
    const size_t cut = Clamp(*slice, all.size());
    return MakeArray(site, *slice < 0 ? all.subspan(cut) : all.first(cut));
  }
};

// Returns whether the clause is valid, and the first of its name.
bool ParsePushClause(const Element& clause, Push& push) {
  const auto set = [](auto& option, auto parsed) {
    return !std::exchange(option, std::move(parsed)).has_value() && option.has_value();
  };
  if (clause.name == "$position") return set(push.position, bson::ExactInteger(clause.value));
  if (clause.name == "$slice") return set(push.slice, bson::ExactInteger(clause.value));
  if (clause.name == "$sort") return set(push.order, expr::ArrayOrder::Parse(clause.value));
  if (clause.name != "$each" || !clause.value.is(Type::kArray) || !push.values.empty())
    return false;
  push.values = expr::ElementsOf(clause.value.AsView());
  return true;
}

template <class Predicate>
Modifier RemoveIf(std::string_view name, Predicate matches) {
  return {[name, matches = std::move(matches)](const Site& site) {
    Elements elements = OldElements(site, name);
    return std::erase_if(elements, std::cref(matches)) == 0 ? site.old : MakeArray(site, elements);
  }};
}

}  // namespace

Modifier ParsePush(const Element& field, const Variables& variables) {
  Push push{variables.collator()};
  if (!field.value.is(Type::kDocument) || field.value.AsView()["$each"].missing()) {
    push.values = {field.value};
    return {.apply = std::move(push), .appends = true};
  }
  for (const Element& clause : field.value.AsView()) {
    if (!ParsePushClause(clause, push)) {
      Fail(Code::kBadValue, "$push of '{}' has an invalid clause '{}'", field.name, clause.name);
    }
  }
  const bool appends = !push.order;
  return {.apply = std::move(push), .appends = appends};
}

Modifier ParseAddToSet(const Element& field, const Variables& variables) {
  Elements values = {field.value};
  if (field.value.is(Type::kDocument) && field.value.AsView().front().name == "$each") {
    const Value each = field.value.AsView().front().value;
    if (!each.is(Type::kArray)) Fail(Code::kTypeMismatch, "$each of $addToSet takes an array");
    if (field.value.AsView().Count() > 1) Fail(Code::kBadValue, "$addToSet takes only $each");
    values = expr::ElementsOf(each.AsView());
  }
  const collation::Less less{variables.collator()};
  return {[values = std::move(values), less](const Site& site) {
    Elements elements = OldElements(site, "$addToSet");
    std::set<Value, collation::Less> absent(values.begin(), values.end(), less);
    for (const Value element : elements) absent.erase(element);
    if (absent.empty() && !site.old.missing()) return site.old;
    for (const Value value : values) {
      if (absent.erase(value) != 0) elements.push_back(value);
    }
    return MakeArray(site, elements);
  }};
}

Modifier ParsePop(const Element& field, const Variables&) {
  const int64_t end = bson::ExactInteger(field.value).value_or(0);
  if (end != 1 && end != -1) Fail(Code::kFailedToParse, "$pop of '{}' takes 1 or -1", field.name);
  return {[end](const Site& site) {
    const Elements elements = OldElements(site, "$pop", Code::kTypeMismatch);
    if (elements.empty()) return site.old;
    return MakeArray(site, std::span(elements).subspan(end == 1 ? 0 : 1, elements.size() - 1));
  }};
}

Modifier ParsePull(const Element& field, const Variables& variables) {
  const Value condition = field.value;
  if (condition.is(Type::kRegex) ||
      (condition.is(Type::kDocument) && filter::TestsElement(condition.AsView()))) {
    const auto wrap = [](Value value) { return bson::Builder().Add("element", value).Finish(); };
    const auto spec = std::make_shared<const bson::Document>(wrap(condition));
    return RemoveIf("$pull", [wrap, spec, test = filter::Filter::Parse(*spec, variables)](
                                 Value element) { return test.Matches(wrap(element)); });
  }
  if (condition.is(Type::kDocument)) {
    return RemoveIf("$pull",
                    [test = filter::Filter::Parse(condition.AsView(), variables)](Value element) {
                      return element.is(Type::kDocument) && test.Matches(element.AsView());
                    });
  }
  return RemoveIf("$pull", [condition, collator = variables.collator()](Value element) {
    return collation::Compare(element, condition, collator) == 0;
  });
}

Modifier ParsePullAll(const Element& field, const Variables& variables) {
  if (!field.value.is(Type::kArray)) {
    Fail(Code::kBadValue, "$pullAll of '{}' takes an array", field.name);
  }
  Elements values = expr::ElementsOf(field.value.AsView());
  const collation::Less less{variables.collator()};
  std::ranges::sort(values, less);
  return RemoveIf("$pullAll", [values = std::move(values), less](Value element) {
    return std::ranges::binary_search(values, element, less);
  });
}

}  // namespace underway::update
