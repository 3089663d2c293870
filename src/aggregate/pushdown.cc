#include "aggregate/pushdown.h"

#include <algorithm>

#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "bson/builder.h"
#include "filter/filter.h"
#include "filter/path.h"

namespace underway::aggregate {
namespace {

using bson::Builder;
using bson::Document;
using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;
using Kind = Origin::Kind;

// These keep the copies and the renamed conditions from growing with the product of their sizes.
constexpr size_t kMaxOriginBytes = 128;
constexpr size_t kMaxSearchedBytes = 8 << 10;
constexpr size_t kMaxCopiedBytes = 4 << 20;

// A malformed stage is refused later, when it is parsed.
Value Option(Value spec, std::string_view name) {
  return spec.is(Type::kDocument) ? spec.AsView()[name] : Value();
}

// Follows `path` into an expression made of documents and field paths. No path is the whole.
std::optional<Origin> OriginIn(Value spec, std::optional<std::string_view> path) {
  if (IsFieldPath(spec)) {
    const std::string_view field = spec.AsString().substr(1);
    expr::ParseFieldPath(field);
    if (field.size() + path.value_or("").size() > kMaxOriginBytes) return std::nullopt;
    const bool dotted = field.find('.') != field.npos;
    if (field.starts_with('$') || (dotted && path)) return std::nullopt;
    return Origin{path ? fmt::format("{}.{}", field, *path) : std::string(field),
                  dotted ? Kind::kFlattened : Kind::kSame};
  }
  if (!path || path->starts_with('$') || spec.bytes().size() > kMaxSearchedBytes)
    return std::nullopt;
  const auto [head, rest] = filter::SplitPath(*path);
  const Value part = Option(spec, head);
  return part.missing() ? std::nullopt : OriginIn(part, rest);
}

// Whether the test, if it holds for a value, also holds for an origin of that kind.
bool Survives(const filter::Node& node, Kind kind) {
  using filter::Op;
  if (!node.has_path()) {
    return (node.op != Op::kNor || kind == Kind::kEqual) &&
           std::ranges::all_of(node.children,
                               [&](const auto& each) { return Survives(each, kind); });
  }
  const auto is_scalar = [](Value value) {
    return value.IsNumber() || value.is(Type::kString) || value.is(Type::kDate) ||
           value.is(Type::kObjectId) || value.is(Type::kBinary) || value.is(Type::kBool);
  };
  if (node.op < Op::kEq || node.op > Op::kIn) return false;
  // A pattern tells apart strings that a collation takes for equal.
  if (node.op == Op::kIn && !node.compiled->patterns.empty()) return false;
  if (kind == Kind::kEqual) return true;
  return node.op == Op::kIn ? std::ranges::all_of(node.compiled->values, is_scalar)
                            : is_scalar(node.operand);
}

// Restates conditions on a stage's results as conditions on its input.
class Translator {
 public:
  Translator(const Lineage& lineage, const expr::Variables& variables)
      : lineage_(lineage), variables_(variables) {}

  // Whether all that was added says the same as before, and does not merely follow from it.
  bool exact() const { return exact_; }

  // False if it cannot be restated, and `out` is then of no use.
  bool AddCondition(Builder& out, const Element& condition) {
    const auto& [name, value] = condition;
    if (name == "$expr") return AddExpression(out, condition);
    if (name == "$and" || name == "$or" || name == "$nor") {
      out.OpenArray(name);
      for (const Element& clause : value.AsView()) {
        out.PushOpen();
        for (const Element& part : clause.value.AsView()) {
          if (!AddCondition(out, part)) return false;
        }
        out.Close();
      }
      out.Close();
      return exact_ || name != "$nor";
    }
    const std::optional<Origin> origin = name.starts_with('$') ? std::nullopt : lineage_.Find(name);
    if (!origin || out.Add(origin->path, value).size() > bson::kMaxDocumentBytes) return false;
    if (origin->kind == Kind::kSame) return true;
    exact_ = false;
    return Survives(filter::Filter::Parse(Builder().Add(condition).Finish()).root(), origin->kind);
  }

 private:
  // Only one that fails on no document, since it would meet documents that never reached it.
  bool AddExpression(Builder& out, const Element& part) {
    const auto& [name, spec] = part;
    if (spec.is(Type::kString) && spec.AsString().starts_with('$')) {
      const std::string_view text = spec.AsString();
      if (!IsFieldPath(spec)) {
        out.Add(part);
        return !text.starts_with("$$ROOT") && !text.starts_with("$$CURRENT");
      }
      const std::optional<Origin> origin = lineage_.Find(text.substr(1));
      return origin && origin->kind == Kind::kSame &&
             out.Add(name, "$" + origin->path).size() <= bson::kMaxDocumentBytes;
    }
    if ((!spec.is(Type::kDocument) && !spec.is(Type::kArray)) ||
        !Option(spec, "$literal").missing()) {
      out.Add(part);
      return true;
    }
    spec.is(Type::kArray) ? out.OpenArray(name) : out.Open(name);
    for (const Element& inner : spec.AsView()) {
      if (MayFail(inner) || !AddExpression(out, inner)) return false;
    }
    out.Close();
    return true;
  }

  bool MayFail(const Element& call) const {
    static constexpr std::string_view kSafe[] = {"$and", "$or", "$not", "$eq",   "$ne",    "$lt",
                                                 "$lte", "$gt", "$gte", "$type", "$ifNull"};
    if (call.name != "$in")
      return call.name.starts_with('$') && std::ranges::count(kSafe, call.name) == 0;
    Value list = expr::ElementAt(call.value.AsView(), 1);
    if (list.is(Type::kString) && list.AsString().starts_with("$$")) {
      list = variables_.Find(list.AsString().substr(2)).value_or(Value());
    } else if (list.is(Type::kDocument)) {
      list = list.AsView()["$literal"];
    }
    return !list.is(Type::kArray);
  }

  const Lineage& lineage_;
  const expr::Variables& variables_;
  bool exact_ = true;
};

class Pusher {
 public:
  explicit Pusher(const expr::Variables& variables) : variables_(variables) {}

  Document Run(View stages) {
    bool open = true;
    bool late = false;  // A plan would not take over a $match that came next.
    for (const Element& stage : stages) {
      Step step{stage};
      if (open && late && stage.name == "$match") {
        ParseLateMatch(stage.value, variables_);  // Checks it as a whole.
        step.divided = true;
        Divide(stage.value.AsView(), step.conditions);
      }
      if (open && steps_.size() < kMaxStagesPassed) step.lineage = Lineage::Of(stage, variables_);
      open = step.lineage.has_value();
      late = late || (stage.name != "$match" && stage.name != "$sort");
      steps_.push_back(std::move(step));
    }
    Builder out;
    AddMatch(out, front_);
    for (const Step& step : steps_) AddStep(out, step);
    return out.Finish();
  }

 private:
  struct Step {
    Element stage;
    std::optional<Lineage> lineage;
    bool divided = false;
    std::vector<Document> conditions;  // that stay in a divided $match, or enter a $unionWith
  };

  void Divide(View filter, std::vector<Document>& staying) {
    for (const Element& condition : filter) {
      if (condition.name == "$and") {
        for (const Element& part : condition.value.AsView()) Divide(part.value.AsView(), staying);
        continue;
      }
      if (Push(condition)) continue;
      staying.push_back(Builder().Add(condition).Finish());
      const Value parts = condition.name == "$expr" ? Option(condition.value, "$and") : Value();
      for (const Element& part : parts.is(Type::kArray) ? parts.AsView() : View())
        Push({"$expr", part.value});
    }
  }

  // Returns whether the original can go.
  bool Push(const Element& original) {
    Document condition = Builder().Add(original).Finish();
    bool exact = true;
    for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
      if (Operation* const op = Operation::Current()) op->Tick();
      Translator translator(*step->lineage, variables_);
      Builder earlier;
      if (!translator.AddCondition(earlier, condition.view().front())) return false;
      condition = earlier.Finish();
      exact = exact && translator.exact();
      if (step->stage.name != "$unionWith") continue;
      if (memory_.bytes() + condition.bytes().size() > kMaxCopiedBytes) return false;
      Keep(condition, step->conditions);
    }
    Keep(condition, front_);
    return exact;
  }

  void Keep(const Document& condition, std::vector<Document>& conditions) {
    memory_.Add(sizeof condition + condition.bytes().size());
    conditions.push_back(condition);
  }

  // A filter may name a field twice.
  static void AddMatch(Builder& out, const std::vector<Document>& conditions) {
    if (conditions.empty()) return;
    out.Open("$match");
    for (const Document& condition : conditions) out.AddAll(condition);
    out.Close();
  }

  static void AddStep(Builder& out, const Step& step) {
    if (step.divided) return AddMatch(out, step.conditions);
    if (step.conditions.empty()) return void(out.Add(step.stage));
    const Value spec = step.stage.value, own = Option(spec, "pipeline");
    out.Open("$unionWith");
    if (spec.is(Type::kString)) out.Add("coll", spec);
    for (const Element& option : spec.is(Type::kString) ? View() : spec.AsView()) {
      if (option.name != "pipeline") out.Add(option);
    }
    out.OpenArray("pipeline");
    for (const Element& stage : own.missing() ? View() : own.AsView()) out.Push(stage.value);
    AddMatch(out.PushOpen(), step.conditions);
    out.Close().Close().Close();
  }

  const expr::Variables& variables_;
  std::vector<Step> steps_;
  std::vector<Document> front_;
  MemoryCharge memory_;
};

}  // namespace

std::optional<Lineage> Lineage::Of(const Element& stage, const expr::Variables& variables) {
  const auto& [name, spec] = stage;
  Lineage lineage;
  lineage.stage_ = stage;
  const auto writes = [&](Value path, size_t from = 0) {
    if (!path.is(Type::kString) || path.AsString().size() < from) return;
    lineage.written_.push_back(filter::SplitPath(path.AsString().substr(from)).head);
  };
  if (name == "$unwind") {
    writes(spec.is(Type::kString) ? spec : Option(spec, "path"), 1);
    writes(Option(spec, "includeArrayIndex"));
  } else if (name == "$lookup" || name == "$graphLookup") {
    writes(Option(spec, "as"));
  } else if (name == "$unionWith") {
    const Value own = Option(spec, "pipeline");
    if (!spec.is(Type::kString) && !spec.is(Type::kDocument)) return std::nullopt;
    if (!own.missing() && !own.is(Type::kArray)) return std::nullopt;
  } else if (name != "$match" && name != "$sort" && name != "$group") {
    lineage.projection_ = project::Projection::ForStage(name, spec, variables);
    if (!lineage.projection_) return std::nullopt;
  }
  return lineage;
}

std::optional<Origin> Lineage::Find(std::string_view path) const {
  const auto& [name, spec] = stage_;
  const auto [head, rest] = filter::SplitPath(path);
  if (name == "$group") {
    const Value id = Option(spec, "_id");
    std::optional<Origin> origin = head == "_id" ? OriginIn(id, rest) : std::nullopt;
    // A key of one field has null in place of undefined, so only tests of scalars survive.
    const bool coerces = id.is(Type::kDocument) && id.AsView().Count() == 1;
    if (origin && origin->kind == Kind::kSame)
      origin->kind = coerces ? Kind::kFlattened : Kind::kEqual;
    return origin;
  }
  if (name == "$replaceWith") return OriginIn(spec, path);
  if (name == "$replaceRoot") return OriginIn(Option(spec, "newRoot"), path);
  if (projection_ && !projection_->Preserves(head)) {
    // A nested document there would be set in each element of an array.
    return IsFieldPath(Option(spec, head)) ? OriginIn(spec, path) : std::nullopt;
  }
  if (std::ranges::count(written_, head) != 0) return std::nullopt;
  return Origin{std::string(path)};
}

Document PushConditionsDown(View stages, const expr::Variables& variables) {
  return Pusher(variables).Run(stages);
}

}  // namespace underway::aggregate
