#include "expr/expression.h"

#include <absl/container/inlined_vector.h>

#include "bson/fields.h"
#include "expr/function.h"
#include "expr/node.h"

namespace underway::expr {
namespace {

void AddEqualities(const Node& node, std::vector<Expression::Equality>& found) {
  const auto* call = dynamic_cast<const CallNode*>(&node);
  if (call == nullptr) return;
  if (call->function.name == "$and") {
    for (const NodePtr& operand : call->operands) AddEqualities(*operand, found);
  }
  if (call->function.name != "$eq") return;
  for (const size_t side : {0, 1}) {
    const auto* field = dynamic_cast<const PathNode*>(call->operands[side].get());
    const std::optional<bson::Value> value = call->operands[1 - side]->constant();
    if (field == nullptr || !value) continue;
    if (auto path = field->RootPath()) found.push_back({std::move(*path), *value});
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
  Context context{arena, slots, ArrayPlaces(root)};
  return root_->Evaluate(context);
}

bool Expression::Test(bson::View root) const {
  Arena arena;
  return bson::IsTruthy(Evaluate(root, arena));
}

void Expression::AddFields(FieldSet& fields) const { root_->AddFields(fields); }

std::vector<Expression::Equality> Expression::Equalities() const {
  std::vector<Equality> found;
  AddEqualities(*root_, found);
  return found;
}

}  // namespace underway::expr
