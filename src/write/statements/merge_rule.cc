#include "write/statements/merge_rule.h"

#include <algorithm>

#include "bson/builder.h"
#include "bson/json.h"
#include "expr/arena.h"
#include "filter/filter.h"
#include "filter/path.h"
#include "update/stored.h"
#include "update/update.h"

namespace underway::write {
namespace {

using bson::Type;

constexpr Code kNoMatchingDocument{13113};
constexpr Code kBadOnValue{51132};
constexpr Code kNoUniqueIndex{51183};

bson::Value ValueAt(bson::View document, std::string_view path) {
  const auto [name, rest] = filter::SplitPath(path);
  const bson::Value value = document[name];
  if (!rest) return value;
  return value.is(Type::kDocument) ? ValueAt(value.AsView(), *rest) : bson::Value();
}

// Whether both have the same values at `path`. It compares an array on the way as a whole.
bool SameAt(bson::View a, bson::View b, std::string_view path) {
  const auto [name, rest] = filter::SplitPath(path);
  if (rest && a[name].is(Type::kDocument) && b[name].is(Type::kDocument))
    return SameAt(a[name].AsView(), b[name].AsView(), *rest);
  return a[name].Identical(b[name]);
}

}  // namespace

MergeRule::MergeRule(const MergeDefinition& definition, std::string ns, expr::Variables variables)
    : definition_(definition), ns_(std::move(ns)), variables_(std::move(variables)) {
  if (!definition.when_matched.empty()) return;
  std::vector<bson::Element> names = {{"new"}};
  for (const auto& [name, value] : definition.let.view()) {
    expr::CheckVariableName(name);
    let_.emplace_back(name, expr::Expression::Parse(value, variables_));
    if (name != "new") names.push_back({name});
  }
  update::Update::Parse(definition.pipeline.view().AsArray(), {}, variables_.With(names));
}

const collation::Collator* MergeRule::MatchingCollator(const catalog::Collection* target) const {
  if (!IsOnId()) return variables_.collator();
  return target != nullptr ? target->collator : nullptr;
}

const catalog::Index* MergeRule::UniqueIndex(const catalog::Collection* target) const {
  if (IsOnId()) {
    if (!definition_.names_on || MatchingCollator(target) == variables_.collator()) return nullptr;
    Fail(kNoUniqueIndex, "$merge on _id needs the default collation of {}", ns_);
  }
  const auto is_on = [this](const bson::Element& field) {
    return definition_.on.contains(std::string(field.name));
  };
  const auto serves = [&](const catalog::Index& index) {
    const bson::View key = index.spec.key;
    return index.spec.unique && !index.spec.partial_filter &&
           index.spec.collator == variables_.collator() &&
           index.state == catalog::IndexState::kCommitted && key.Count() == definition_.on.size() &&
           std::ranges::all_of(key, is_on);
  };
  if (target != nullptr) {
    const auto found = std::ranges::find_if(target->indexes, serves);
    if (found != target->indexes.end()) return &*found;
  }
  Fail(kNoUniqueIndex,
       "$merge needs a unique index of {} with just the fields of 'on', and the pipeline's "
       "collation",
       ns_);
}

bson::Document MergeRule::Completed(bson::View result) const {
  const bool lacks_id = result["_id"].missing() && definition_.on.contains("_id");
  return lacks_id ? update::ForInsert(result) : bson::Document(result);
}

bson::Document MergeRule::FilterFor(bson::View result) const {
  bson::Builder filter;
  for (const std::string_view path : definition_.on) {
    const bson::Value value = ValueAt(result, path);
    if (value.IsNullish() || value.is(Type::kArray)) {
      Fail(kBadOnValue, "the 'on' field '{}' of $merge cannot be missing, null or an array", path);
    }
    filter.Open(path).Add("$eq", value).Close();
  }
  return filter.Finish();
}

bson::Document MergeRule::Matched(bson::View old, bson::View result) const {
  const std::string& mode = definition_.when_matched;
  if (mode == "keepExisting") return bson::Document(old);
  if (mode == "replace") return update::ForReplacement(bson::Document(result), old);
  if (mode == "fail") {
    bson::Builder details;
    details.Open("keyPattern");
    for (const std::string_view path : definition_.on) details.Add(path, 1);
    details.Close().Open("keyValue");
    for (const std::string_view path : definition_.on) details.Add(path, ValueAt(result, path));
    throw Error(Code::kDuplicateKey,
                fmt::format("E11000 duplicate key error: $merge matched the document {} of {}",
                            bson::ToJson(old["_id"]), ns_),
                details.Close().FinishBytes());
  }
  if (mode == "merge") {
    const bson::Document set = bson::Builder().Add("$set", result).Finish();
    return update::Update::Parse(set.view().AsDocument()).Apply(old, {});
  }
  expr::Arena arena;
  const bson::Element whole{"new", result.AsDocument()};
  std::vector<bson::Element> values;
  values.reserve(let_.size());
  for (const auto& [name, expression] : let_)
    values.push_back({name, expression.Evaluate(result, arena)});
  return update::Update::Parse(definition_.pipeline.view().AsArray(), {},
                               variables_.With({&whole, 1}).With(values))
      .Apply(old, {});
}

std::optional<bson::Document> MergeRule::Unmatched(bson::View result) const {
  if (definition_.when_not_matched == "insert") return update::ForInsert(result);
  if (definition_.when_not_matched == "discard") return std::nullopt;
  Fail(kNoMatchingDocument, "$merge found no document of {} for {}", ns_,
       bson::ToJson(FilterFor(result)));
}

bool MergeRule::MatchesAlike(bson::View a, bson::View b) const {
  return std::ranges::all_of(definition_.on,
                             [&](std::string_view path) { return SameAt(a, b, path); });
}

bson::Document PipelineThatGives(bson::View document) {
  bson::Builder stages;
  return stages.PushOpen().Open("$replaceWith").Add("$literal", document).Close().Close().Finish();
}

}  // namespace underway::write
