// The place of $text in a filter. What it means depends on an index, so a plan fills it in.
#include <algorithm>
#include <iterator>

#include "base/check.h"
#include "filter/filter.h"

namespace underway::filter {
namespace {

const std::shared_ptr<const Compiled>& Placeholder() {
  const auto fail = [](bson::View) -> bool {
    Fail(Code::kBadValue, "$text is not allowed in this context");
  };
  static const auto placeholder =
      std::make_shared<const Compiled>(Compiled{.expression = expr::Expression::OfPredicate(fail)});
  return placeholder;
}

// Keeps the shapes that node.h promises.
Node Substitute(const Node& node, const Node& text) {
  if (IsText(node)) return text;
  if (!HasText(node)) return node;
  Node result{.op = node.op};
  for (const Node& child : node.children) {
    Node part = Substitute(child, text);
    if (part.op == node.op) {
      std::ranges::move(part.children, std::back_inserter(result.children));
    } else if (part.op <= Op::kOr && part.children.empty()) {
      return part;
    } else {
      result.children.push_back(std::move(part));
    }
  }
  return result.children.size() == 1 ? std::move(result.children.front()) : std::move(result);
}

}  // namespace

Node TextNode(bson::View operand) {
  return {.op = Op::kExpr, .operand = operand.AsDocument(), .compiled = Placeholder()};
}

bool HasText(const Node& node) {
  return !node.has_path() && (IsText(node) || std::ranges::any_of(node.children, HasText));
}

TextPlace Filter::FindText() const {
  CHECK(has_text_);
  TextPlace place;
  const Node* node = &root_;
  while (!IsText(*node)) {
    const Node* const next = &*std::ranges::find_if(node->children, HasText);
    for (const Node& child : node->children) {
      if (node->op == Op::kAnd && &child != next) place.beside.children.push_back(child);
    }
    node = next;
  }
  place.operand = node->operand.AsView();
  return place;
}

Filter Filter::WithText(const Node& text) const {
  Filter filter;
  filter.spec_ = spec_;
  filter.root_ = Substitute(root_, text);
  filter.memory_ = memory_;
  return filter;
}

}  // namespace underway::filter
