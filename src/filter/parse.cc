// Turns a filter document into nodes.
#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <utility>

#include "base/error.h"
#include "bson/fields.h"
#include "collation/collator.h"
#include "expr/path.h"
#include "expr/text_score.h"
#include "filter/clause_table.h"
#include "filter/filter.h"
#include "filter/json_schema.h"
#include "filter/operands.h"

namespace underway::filter {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

struct Operator {
  std::string_view name;
  Op op;
  Compiled (*compile)(const Element&) = nullptr;  // null for a comparison
  bool negated = false;
};

constexpr std::array<Operator, 15> kOperators = {{
    {"$eq", Op::kEq},
    {"$gte", Op::kGte},
    {"$gt", Op::kGt},
    {"$lte", Op::kLte},
    {"$lt", Op::kLt},
    {"$ne", Op::kEq, nullptr, true},
    {"$in", Op::kIn, CompileIn},
    {"$nin", Op::kIn, CompileIn, true},
    {"$type", Op::kType, CompileType},
    {"$size", Op::kSize, CompileSize},
    {"$mod", Op::kMod, CompileMod},
    {"$bitsAllSet", Op::kBitsAllSet, CompileBits},
    {"$bitsAllClear", Op::kBitsAllClear, CompileBits},
    {"$bitsAnySet", Op::kBitsAnySet, CompileBits},
    {"$bitsAnyClear", Op::kBitsAnyClear, CompileBits},
}};

constexpr std::array<std::string_view, 10> kUnsupported = {
    "$where",         "$sampleRate", "$near",        "$nearSphere",  "$geoWithin",
    "$geoIntersects", "$within",     "$maxDistance", "$minDistance", "$geoNear"};

// Operators that stand where a path would.
constexpr std::array<std::string_view, 10> kPathless = {
    "$and",        "$or",          "$nor",   "$expr", "$comment",
    "$alwaysTrue", "$alwaysFalse", "$where", "$text", "$jsonSchema"};

template <class Names>
bool IsAmong(std::string_view name, const Names& names) {
  return std::ranges::find(names, name) != names.end();
}

[[noreturn]] void Refuse(std::string_view name, std::string_view kind) {
  if (IsAmong(name, kUnsupported)) Fail(Code::kNotImplemented, "{} is not supported", name);
  Fail(Code::kBadValue, "unknown {}: {}", kind, name);
}

bool HasExpression(const Node& node) {
  if (node.has_path()) return false;
  return node.op == Op::kExpr || std::ranges::any_of(node.children, HasExpression);
}

constexpr size_t kFewOperands = 32;
constexpr size_t kMaxSplitBranches = 1000;

// Whether an expression is a $or that may be split, or a short $and with such an operand.
bool HasOr(Value spec) {
  if (!spec.is(Type::kDocument) || spec.AsView().Count() != 1) return false;
  const auto [name, operands] = spec.AsView().front();
  if (!operands.is(Type::kArray)) return false;
  const size_t count = operands.AsView().Count();
  if (name == "$or") return count != 0 && count <= kMaxSplitBranches;
  return name == "$and" && count <= kFewOperands &&
         std::ranges::any_of(operands.AsView(), HasOr, &Element::value);
}

// Joins nodes by kAnd or kOr, keeping the shapes that node.h promises. One node needs no vector.
// The parts of a nested junction come last, as on MongoDB, where that can decide `$`.
// Expressions come after those, so that the conditions that guard them spare them their errors.
class Junction {
 public:
  explicit Junction(Op op) : op_(op), node_{.op = op} {}

  void Add(Node child) {
    if (child.op == op_) {
      std::ranges::move(child.children, std::back_inserter(nested_));
    } else if (node_.op != op_) {
      Node first = std::exchange(node_, Node{.op = op_});
      node_.children.reserve(4);
      node_.children.push_back(std::move(first));
      node_.children.push_back(std::move(child));
    } else if (node_.children.empty()) {
      node_ = std::move(child);
    } else {
      node_.children.push_back(std::move(child));
    }
  }

  Node Finish() {
    for (Node& child : nested_) Add(std::move(child));
    if (node_.op == op_ && std::ranges::any_of(node_.children, HasExpression)) {
      std::ranges::stable_partition(node_.children, std::not_fn(HasExpression));
    }
    return std::move(node_);
  }

 private:
  Op op_;
  Node node_;
  std::vector<Node> nested_;
};

Node Parent(Op op, std::string_view path, Node child) {
  Node parent{.op = op, .path = path};
  parent.children.push_back(std::move(child));
  return parent;
}

Node Not(Node child) { return Parent(Op::kNor, {}, std::move(child)); }

Node Comparison(Op op, std::string_view path, Value operand) {
  if (operand.is(Type::kUndefined)) Fail(Code::kBadValue, "cannot compare to undefined");
  return {.op = op, .path = path, .operand = operand};
}

Node CompiledNode(Op op, std::string_view path, Compiled compiled) {
  if (op == Op::kIn && compiled.values.size() == 1 && compiled.patterns.empty()) {
    return Comparison(Op::kEq, path, compiled.values.front());
  }
  return {.op = op, .path = path, .compiled = std::make_shared<Compiled>(std::move(compiled))};
}

Node Literal(std::string_view path, Value value) {
  if (!value.is(Type::kRegex)) return Comparison(Op::kEq, path, value);
  return CompiledNode(Op::kRegex, path, CompileRegex(value.RegexPattern(), value.RegexOptions()));
}

Node SimpleOperator(std::string_view path, const Element& element) {
  const auto* known = std::ranges::find(kOperators, element.name, &Operator::name);
  if (known == kOperators.end()) Refuse(element.name, "operator");
  if (known->compile == nullptr && element.value.is(Type::kRegex) && element.name != "$eq") {
    Fail(Code::kBadValue, "{} cannot take a regular expression", element.name);
  }
  Node node = known->compile == nullptr ? Comparison(known->op, path, element.value)
                                        : CompiledNode(known->op, path, known->compile(element));
  return known->negated ? Not(std::move(node)) : std::move(node);
}

class Parser {
 public:
  // `variables` is null inside $elemMatch, where $expr is not allowed.
  Parser(const expr::Variables* variables, MemoryCharge& memory, size_t outer_path_bytes = 0)
      : variables_(variables), memory_(memory), outer_path_bytes_(outer_path_bytes) {}

  Node Document(View spec) const {
    Junction all(Op::kAnd);
    for (const Element& element : spec) {
      ChargeCondition(element.name);
      if (element.name.starts_with('$') && !expr::IsReferenceField(element.name)) {
        all.Add(Pathless(element));
      } else if (IsOperatorDocument(element.value)) {
        AddOperators(element.name, element.value.AsView(), all);
      } else {
        all.Add(Literal(element.name, element.value));
      }
    }
    return all.Finish();
  }

  bool has_text() const { return has_text_; }

 private:
  // Plans, shapes and sets of fields copy a condition's whole path and what it compares with.
  static constexpr size_t kCopies = 3;
  // A value of a $in, and its interval in a plan.
  static constexpr size_t kListedBytes = 192;

  void ChargeCondition(std::string_view path) const {
    memory_.Add(2 * sizeof(Node) + kCopies * (outer_path_bytes_ + path.size()));
  }

  Node Pathless(const Element& element) const {
    const std::string_view name = element.name;
    if (name == "$and") return Clauses(Op::kAnd, element);
    if (name == "$or") return Clauses(Op::kOr, element);
    if (name == "$nor") return Nor(element);
    if (name == "$text") return Text(element.value);
    if (name == "$comment") return {};
    if (name == "$alwaysTrue" || name == "$alwaysFalse") {
      if (bson::ExactInteger(element.value) != 1) Fail(Code::kFailedToParse, "{} must be 1", name);
      return {.op = name == "$alwaysTrue" ? Op::kAnd : Op::kOr};
    }
    if (name == "$jsonSchema") return Schema(element);
    if (name != "$expr") Refuse(name, "top level operator");
    if (variables_ == nullptr) {
      Fail(Code::kBadValue, "$expr can only be applied to the top-level document");
    }
    return Expression(element.value);
  }

  Node Nor(const Element& element) const {
    const bool had_text = has_text_;
    Node node = Not(Clauses(Op::kOr, element));
    if (has_text_ != had_text) Fail(Code::kBadValue, "$text is not allowed in $nor");
    return node;
  }

  Node Text(Value operand) const {
    if (variables_ == nullptr) {
      Fail(Code::kBadValue, "$text can only be applied to the top-level document");
    }
    if (!operand.is(Type::kDocument)) Fail(Code::kBadValue, "$text takes a document");
    if (std::exchange(has_text_, true)) Fail(Code::kBadValue, "a filter may have only one $text");
    return TextNode(operand.AsView());
  }

  // A $or becomes one of the filter's own, each of whose branches can have an index.
  Node Expression(Value spec) const {
    if (HasOr(spec)) return Split(spec.AsView().front());
    expr::Expression expression = expr::Expression::Parse(spec, *variables_);
    memory_.Add(MemoryCharge::kStepBytes + kCopies * expression.ComparedBytes());
    return CompiledNode(Op::kExpr, {}, {.expression = std::move(expression)});
  }

  Node Split(const Element& call) const {
    Junction junction(call.name == "$or" ? Op::kOr : Op::kAnd);
    for (const Element& operand : call.value.AsView()) junction.Add(Expression(operand.value));
    return junction.Finish();
  }

  // Plans treat it as they do any $expr that no index serves.
  Node Schema(const Element& element) const {
    const auto test = [schema = std::make_shared<const JsonSchema>(element, memory_),
                       scored =
                           variables_ != nullptr && expr::HasScores(*variables_)](View document) {
      std::string buffer;
      return schema->Accepts((scored ? expr::DropScore(document, buffer) : document).AsDocument());
    };
    return CompiledNode(Op::kExpr, {}, {.expression = expr::Expression::OfPredicate(test)});
  }

  Node Clauses(Op op, const Element& element) const {
    if (!element.value.is(Type::kArray) || element.value.AsView().empty()) {
      Fail(Code::kBadValue, "{} must be a nonempty array", element.name);
    }
    Junction junction(op);
    for (const auto& [index, clause] : element.value.AsView()) {
      if (!clause.is(Type::kDocument)) {
        Fail(Code::kBadValue, "the entries of {} need to be full objects", element.name);
      }
      junction.Add(Document(clause.AsView()));
    }
    return junction.Finish();
  }

  Node Operators(std::string_view path, View operators) const {
    Junction all(Op::kAnd);
    AddOperators(path, operators, all);
    return all.Finish();
  }

  void AddOperators(std::string_view path, View operators, Junction& all) const {
    const Value options = operators["$options"];
    if (!options.missing() && operators["$regex"].missing()) {
      Fail(Code::kBadValue, "$options needs a $regex");
    }
    for (const Element& element : operators) {
      ChargeCondition(path);
      if (element.name == "$regex") {
        all.Add(CompiledNode(Op::kRegex, path, CompileRegexOperator(element.value, options)));
      } else if (element.name != "$options") {
        all.Add(OneOperator(path, element));
      }
    }
  }

  Node OneOperator(std::string_view path, const Element& element) const {
    const auto& [name, operand] = element;
    if (name == "$exists") {
      Node exists{.op = Op::kExists, .path = path};
      return bson::IsTruthy(operand) ? std::move(exists) : Not(std::move(exists));
    }
    if (name == "$not") return Not(Negated(path, operand));
    if (name == "$all") return All(path, operand);
    if (name == "$elemMatch") return ElemMatch(path, operand);
    if (operand.is(Type::kArray)) memory_.Add(kListedBytes * operand.AsView().Count());
    Node node = SimpleOperator(path, element);
    if (const Node& test = node.op == Op::kNor ? node.children.front() : node; test.compiled) {
      memory_.Add(sizeof(Compiled) + test.compiled->bits.size() * sizeof(uint32_t));
    }
    return node;
  }

  Node Negated(std::string_view path, Value operand) const {
    if (operand.is(Type::kRegex)) return Literal(path, operand);
    if (!operand.is(Type::kDocument) || operand.AsView().empty()) {
      Fail(Code::kBadValue, "$not needs a regex or a document of operators");
    }
    return Operators(path, operand.AsView());
  }

  Node All(std::string_view path, Value operand) const {
    if (!operand.is(Type::kArray)) Fail(Code::kBadValue, "$all needs an array");
    if (operand.AsView().empty()) return {.op = Op::kOr};
    const bool element_matches = IsOperatorDocument(operand.AsView().front().value);
    Junction all(Op::kAnd);
    for (const auto& [index, value] : operand.AsView()) {
      if (IsOperatorDocument(value) != element_matches ||
          (element_matches && value.AsView().front().name != "$elemMatch")) {
        Fail(Code::kBadValue, "$all takes either plain values or only $elemMatch conditions");
      }
      ChargeCondition(path);
      all.Add(element_matches ? ElemMatch(path, value.AsView().front().value)
                              : Literal(path, value));
    }
    return all.Finish();
  }

  Node ElemMatch(std::string_view path, Value operand) const {
    if (!operand.is(Type::kDocument)) Fail(Code::kBadValue, "$elemMatch needs an Object");
    const View spec = operand.AsView();
    const Parser inner(nullptr, memory_, outer_path_bytes_ + path.size());
    if (TestsElement(spec)) return Parent(Op::kElemMatchValue, path, inner.Operators({}, spec));
    return Parent(Op::kElemMatchObject, path, inner.Document(spec));
  }

  const expr::Variables* variables_;
  MemoryCharge& memory_;
  size_t outer_path_bytes_;
  mutable bool has_text_ = false;
};

// Only nodes that a collation can affect get it, so that the others keep every fast path.
void Collate(Node& node, const collation::Collator* collator) {
  for (Node& child : node.children) Collate(child, collator);
  if (node.op == Op::kIn && std::ranges::any_of(node.compiled->values, collation::HasString)) {
    Compiled list = *node.compiled;
    SortValues(list, collator);
    node = CompiledNode(Op::kIn, node.path, std::move(list));
    node.collator = collator;
  } else if (node.op == Op::kExpr || collation::HasString(node.operand)) {
    node.collator = collator;
  }
}

void AddNodeFields(const Node& node, expr::FieldSet& fields) {
  if (node.has_path()) return fields.AddPath(node.path);
  if (node.op == Op::kExpr) return node.compiled->expression->AddFields(fields);
  for (const Node& child : node.children) AddNodeFields(child, fields);
}

}  // namespace

bool IsOperatorDocument(Value condition) {
  if (!condition.is(Type::kDocument)) return false;
  const View fields = condition.AsView();
  return fields.front().name.starts_with('$') &&
         (fields["$ref"].missing() || fields["$id"].missing());
}

bool TestsElement(View condition) {
  const std::string_view first = condition.front().name;
  return first.starts_with('$') && !expr::IsReferenceField(first) && !IsAmong(first, kPathless);
}

Filter Filter::Parse(View spec, const expr::Variables& variables) {
  Filter filter = ParseQuery(spec, variables);
  if (filter.has_text_) Fail(Code::kBadValue, "$text is not allowed in this context");
  return filter;
}

Filter Filter::ParseQuery(View spec, const expr::Variables& variables) {
  return ParseGuarded({}, spec, variables);
}

Filter Filter::ParseGuarded(View guard, View spec, const expr::Variables& variables) {
  Filter filter;
  filter.spec_ = spec;
  MemoryCharge memory;
  const Parser parser(&variables, memory);
  filter.root_ = parser.Document(spec);
  filter.has_text_ = parser.has_text();
  if (variables.collator() != nullptr) Collate(filter.root_, variables.collator());
  AddClauseTables(filter.root_, variables.collator());
  if (!guard.empty()) {
    const expr::Variables simple = variables.Collated(nullptr);
    Junction both(Op::kAnd);
    both.Add(Parser(&simple, memory).Document(guard));
    both.Add(std::move(filter.root_));
    filter.root_ = both.Finish();
  }
  filter.memory_ = std::move(memory).Share();
  return filter;
}

Filter Filter::Except(const Filter& unwanted) const {
  Filter filter = *this;
  Junction both(Op::kAnd);
  both.Add(std::move(filter.root_));
  both.Add({.op = Op::kNor, .gives_bounds = false, .children = {unwanted.root_}});
  filter.root_ = both.Finish();
  return filter;
}

void Filter::AddFields(expr::FieldSet& fields) const { AddNodeFields(root_, fields); }

}  // namespace underway::filter
