#include "aggregate/rewrite.h"

#include <algorithm>
#include <vector>

#include "aggregate/shorthands.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/builder.h"
#include "filter/filter.h"
#include "filter/path.h"
#include "project/projection.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

// Bounds the work of rewriting.
constexpr size_t kMaxStagesPassed = 32;

// The leading stages that treat each document by itself, and the fields that they may change.
class PerDocumentStages {
 public:
  // False for a stage that no condition may pass.
  bool Add(const Element& stage, const expr::Variables& variables) {
    const auto& [name, spec] = stage;
    if (++stages_ > kMaxStagesPassed) return false;
    if (name == "$match" || name == "$sort") return true;
    if (name == "$unwind") {
      Writes(spec.is(Type::kString) ? spec : Option(spec, "path"), 1);
      Writes(Option(spec, "includeArrayIndex"));
    } else if (name == "$lookup") {
      Writes(Option(spec, "as"));
    } else if (auto projection = project::Projection::ForStage(name, spec, variables)) {
      projections_.push_back(std::move(*projection));
    } else {
      return false;
    }
    return true;
  }

  // Whether a plan would take over a $match that came next, anyway.
  bool is_trivial() const { return written_.empty() && projections_.empty(); }

  bool Preserves(std::string_view field) const {
    return std::ranges::count(written_, field) == 0 &&
           std::ranges::all_of(projections_, [&](const auto& p) { return p.Preserves(field); });
  }

 private:
  // A malformed stage is refused later, when it is parsed.
  static Value Option(Value spec, std::string_view name) {
    return spec.is(Type::kDocument) ? spec.AsView()[name] : Value();
  }
  void Writes(Value path, size_t from = 0) {
    if (!path.is(Type::kString) || path.AsString().size() < from) return;
    written_.push_back(filter::SplitPath(path.AsString().substr(from)).head);
  }

  size_t stages_ = 0;
  std::vector<std::string_view> written_;
  std::vector<project::Projection> projections_;
};

// An expression stays: it could fail on a document that would never have reached it.
bool MayPass(const filter::Node& node, const PerDocumentStages& leading) {
  if (node.has_path()) return leading.Preserves(filter::SplitPath(node.path).head);
  return node.op != filter::Op::kExpr &&
         std::ranges::all_of(node.children,
                             [&](const filter::Node& child) { return MayPass(child, leading); });
}

class Hoister {
 public:
  explicit Hoister(const expr::Variables& variables) : variables_(variables) {}

  bson::Document Run(View stages) {
    bson::Builder rest;
    bool open = true;
    for (const Element& stage : stages) {
      if (open && stage.name == "$match" && !leading_.is_trivial()) {
        filter::Filter::Parse(ParseMatch(stage.value), variables_);  // Checks it as a whole.
        Divide(stage.value.AsView());
        AddMatch(rest, staying_);
      } else {
        rest.Add(stage);
      }
      open = open && leading_.Add(stage, variables_);
    }
    bson::Builder out;
    AddMatch(out, moving_);
    return out.AddAll(rest.Finish()).Finish();
  }

 private:
  void Divide(View filter) {
    for (const Element& condition : filter) {
      if (condition.name == "$and") {
        for (const Element& part : condition.value.AsView()) Divide(part.value.AsView());
        continue;
      }
      const bson::Document alone = bson::Builder().Add(condition).Finish();
      const bool moves = MayPass(filter::Filter::Parse(alone, variables_).root(), leading_);
      (moves ? moving_ : staying_).push_back(condition);
    }
  }

  // Empties `conditions`. A filter may name a field twice.
  static void AddMatch(bson::Builder& out, std::vector<Element>& conditions) {
    if (conditions.empty()) return;
    out.Open("$match");
    for (const Element& condition : conditions) out.Add(condition);
    out.Close();
    conditions.clear();
  }

  const expr::Variables& variables_;
  PerDocumentStages leading_;
  std::vector<Element> moving_;
  std::vector<Element> staying_;
};

// These treat equal values alike, and a missing one as null, as $group does.
bool OnlyCompares(const filter::Node& node) {
  using filter::Op;
  if (!node.has_path()) return std::ranges::all_of(node.children, OnlyCompares);
  return node.op == Op::kEq || node.op == Op::kIn || node.op == Op::kLt || node.op == Op::kLte ||
         node.op == Op::kGt || node.op == Op::kGte;
}

// Adds a $match that drops the inputs of the groups that `match` would drop by their _id.
void AddMatchOfInputs(bson::Builder& out, Value group, Value match,
                      const expr::Variables& variables) {
  if (!group.is(Type::kDocument) || !match.is(Type::kDocument)) return;
  const Value id = group.AsView()["_id"];
  const Value condition = match.AsView()["_id"];
  if (!id.is(Type::kString) || !id.AsString().starts_with('$') || condition.missing()) return;
  const std::string_view field = id.AsString().substr(1);
  if (field.find_first_of({"$.\0", 3}) != field.npos) return;
  const bson::Document moved = bson::Builder().Add(field, condition).Finish();
  if (OnlyCompares(filter::Filter::Parse(moved, variables).root())) out.Add("$match", moved.view());
}

bson::Document MatchBeforeGroups(View stages, const expr::Variables& variables) {
  bson::Builder out;
  for (auto next = stages.begin(); next != stages.end();) {
    const Element stage = *next;
    ++next;
    if (stage.name == "$group" && next->name == "$match") {
      AddMatchOfInputs(out, stage.value, next->value, variables);
    }
    out.Add(stage);
  }
  return out.Finish();
}

bool HasLateMatch(View stages) {
  bool leading = true;
  for (const auto& [name, spec] : stages) {
    if (name == "$match" && !leading) return true;
    leading = leading && (name == "$match" || name == "$sort");
  }
  return false;
}

}  // namespace

bson::Document Rewrite(View stages, const expr::Variables& variables) {
  bson::Document expanded = ExpandShorthands(stages, variables);
  if (!HasLateMatch(expanded)) return expanded;
  return Hoister(variables).Run(MatchBeforeGroups(expanded, variables));
}

}  // namespace underway::aggregate
