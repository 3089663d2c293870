#include "expr/expression.h"

#include <absl/container/inlined_vector.h>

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

}  // namespace

Expression Expression::Parse(bson::Value spec, const Variables& variables) {
  auto [root, slots] = ParseNode(spec, variables);
  return {std::move(root), slots};
}

bson::Value Expression::Evaluate(bson::View root, Arena& arena) const {
  absl::InlinedVector<bson::Value, 4> slots(slots_);
  slots[0] = root.AsDocument();
  Evaluation evaluation{arena, slots, ArrayPlaces(root)};
  return root_->Evaluate(evaluation);
}

bool Expression::Test(bson::View root) const {
  Arena arena;
  return bson::IsTruthy(Evaluate(root, arena));
}

void Expression::AddFields(FieldSet& fields) const { root_->AddFields(fields); }

std::vector<Expression::Comparison> Expression::Comparisons() const {
  std::vector<Comparison> found;
  AddComparisons(*root_, found);
  return found;
}

std::vector<Expression::Disjunction> Expression::Disjunctions() const {
  std::vector<Disjunction> found;
  AddDisjunctions(*root_, found);
  return found;
}

}  // namespace underway::expr
