#include "aggregate/rewrite.h"

#include <algorithm>
#include <vector>

#include "aggregate/pushdown.h"
#include "aggregate/shorthands.h"
#include "aggregate/stage.h"
#include "bson/builder.h"
#include "expr/text_score.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::View;

// A plan takes over these at the front.
bool IsLeading(const Element& stage) { return stage.name == "$match" || stage.name == "$sort"; }
bool IsPage(const Element& stage) { return stage.name == "$skip" || stage.name == "$limit"; }
bool IsJoin(const Element& stage) {
  return stage.name == "$lookup" || stage.name == "$graphLookup";
}

bool HasLateMatch(View stages) {
  bool leading = true;
  for (const Element& stage : stages) {
    if (stage.name == "$match" && !leading) return true;
    leading = leading && IsLeading(stage);
  }
  return false;
}

bool OnlyAddsBeside(const Element& stage, View order, const expr::Variables& variables) {
  if (!IsJoin(stage) && stage.name != "$addFields" && stage.name != "$set") return false;
  const std::optional<Lineage> lineage = Lineage::Of(stage, variables);
  return std::ranges::all_of(order, [&](const Element& field) {
    const std::optional<Origin> origin = lineage->Find(field.name);
    return origin && origin->path == field.name && origin->kind == Origin::Kind::kSame;
  });
}

// Sorts are stable, so one may go ahead of joins that leave its fields alone, and only the page
// that is read is then joined. Whether a limit follows must not decide it, as it changes the order
// of ties.
void MoveSortAheadOfJoins(std::vector<Element>& stages, const expr::Variables& variables) {
  const auto first = std::ranges::find_if_not(stages, IsLeading);
  const auto sort = std::ranges::find(stages, "$sort", &Element::name);
  if (sort == stages.end() || sort < first || std::cmp_greater(sort - first, kMaxStagesPassed))
    return;
  const auto may_pass = [&](const Element& stage) {
    return OnlyAddsBeside(stage, ParseSort(sort->value), variables);
  };
  if (std::any_of(first, sort, IsJoin) && std::all_of(first, sort, may_pass))
    std::rotate(first, sort, sort + 1);
}

// A sort by a field that was just set to the score becomes a sort by the score, ahead of that
// stage, so that a plan reads only the best documents. `order` gets the bytes of the new sort.
void MoveSortByScoreAhead(std::vector<Element>& stages, const expr::Variables& variables,
                          bson::Document& order) {
  const auto first =
      std::ranges::find_if(stages, [](const Element& each) { return each.name != "$match"; });
  if (stages.end() - first < 2 || first[1].name != "$sort") return;
  if (first->name != "$addFields" && first->name != "$set" && first->name != "$project") return;
  const auto projection = project::Projection::ForStage(first->name, first->value, variables);
  bson::Builder earlier;
  for (const auto& [path, direction] : ParseSort(first[1].value)) {
    const bool score = path == expr::kScoreField ||
                       (path.find('.') == path.npos && expr::IsScore(first->value.AsView()[path]));
    if (!score && !projection->Preserves(path.substr(0, path.find('.')))) return;
    earlier.Add(score ? expr::kScoreField : path, direction);
  }
  order = earlier.Finish();
  first[1] = std::exchange(*first, {"$sort", order.view().AsDocument()});
}

void MovePagesAhead(std::vector<Element>& stages, const expr::Variables& variables) {
  auto run = stages.begin();  // where the latest one-to-one stages begin
  for (auto stage = stages.begin(); stage != stages.end(); ++stage) {
    if (IsPage(*stage)) {
      run = std::rotate(run, stage, stage + 1);
    } else if (!IsJoin(*stage) &&
               !project::Projection::ForStage(stage->name, stage->value, variables)) {
      run = stage + 1;
    }
  }
}

}  // namespace

bson::Document Rewrite(View stages, const expr::Variables& variables) {
  bson::Document rewritten = ExpandShorthands(stages, variables);
  if (HasLateMatch(rewritten)) rewritten = PushConditionsDown(rewritten, variables);
  const bool scored = expr::HasScores(variables);
  if (!scored && std::ranges::none_of(rewritten, IsJoin)) return rewritten;
  std::vector<Element> list;
  for (const Element& stage : rewritten) list.push_back(stage);
  bson::Document order;
  if (scored) MoveSortByScoreAhead(list, variables, order);
  MoveSortAheadOfJoins(list, variables);
  MovePagesAhead(list, variables);
  bson::Builder out;
  for (const Element& stage : list) out.Add(stage);
  return out.Finish();
}

}  // namespace underway::aggregate
