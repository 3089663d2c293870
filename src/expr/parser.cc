// Turns BSON into a tree of nodes: resolves variables, checks operands and folds constants.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "expr/array_order.h"
#include "expr/function.h"
#include "expr/node.h"
#include "expr/path.h"
#include "expr/text_score.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

// The results of folding are kept, so only small values take part.
constexpr size_t kMaxFoldedBytes = 4096;
// About what a node takes, and what each part of its path does.
constexpr size_t kNodeBytes = 128;
constexpr size_t kPathPartBytes = 40;
constexpr size_t kBindingsPerTick = 1024;

Value MakeArray(const Call& call) {
  Writer array(call.arena());
  for (size_t i = 0; i < call.size(); ++i) array.Push(call[i]);
  return array.FinishArray();
}

// The operands are a name, its value, the next name, and so on.
Value MakeDocument(const Call& call) {
  Writer document(call.arena());
  for (size_t i = 0; i < call.size(); i += 2) document.Add(call[i].AsString(), call[i + 1]);
  return document.FinishDocument();
}

Value WithoutScore(const Call& call) {
  std::string buffer;
  return call.arena().Copy(DropScore(call[0].AsView(), buffer).AsDocument());
}

constexpr Function kWithoutScore{"$$ROOT", WithoutScore};
constexpr Function kArrayLiteral{"an array", MakeArray};
constexpr Function kDocumentLiteral{"a document", MakeDocument};

const Function& FindFunction(std::string_view name) {
  static const auto kByName = [] {
    absl::flat_hash_map<std::string, const Function*> by_name;
    for (const auto family :
         {ArithmeticFunctions(), ArrayFunctions(), ConversionFunctions(), DateFunctions(),
          LogicFunctions(), ObjectFunctions(), RegexFunctions(), SetFunctions(),
          StatisticsFunctions(), StringFunctions()}) {
      for (const Function& function : family) by_name.emplace(function.name, &function);
    }
    return by_name;
  }();
  const auto found = kByName.find(std::string(name));
  if (found == kByName.end()) {
    Fail(Code::kInvalidPipelineOperator, "the expression '{}' is unknown or not supported", name);
  }
  return *found->second;
}

// The arguments in the order of `names`, missing where not given.
std::vector<Value> NamedArguments(std::string_view owner, Value spec, std::string_view names,
                                  size_t required) {
  if (!spec.is(Type::kDocument)) Fail(Code::kFailedToParse, "{} takes a document", owner);
  std::vector<std::string_view> known;
  for (const auto name : std::views::split(names, ' '))
    known.emplace_back(name.begin(), name.end());
  std::vector<Value> arguments(known.size());
  for (const auto& [name, value] : spec.AsView()) {
    const auto found = std::ranges::find(known, name);
    if (found == known.end()) {
      Fail(Code::kFailedToParse, "the argument '{}' of {} is unknown or not supported", name,
           owner);
    }
    arguments[found - known.begin()] = value;
  }
  for (size_t i = 0; i < required; ++i) {
    if (arguments[i].missing()) Fail(Code::kFailedToParse, "{} needs '{}'", owner, known[i]);
  }
  return arguments;
}

bool IsOperator(Value spec) {
  return spec.is(Type::kDocument) && spec.AsView().front().name.starts_with('$');
}

std::vector<Value> Arguments(const Function& function, Value spec) {
  if (function.syntax == Syntax::kNamed ||
      (function.syntax == Syntax::kEither && spec.is(Type::kDocument) && !IsOperator(spec))) {
    return NamedArguments(function.name, spec, function.names, function.required);
  }
  std::vector<Value> arguments =
      spec.is(Type::kArray) ? ElementsOf(spec.AsView()) : std::vector{spec};
  if (arguments.size() < function.required || arguments.size() > function.most) {
    Fail(Code{function.required == function.most ? 16020 : 28667}, "{} cannot take {} arguments",
         function.name, arguments.size());
  }
  return arguments;
}

NodePtr Fold(std::unique_ptr<CallNode> call) {
  if (call->function.name == "$range" || call->function.name == "$rand") return call;
  size_t bytes = 0;
  for (const NodePtr& operand : call->operands) {
    if (!operand) continue;
    if (!operand->constant()) return call;
    bytes += operand->constant()->bytes().size();
  }
  if (bytes > kMaxFoldedBytes) return call;
  Arena arena;
  Evaluation evaluation{arena, {}, ArrayPlaces()};
  try {
    const Value value = call->Evaluate(evaluation);
    if (value.bytes().size() > kMaxFoldedBytes) return call;
    return std::make_unique<ConstantNode>(value);
  } catch (const Error&) {
    return call;  // It may lie in a branch that is never taken.
  }
}

// `more`, if the body of a $reduce is {$concatArrays: ["$$value", more]} and `more` has no $$value.
Value Appended(Value body) {
  constexpr std::string_view kTotal = "$$value";
  if (!body.is(Type::kDocument) || body.AsView().Count() != 1) return {};
  const Value operands = body.AsView()["$concatArrays"];
  if (!operands.is(Type::kArray) || operands.AsView().Count() != 2) return {};
  const Value first = operands.AsView().front().value;
  const Value more = ElementAt(operands.AsView(), 1);
  const bool appends = first.is(Type::kString) && first.AsString() == kTotal;
  return appends && more.bytes().find(kTotal) == std::string_view::npos ? more : Value();
}

class Parser {
 public:
  explicit Parser(const Variables& variables) : variables_(variables) {}

  Tree ParseWhole(Value spec) && {
    memory_.Add(spec.bytes().size());
    NodePtr root = Parse(spec);
    return {std::move(root), slots_, std::move(memory_)};
  }

 private:
  struct Binding {
    std::string_view name;
    size_t slot;
  };

  NodePtr Parse(Value spec) {
    const size_t before = memory_.bytes();
    memory_.Add(kNodeBytes);
    NodePtr node = ParseAny(spec);
    // Folding frees the operands, and can make a value that is larger than they were.
    const std::optional<Value> folded = spec.is(Type::kString) ? std::nullopt : node->constant();
    if (folded) memory_.Set(before + kNodeBytes + folded->bytes().size());
    return node;
  }

  NodePtr ParseAny(Value spec) {
    if (spec.is(Type::kString) && spec.AsString().starts_with('$')) {
      return ParseReference(spec.AsString());
    }
    if (spec.is(Type::kArray)) return ParseCall(kArrayLiteral, ElementsOf(spec.AsView()));
    if (!spec.is(Type::kDocument)) return std::make_unique<ConstantNode>(spec);
    const auto [name, argument] = spec.AsView().front();
    if (!name.starts_with('$')) return ParseDocument(spec.AsView());
    if (spec.AsView().Count() != 1) {
      Fail(Code{15983}, "the expression {} must be the only field of its document", name);
    }
    if (!IsScore(spec)) return ParseOperator(name, argument);
    if (!HasScores(variables_)) FailWithoutScores();
    return ResolveRoot({kScoreField});
  }

  NodePtr ParseReference(std::string_view text) {
    if (text == "$") Fail(Code{16872}, "'$' by itself is not a field path");
    if (!text.starts_with("$$")) return Resolve("CURRENT", ParseFieldPath(text.substr(1)));
    const size_t dot = text.find('.');
    if (dot == text.npos) return Resolve(text.substr(2), {});
    return Resolve(text.substr(2, dot - 2), ParseFieldPath(text.substr(dot + 1)));
  }

  NodePtr Resolve(std::string_view name, const Path& path) {
    memory_.Add(path.size() * kPathPartBytes);
    if (Operation* const op = Operation::Current()) {
      op->Tick(static_cast<int64_t>(scope_.size() / kBindingsPerTick));
    }
    for (const Binding& binding : std::views::reverse(scope_)) {
      if (binding.name == name) return std::make_unique<PathNode>(nullptr, binding.slot, path);
    }
    if (name == "CURRENT" || name == "ROOT") return ResolveRoot(path);
    NodePtr value = ResolveConstant(name);
    if (path.empty()) return value;
    if (std::optional<Value> field = variables_.Find(name)) {
      // Short of an array on the way, a field of a variable is as constant as the variable.
      auto part = path.begin();
      for (; part != path.end() && !field->is(Type::kArray); ++part) {
        if (Operation* const op = Operation::Current()) op->Tick(std::ssize(field->bytes()) / 4096);
        field = field->is(Type::kDocument) ? field->AsView()[*part] : Value();
      }
      if (part == path.end()) return std::make_unique<ConstantNode>(*field, variables_);
    }
    return std::make_unique<PathNode>(std::move(value), 0, path);
  }

  NodePtr ResolveRoot(const Path& path) {
    NodePtr node = std::make_unique<PathNode>(nullptr, 0, path);
    if (!path.empty() || !HasScores(variables_)) return node;
    auto call = std::make_unique<CallNode>(kWithoutScore);
    call->operands.push_back(std::move(node));
    return call;
  }

  NodePtr ResolveConstant(std::string_view name) {
    if (name == "REMOVE") return std::make_unique<ConstantNode>(Value());
    if (name == "NOW") {
      return std::make_unique<ConstantNode>(bson::OwnedValue::Date(variables_.NowMillis()));
    }
    const std::optional<Value> value = variables_.Find(name);
    if (!value) Fail(Code{17276}, "the variable '{}' is undefined or not supported", name);
    return std::make_unique<ConstantNode>(*value, variables_);
  }

  NodePtr ParseDocument(View spec) {
    auto call = std::make_unique<CallNode>(kDocumentLiteral);
    std::set<std::string_view> names;
    for (const auto& [name, value] : spec) {
      CheckFieldName(name);
      if (!names.insert(name).second) Fail(Code{16406}, "the field '{}' is given twice", name);
      call->operands.push_back(std::make_unique<ConstantNode>(bson::OwnedValue::String(name)));
      call->operands.push_back(Parse(value));
    }
    return Fold(std::move(call));
  }

  NodePtr ParseOperator(std::string_view name, Value spec) {
    if (name == "$literal" || name == "$const") return std::make_unique<ConstantNode>(spec);
    const Function& function = FindFunction(name);
    if (name == "$rand" && spec.is(Type::kDocument) && spec.AsView().empty()) {
      return ParseCall(function, {});
    }
    if (name == "$getField") return ParseGetField(function, spec);
    const std::vector<Value> arguments = Arguments(function, spec);
    if (name == "$switch") return ParseSwitch(function, arguments);
    if (name == "$let") return ParseLet(function, arguments);
    if (name == "$sortArray") return ParseSortArray(function, arguments);
    if (name == "$reduce") {
      if (const Value more = Appended(arguments[2]); !more.missing()) {
        return ParseBinder(AppendingReduce(), {arguments[0], arguments[1]}, {"this"}, more);
      }
      return ParseBinder(function, {arguments[0], arguments[1]}, {"this", "value"}, arguments[2]);
    }
    if (name == "$map" || name == "$filter") return ParseLoop(function, arguments);
    return ParseCall(function, arguments);
  }

  std::unique_ptr<CallNode> ParseOperands(const Function& function,
                                          const std::vector<Value>& arguments) {
    auto call = std::make_unique<CallNode>(function);
    call->collator = variables_.collator();
    for (const Value argument : arguments) {
      call->operands.push_back(argument.missing() ? nullptr : Parse(argument));
    }
    return call;
  }

  NodePtr ParseCall(const Function& function, const std::vector<Value>& arguments) {
    return Fold(ParseOperands(function, arguments));
  }

  // The last operand is `body`, which alone sees the new variables.
  NodePtr ParseBinder(const Function& function, const std::vector<Value>& arguments,
                      const std::vector<std::string_view>& names, Value body) {
    auto call = ParseOperands(function, arguments);
    call->first_slot = slots_;
    for (const std::string_view name : names) {
      if (name != "CURRENT") CheckVariableName(name);
      scope_.push_back({name, slots_++});
    }
    call->operands.push_back(Parse(body));
    scope_.resize(scope_.size() - names.size());
    return call;
  }

  // From (input, body, as, limit?) to (input, limit?, body).
  NodePtr ParseLoop(const Function& function, std::vector<Value> arguments) {
    const Value body = arguments[1];
    const Value as = arguments[2];
    if (!as.missing() && !as.is(Type::kString)) {
      Fail(Code::kFailedToParse, "'as' of {} must be a string", function.name);
    }
    arguments.erase(arguments.begin() + 1, arguments.begin() + 3);
    return ParseBinder(function, arguments, {as.missing() ? "this" : as.AsString()}, body);
  }

  NodePtr ParseLet(const Function& function, const std::vector<Value>& arguments) {
    if (!arguments[0].is(Type::kDocument)) Fail(Code{10065}, "'vars' of $let must be a document");
    std::vector<std::string_view> names;
    for (const auto& variable : arguments[0].AsView()) names.push_back(variable.name);
    return ParseBinder(function, ElementsOf(arguments[0].AsView()), names, arguments[1]);
  }

  // To (case, then, case, then, ..., default).
  NodePtr ParseSwitch(const Function& function, const std::vector<Value>& arguments) {
    if (!arguments[0].is(Type::kArray)) Fail(Code{40061}, "'branches' of $switch must be an array");
    std::vector<Value> flat;
    for (const auto& branch : arguments[0].AsView()) {
      std::ranges::copy(NamedArguments("a branch of $switch", branch.value, "case then", 2),
                        std::back_inserter(flat));
    }
    if (flat.empty()) Fail(Code{40068}, "$switch needs at least one branch");
    flat.push_back(arguments[1]);
    return ParseCall(function, flat);
  }

  // An order such as {"a.b": 1} is not an expression, whose field names cannot hold dots.
  NodePtr ParseSortArray(const Function& function, const std::vector<Value>& arguments) {
    const Value order = arguments[1];
    auto call = ParseOperands(function, {arguments[0]});
    const bool literal = ArrayOrder::Parse(order) && !IsOperator(order);
    call->operands.push_back(literal ? std::make_unique<ConstantNode>(order) : Parse(order));
    return Fold(std::move(call));
  }

  // {$getField: name} reads the current document.
  NodePtr ParseGetField(const Function& function, Value spec) {
    if (spec.is(Type::kDocument) && !IsOperator(spec)) {
      return ParseCall(function, Arguments(function, spec));
    }
    auto call = ParseOperands(function, {spec});
    call->operands.push_back(Resolve("CURRENT", {}));
    return call;
  }

  const Variables& variables_;
  std::vector<Binding> scope_;
  size_t slots_ = 1;
  MemoryCharge memory_;
};

}  // namespace

Tree ParseTree(Value spec, const Variables& variables) {
  return Parser(variables).ParseWhole(spec);
}

}  // namespace underway::expr
