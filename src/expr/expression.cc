#include "expr/expression.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "bson/fields.h"
#include "expr/function.h"
#include "expr/node.h"

namespace underway::expr {
namespace {

constexpr size_t kMaxListBytes = 256 << 10;  // A planner asks again for each index.

void AddComparisons(const Node& node, std::vector<Expression::Comparison>& found) {
  const auto* call = dynamic_cast<const CallNode*>(&node);
  if (call == nullptr) return;
  if (call->function.name == "$and") {
    for (const NodePtr& operand : call->operands) AddComparisons(*operand, found);
  }
  const std::string_view name = call->function.name;
  const bool less = name == "$lt" || name == "$lte";
  const bool greater = name == "$gt" || name == "$gte";
  const bool equal = name == "$eq" || name == "$lte" || name == "$gte";
  if (!less && !greater && !equal) return;
  for (const size_t side : {0, 1}) {
    const auto* field = dynamic_cast<const PathNode*>(call->operands[side].get());
    const std::optional<bson::Value> value = call->operands[1 - side]->constant();
    if (field == nullptr || !value) continue;
    if (auto path = field->RootPath()) {
      found.push_back({std::move(*path), *value, side == 0 ? less : greater, equal,
                       side == 0 ? greater : less});
    }
  }
}

void AddDisjunctions(const Node& node, std::vector<Expression::Disjunction>& found) {
  const auto* call = dynamic_cast<const CallNode*>(&node);
  if (call == nullptr) return;
  if (call->function.name == "$and") {
    for (const NodePtr& operand : call->operands) AddDisjunctions(*operand, found);
  } else if (call->function.name == "$or") {
    Expression::Disjunction& branches = found.emplace_back();
    for (const NodePtr& operand : call->operands) AddComparisons(*operand, branches.emplace_back());
  } else if (call->function.name == "$in") {
    const auto* field = dynamic_cast<const PathNode*>(call->operands[0].get());
    const std::optional<std::string> path = field != nullptr ? field->RootPath() : std::nullopt;
    const std::optional<bson::Value> list = call->operands[1]->constant();
    if (!path || !list || !list->is(bson::Type::kArray) || list->bytes().size() > kMaxListBytes)
      return;
    Expression::Disjunction& branches = found.emplace_back();
    for (const bson::Element& element : list->AsView()) {
      branches.push_back({{*path, element.value, false, true, false}});
    }
  }
}

// A call that compares a field with a constant, which cannot fail.
struct Compared {
  const PathNode* field;
  bson::Value value;
};

std::optional<Compared> AsCompared(const CallNode& call) {
  constexpr std::string_view kNames[] = {"$eq", "$lt", "$lte", "$gt", "$gte", "$in"};
  if (std::ranges::count(kNames, call.function.name) == 0) return std::nullopt;
  for (const size_t side : {0, 1}) {
    const auto* field = dynamic_cast<const PathNode*>(call.operands[side].get());
    const std::optional<bson::Value> value = call.operands[1 - side]->constant();
    if (field == nullptr || !value) continue;
    if (call.function.name != "$in" || (side == 0 && value->is(bson::Type::kArray))) {
      return Compared{field, *value};
    }
  }
  return std::nullopt;
}

size_t ComparedBytesOf(const Node& node) {
  constexpr size_t kComparisonBytes = 64;
  const auto* call = dynamic_cast<const CallNode*>(&node);
  if (call == nullptr) return 0;
  if (call->function.name == "$and" || call->function.name == "$or") {
    size_t sum = 0;
    for (const NodePtr& operand : call->operands) sum += ComparedBytesOf(*operand);
    return sum;
  }
  const std::optional<Compared> compared = AsCompared(*call);
  if (!compared) return 0;
  const size_t bytes = compared->value.bytes().size();
  const size_t each = kComparisonBytes + compared->field->RootPath().value_or("").size();
  if (call->function.name != "$in") return bytes + each;
  return bytes > kMaxListBytes ? 0 : bytes + each * compared->value.AsView().Count();
}

bool IsPlainlyFalse(const Node& node, Evaluation& evaluation) {
  const auto* call = dynamic_cast<const CallNode*>(&node);
  if (call == nullptr) return false;
  const auto is_false = [&](const NodePtr& part) { return IsPlainlyFalse(*part, evaluation); };
  if (call->function.name == "$and") return std::ranges::any_of(call->operands, is_false);
  if (call->function.name == "$or") return std::ranges::all_of(call->operands, is_false);
  return AsCompared(*call) && !bson::IsTruthy(call->Evaluate(evaluation));
}

template <class Use>
auto WithEvaluation(const Tree& tree, bson::View root, Arena& arena, Use use) {
  absl::InlinedVector<bson::Value, 4> slots(tree.slots);
  slots[0] = root.AsDocument();
  Evaluation evaluation{arena, slots, ArrayPlaces(root)};
  return use(*tree.root, evaluation);
}

class PredicateNode final : public Node {
 public:
  explicit PredicateNode(std::function<bool(bson::View)> test) : test_(std::move(test)) {}

  bson::Value Evaluate(Evaluation& evaluation) const override {
    return {bson::Type::kBool, {test_(evaluation.slots[0].AsView()) ? "\1" : "\0", 1}};
  }
  void AddFields(FieldSet& fields) const override { fields.whole_document = true; }

 private:
  std::function<bool(bson::View)> test_;
};

}  // namespace

Expression Expression::OfPredicate(std::function<bool(bson::View)> test) {
  return Expression(std::make_shared<Tree>(std::make_unique<PredicateNode>(std::move(test)), 1));
}

Expression Expression::Parse(bson::Value spec, const Variables& variables) {
  return Expression(std::make_shared<Tree>(ParseTree(spec, variables)));
}

bson::Value Expression::Evaluate(bson::View root, Arena& arena) const {
  return WithEvaluation(*tree_, root, arena, std::mem_fn(&Node::Evaluate));
}

bool Expression::RulesOut(bson::View root) const {
  Arena arena;
  return WithEvaluation(*tree_, root, arena, IsPlainlyFalse);
}

size_t Expression::ComparedBytes() const { return ComparedBytesOf(*tree_->root); }

bool Expression::Test(bson::View root) const {
  Arena arena;
  return bson::IsTruthy(Evaluate(root, arena));
}

void Expression::AddFields(FieldSet& fields) const { tree_->root->AddFields(fields); }

std::vector<Expression::Comparison> Expression::Comparisons() const {
  std::vector<Comparison> found;
  AddComparisons(*tree_->root, found);
  return found;
}

std::vector<Expression::Disjunction> Expression::Disjunctions() const {
  std::vector<Disjunction> found;
  AddDisjunctions(*tree_->root, found);
  return found;
}

}  // namespace underway::expr
