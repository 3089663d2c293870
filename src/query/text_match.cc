#include "query/text_match.h"

#include "text/search.h"

namespace underway::query {

const catalog::Index& TextMatch::IndexOf(const catalog::Collection* collection) {
  const char* reason = "";
  for (const auto& index : collection ? collection->indexes : std::span<const catalog::Index>()) {
    if (index.spec.text.empty()) continue;
    if (index.state == catalog::IndexState::kCommitted) return index;
    reason = ": it is still being built";
  }
  Fail(Code::kIndexNotFound, "text index required for $text query{}", reason);
}

TextMatch::TextMatch(const filter::Filter& filter, const catalog::Collection* collection)
    : search_(std::make_shared<const text::Search>(
          filter.FindText().operand, text::Definition(IndexOf(collection).spec.text))) {
  const auto test = [search = search_](bson::View document) { return search->Matches(document); };
  filter_ = filter.WithText({.op = filter::Op::kExpr,
                             .compiled = std::make_shared<const filter::Compiled>(filter::Compiled{
                                 .expression = expr::Expression::OfPredicate(test)})});
}

double TextMatch::Score(bson::View document) const {
  return search_->Matches(document) ? search_->Score(document) : 0;
}

}  // namespace underway::query
