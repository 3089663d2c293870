#include "aggregate/options.h"

#include <algorithm>

#include "base/error.h"
#include "bson/fields.h"
#include "expr/arena.h"

namespace underway::aggregate {

bson::View OptionsOf(const bson::Element& call, Names required, Names optional) {
  if (!call.value.is(bson::Type::kDocument))
    Fail(Code::kFailedToParse, "{} takes a document", call.name);
  const bson::View options = call.value.AsView();
  for (const auto& [name, value] : options) {
    if (std::ranges::count(required, name) + std::ranges::count(optional, name) == 0) {
      Fail(Code::kFailedToParse, "{} has no option '{}'", call.name, name);
    }
  }
  for (const std::string_view name : required) {
    if (options[name].missing()) Fail(Code::kFailedToParse, "{} needs '{}'", call.name, name);
  }
  return options;
}

expr::Expression ParseConstant(const bson::Element& option, const expr::Variables& variables) {
  auto expression = expr::Expression::Parse(option.value, variables);
  expr::FieldSet read;
  expression.AddFields(read);
  if (read.whole_document || !read.names.empty()) {
    Fail(Code::kFailedToParse, "'{}' must be a constant", option.name);
  }
  return expression;
}

bson::OwnedValue ConstantOf(const bson::Element& option, const expr::Variables& variables) {
  expr::Arena arena;
  return bson::OwnedValue(ParseConstant(option, variables).Evaluate({}, arena));
}

bool IsFieldPath(bson::Value spec) {
  return spec.is(bson::Type::kString) && spec.AsString().starts_with('$') &&
         !spec.AsString().starts_with("$$");
}

bool Overlap(const expr::Path& a, const expr::Path& b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a, b);
  return in_a == a.end() || in_b == b.end();
}

bson::Value GroupByOf(bson::View options) {
  const bson::Value spec = options["groupBy"];
  if (spec.is(bson::Type::kString) && spec.AsString().starts_with('$')) return spec;
  if (spec.is(bson::Type::kDocument) && spec.AsView().front().name.starts_with('$')) return spec;
  Fail(Code{40202}, "groupBy takes a field path or an operator");
}

bson::View BucketOutputsOf(bson::View options) {
  static const bson::Document count = bson::Builder().Open("count").Add("$sum", 1).Close().Finish();
  return bson::Optional(options, "output", bson::ToDocument).value_or(count);
}

std::vector<std::string_view> PartitionFieldsOf(bson::View options) {
  std::vector<std::string_view> fields;
  for (const bson::Element& field :
       bson::Optional(options, "partitionByFields", bson::ToArray).value_or(bson::View())) {
    expr::ParseFieldPath(fields.emplace_back(ToString(field)));
  }
  return fields;
}

std::optional<expr::TimeUnit> UnitOf(bson::View options) {
  const std::optional<std::string_view> name = bson::Optional(options, "unit", bson::ToString);
  if (!name) return std::nullopt;
  const std::optional<expr::TimeUnit> unit = expr::ParseTimeUnit(*name);
  if (!unit) Fail(Code::kFailedToParse, "there is no unit of time '{}'", *name);
  return unit;
}

expr::Number AsCoordinate(bson::Value value) {
  return value.is(bson::Type::kDate) ? Load<int64_t>(value.bytes().data()) : expr::Number(value);
}

expr::Number Advance(const expr::Number& coordinate, const expr::Number& amount,
                     std::optional<expr::TimeUnit> unit) {
  if (!unit) return coordinate + amount;
  const std::optional<int64_t> date =
      expr::Zone().Add(coordinate.AsInteger(), *unit, amount.AsInteger());
  if (!date || !amount.IsInteger()) Fail(Code{5166406}, "a date in the range would overflow");
  return *date;
}

}  // namespace underway::aggregate
