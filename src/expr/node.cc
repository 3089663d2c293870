#include "expr/node.h"

#include <fmt/format.h>

#include "expr/function.h"

namespace underway::expr {

using bson::Type;
using bson::Value;

Value PathNode::Evaluate(Evaluation& evaluation) const {
  return Follow(start_ ? start_->Evaluate(evaluation) : evaluation.slots[slot_], 0,
                evaluation.arena);
}

Value PathNode::Follow(Value value, size_t depth, Arena& arena) const {
  for (; depth < path_.size() && value.is(Type::kDocument); ++depth) {
    value = value.AsView()[path_[depth]];
  }
  if (depth == path_.size()) return value;
  if (!value.is(Type::kArray)) return {};
  arena.Work(value.bytes().size() / 64);
  Writer found(arena);
  for (const bson::Element& element : value.AsView()) {
    if (!element.value.is(Type::kDocument)) continue;
    const Value nested = Follow(element.value, depth, arena);
    if (!nested.missing()) found.Push(nested);
  }
  return found.FinishArray();
}

void PathNode::AddFields(FieldSet& fields) const {
  if (start_ || slot_ != 0) return;
  if (path_.empty()) {
    fields.whole_document = true;
  } else {
    fields.AddPath(*RootPath());
  }
}

std::optional<std::string> PathNode::RootPath() const {
  if (start_ || slot_ != 0 || path_.empty()) return std::nullopt;
  return fmt::format("{}", fmt::join(path_, "."));
}

Value CallNode::Evaluate(Evaluation& evaluation) const {
  return function.evaluate(Call(*this, evaluation));
}

void CallNode::AddFields(FieldSet& fields) const {
  for (const NodePtr& operand : operands) {
    if (operand) operand->AddFields(fields);
  }
}

}  // namespace underway::expr
