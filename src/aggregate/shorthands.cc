#include "aggregate/shorthands.h"

#include <span>
#include <vector>

#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/builder.h"
#include "bson/compare.h"
#include "bson/fields.h"
#include "collation/collator.h"
#include "expr/arena.h"
#include "expr/text_score.h"

namespace underway::aggregate {
namespace {

using bson::Builder;
using bson::Element;
using bson::Field;
using bson::OwnedValue;
using bson::Type;
using bson::Value;
using bson::View;

void AddSortByCount(Builder& out, Value spec) {
  if (!(spec.is(Type::kString) && spec.AsString().starts_with('$')) &&
      !(spec.is(Type::kDocument) && spec.AsView().front().name.starts_with('$'))) {
    Fail(Code{40149}, "$sortByCount takes a field path or an operator");
  }
  out.Open("$group").Add("_id", spec).Open("count").Add("$sum", 1).Close().Close();
  out.Open("$sort").Add("count", -1).Close();
}

void AddComparison(Builder& out, std::string_view comparison, Value boundary) {
  out.OpenArray(comparison).Push("$$value").PushOpen().Add("$literal", boundary).Close().Close();
}

// A binary search for the last of `lows` that is not above the value.
void AddSearch(Builder& out, std::span<const OwnedValue> lows) {
  if (lows.size() == 1) return void(out.Add("$literal", lows[0].value()));
  const size_t half = lows.size() / 2;
  AddComparison(out.OpenArray("$cond").PushOpen(), "$lt", lows[half]);
  AddSearch(out.Close().PushOpen(), lows.first(half));
  AddSearch(out.Close().PushOpen(), lows.subspan(half));
  out.Close().Close();
}

std::vector<OwnedValue> ParseBoundaries(View options, const expr::Variables& variables) {
  constexpr size_t kMaxBoundaries = 100'000;
  const View listed = ToArray(Field(options, "boundaries"));
  if (listed.Count() < 2 || listed.Count() > kMaxBoundaries) {
    Fail(Code{40192}, "$bucket needs 2 to {} boundaries", kMaxBoundaries);
  }
  std::vector<OwnedValue> boundaries;
  MemoryCharge memory;
  for (const Element& element : listed) {
    OwnedValue next = ConstantOf({"boundaries", element.value}, variables);
    memory.Add(3 * next.value().bytes().size());
    if (next.value().missing() ||
        (!boundaries.empty() &&
         (RankOf(boundaries.back().value().type()) != RankOf(next.value().type()) ||
          collation::Compare(boundaries.back(), next, variables.collator()) >= 0))) {
      Fail(Code{40194}, "the boundaries of $bucket must be of one type, and ascend");
    }
    boundaries.push_back(std::move(next));
  }
  return boundaries;
}

// A $group gives its groups in order.
void AddBucket(Builder& out, const Element& stage, const expr::Variables& variables) {
  const View options = OptionsOf(stage, {"groupBy", "boundaries"}, {"default", "output"});
  const std::vector<OwnedValue> boundaries = ParseBoundaries(options, variables);
  out.Open("$group").Open("_id").Open("$let").Open("vars").Add("value", GroupByOf(options)).Close();
  out.Open("in").Open("$switch").OpenArray("branches").PushOpen().Open("case").OpenArray("$and");
  AddComparison(out.PushOpen(), "$gte", boundaries.front());
  AddComparison(out.Close().PushOpen(), "$lt", boundaries.back());
  AddSearch(out.Close().Close().Close().Open("then"),
            std::span(boundaries).first(boundaries.size() - 1));
  out.Close().Close().Close();
  if (!options["default"].missing()) {
    const OwnedValue other = ConstantOf(Field(options, "default"), variables);
    const collation::Less less{variables.collator()};
    if (!less(other, boundaries.front()) && less(other, boundaries.back())) {
      Fail(Code{40199}, "the default of $bucket must lie outside its boundaries");
    }
    out.Open("default").Add("$literal", expr::OrNull(other)).Close();
  }
  out.Close().Close().Close().Close().AddAll(BucketOutputsOf(options)).Close();
}

void AddWindowFields(Builder& out, Value spec, const expr::Variables& variables) {
  const View options = OptionsOf({"$setWindowFields", spec}, {"output"}, {"partitionBy", "sortBy"});
  const Value partition = options["partitionBy"];
  const std::string_view field = IsFieldPath(partition) ? partition.AsString().substr(1) : "";
  Builder order;
  if (IsFieldPath(partition)) {
    expr::ParseFieldPath(field);
    order.Add(field, 1);
  }
  const Value given = options["sortBy"];
  const bson::Document sort_by = given.missing() ? bson::Document() : ResolveSort(given, variables);
  for (const Element& key : sort_by) {
    if (key.name != field) order.Add(key);
  }
  if (const bson::Document sort = order.Finish(); !sort.empty()) out.Add("$sort", sort.view());
  out.Open("$setWindowFields").Add("partitionBy", partition).Add("output", options["output"]);
  if (!given.missing()) out.Add("sortBy", sort_by.view());
  out.Close();
}

void AddPartitionOfFill(Builder& windows, View options) {
  const std::vector<std::string_view> fields = PartitionFieldsOf(options);
  if (fields.empty()) return void(windows.Add("partitionBy", options["partitionBy"]));
  if (!options["partitionBy"].missing())
    Fail(Code{6050204}, "$fill takes either partitionBy or partitionByFields");
  if (fields.size() == 1) return void(windows.Add("partitionBy", fmt::format("${}", fields[0])));
  windows.Open("partitionBy");
  for (size_t i = 0; i < fields.size(); ++i)
    windows.Add(fmt::to_string(i), fmt::format("${}", fields[i]));
  windows.Close();
}

void AddFill(Builder& out, const Element& stage, const expr::Variables& variables) {
  const View options = OptionsOf(stage, {"output"}, {"partitionBy", "partitionByFields", "sortBy"});
  Builder by_method, by_value;
  for (const Element& output : ToDocument(Field(options, "output"))) {
    const View how = OptionsOf(output, {}, {"value", "method"});
    const std::string_view method = bson::Optional(how, "method", bson::ToString).value_or("");
    const std::string field = fmt::format("${}", output.name);
    if (how.Count() != 1 || (how["value"].missing() && method != "locf" && method != "linear")) {
      Fail(Code{6050202}, "$fill needs a value for '{}', or the method 'linear' or 'locf'",
           output.name);
    }
    if (method.empty()) {
      by_value.Open(output.name)
          .OpenArray("$ifNull")
          .Push(field)
          .Push(how["value"])
          .Close()
          .Close();
    } else {
      by_method.Open(output.name).Add(method == "locf" ? "$locf" : "$linearFill", field).Close();
    }
  }
  Builder windows;
  AddPartitionOfFill(windows, options);
  if (const bson::Document outputs = by_method.Finish(); !outputs.empty()) {
    windows.Add("sortBy", options["sortBy"]).Add("output", outputs.view());
    AddWindowFields(out, windows.Finish().view().AsDocument(), variables);
  }
  if (const bson::Document values = by_value.Finish(); !values.empty())
    out.Add("$addFields", values.view());
}

}  // namespace

bson::Document ExpandShorthands(View stages, const expr::Variables& variables) {
  Builder out;
  out.Reserve(stages.bytes().size());
  for (const auto& [index, document] : stages) {
    if (!document.is(Type::kDocument)) Fail(Code::kTypeMismatch, "a stage must be a document");
    if (document.AsView().Count() != 1) Fail(Code{40323}, "a stage must have exactly one field");
    const Element stage = document.AsView().front();
    if (stage.name == "$sortByCount") {
      AddSortByCount(out, stage.value);
    } else if (stage.name == "$bucket") {
      AddBucket(out, stage, variables);
    } else if (stage.name == "$setWindowFields") {
      AddWindowFields(out, stage.value, variables);
    } else if (stage.name == "$fill") {
      AddFill(out, stage, variables);
    } else if (stage.name == "$sort" && expr::HasScores(variables)) {
      out.Add(stage.name, ResolveSort(stage.value, variables).view());
    } else {
      out.Add(stage);
    }
    expr::CheckSize(out.size(), expr::kMaxValueBytes);
  }
  return out.Finish();
}

size_t ExpandedCount(std::string_view stage) {
  return stage == "$fill" ? 3 : stage == "$sortByCount" || stage == "$setWindowFields" ? 2 : 1;
}

}  // namespace underway::aggregate
