#include "command/merge_stage.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "aggregate/views.h"
#include "bson/builder.h"
#include "bson/json.h"
#include "bson/key.h"
#include "catalog/change.h"
#include "collation/collator.h"
#include "expr/arena.h"
#include "filter/path.h"
#include "store/snapshot.h"
#include "update/stored.h"
#include "update/update.h"

namespace underway::command {
namespace {

using bson::Type;

constexpr Code kNoMatchingDocument{13113};
constexpr Code kBadOnValue{51132};
constexpr Code kBadModes{51181};
constexpr Code kNoUniqueIndex{51183};
constexpr size_t kMostHeldBytes = 4 << 20;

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

std::string_view OneOf(const Arguments& options, std::string_view name,
                       std::initializer_list<std::string_view> modes) {
  const std::string_view mode = options.Optional(name, bson::ToString).value_or(*modes.begin());
  if (std::ranges::count(modes, mode) == 0)
    Fail(Code::kBadValue, "'{}' is not a mode of {}", mode, name);
  return mode;
}

}  // namespace

std::string OutputNamespace(const bson::Element& field, std::string_view database) {
  bson::Element collection = field;
  if (field.value.is(Type::kDocument)) {
    const Arguments parts(field.name, field.value.AsView(), {"db", "coll"});
    database = parts.Optional("db", bson::ToString).value_or(database);
    collection = parts["coll"];
  }
  CheckDatabaseName(database);
  CheckText(collection);
  std::string ns = fmt::format("{}.{}", database, ToString(collection));
  catalog::CheckNamespace(ns);
  return ns;
}

std::string MergeStage::Into(const bson::Element& stage, std::string_view database) {
  return OutputNamespace(stage.value.is(Type::kString) ? stage : Field(ToDocument(stage), "into"),
                         database);
}

MergeStage::MergeStage(const bson::Element& stage, std::string ns, expr::Variables variables)
    : ns_(std::move(ns)), variables_(std::move(variables)) {
  const Arguments options("$merge",
                          stage.value.is(Type::kString) ? bson::View() : ToDocument(stage),
                          {"into", "on", "let", "whenMatched", "whenNotMatched"});
  if (options["on"].value.is(Type::kArray)) {
    for (const bson::Element& path : options.Array("on")) on_.insert(ToString(path));
    if (on_.empty()) Fail(Code::kBadValue, "the 'on' of $merge needs a field");
  } else {
    on_.insert(options.Optional("on", bson::ToString).value_or("_id"));
  }
  names_on_ = options.Has("on");
  when_not_matched_ = OneOf(options, "whenNotMatched", {"insert", "discard", "fail"});
  if (options["whenMatched"].value.is(Type::kArray)) {
    when_matched_ = "";
    pipeline_ = options["whenMatched"].value;
    std::vector<bson::Element> names = {{"new"}};
    for (const auto& [name, value] : options.Document("let")) {
      expr::CheckVariableName(name);
      let_.emplace_back(name, expr::Expression::Parse(value, variables_));
      if (name != "new") names.push_back({name});
    }
    update::Update::Parse(pipeline_, {}, variables_.With(names));
    return;
  }
  when_matched_ = OneOf(options, "whenMatched", {"merge", "replace", "keepExisting", "fail"});
  if (options.Has("let")) Fail(Code{51199}, "the 'let' of $merge needs a pipeline as whenMatched");
  if ((when_matched_ == "keepExisting" || when_matched_ == "fail") &&
      when_not_matched_ != "insert") {
    Fail(kBadModes, "whenMatched: {} goes only with whenNotMatched: insert", when_matched_);
  }
}

const collation::Collator* MergeStage::MatchingCollator(const store::Snapshot& snapshot) const {
  return IsOnId() ? aggregate::DefaultCollator(snapshot.catalog(), ns_) : variables_.collator();
}

void MergeStage::CheckIndex(const store::Snapshot& snapshot) const {
  snapshot.catalog().RefuseView(ns_);
  if (IsOnId()) {
    if (!names_on_ || MatchingCollator(snapshot) == variables_.collator()) return;
    Fail(kNoUniqueIndex, "$merge on _id needs the default collation of {}", ns_);
  }
  const auto serves = [this](const catalog::Index& index) {
    const bson::View key = index.spec.key;
    return index.spec.unique && !index.spec.partial_filter &&
           index.spec.collator == variables_.collator() &&
           index.state == catalog::IndexState::kCommitted && key.Count() == on_.size() &&
           std::ranges::all_of(
               key, [this](const bson::Element& field) { return on_.contains(field.name); });
  };
  const catalog::Collection* collection = snapshot.catalog().Find(ns_);
  if (collection == nullptr || std::ranges::none_of(collection->indexes, serves)) {
    Fail(kNoUniqueIndex,
         "$merge needs a unique index of {} with just the fields of 'on', and the pipeline's "
         "collation",
         ns_);
  }
}

bson::Document MergeStage::FilterFor(bson::View result) const {
  bson::Builder filter;
  for (const std::string_view path : on_) {
    const bson::Value value = ValueAt(result, path);
    if (value.IsNullish() || value.is(Type::kArray)) {
      Fail(kBadOnValue, "the 'on' field '{}' of $merge cannot be missing, null or an array", path);
    }
    filter.Open(path).Add("$eq", value).Close();
  }
  return filter.Finish();
}

bson::Document MergeStage::Matched(bson::View old, bson::View result) const {
  if (when_matched_ == "keepExisting") return bson::Document(old);
  if (when_matched_ == "replace") return update::ForReplacement(bson::Document(result), old);
  if (when_matched_ == "fail") {
    bson::Builder details;
    details.Open("keyPattern");
    for (const std::string_view path : on_) details.Add(path, 1);
    details.Close().Open("keyValue");
    for (const std::string_view path : on_) details.Add(path, ValueAt(result, path));
    throw Error(Code::kDuplicateKey,
                fmt::format("E11000 duplicate key error: $merge matched the document {} of {}",
                            bson::ToJson(old["_id"]), ns_),
                details.Close().FinishBytes());
  }
  if (when_matched_ == "merge") {
    const bson::Document set = bson::Builder().Add("$set", result).Finish();
    return update::Update::Parse(set.view().AsDocument()).Apply(old, {});
  }
  expr::Arena arena;
  const bson::Element whole{"new", result.AsDocument()};
  std::vector<bson::Element> values;
  values.reserve(let_.size());
  for (const auto& [name, expression] : let_)
    values.push_back({name, expression.Evaluate(result, arena)});
  return update::Update::Parse(pipeline_, {}, variables_.With({&whole, 1}).With(values))
      .Apply(old, {});
}

bool MergeStage::MatchesAlike(bson::View a, bson::View b) const {
  return std::ranges::all_of(on_, [&](std::string_view path) { return SameAt(a, b, path); });
}

MergeStage::Writes MergeStage::Merge(std::span<const bson::Document> results,
                                     const std::shared_ptr<const store::Snapshot>& snapshot,
                                     Operation& op) const {
  Writes writes;
  absl::flat_hash_map<std::string, size_t> insert_by_match;
  // By `_id`, since results can match one document by different elements of an array.
  absl::flat_hash_map<std::string, size_t> last_update_by_id;
  const collation::Collator* const collator = MatchingCollator(*snapshot);
  for (size_t bytes = 0; writes.results < results.size() && bytes < kMostHeldBytes;) {
    bson::Document result = results[writes.results++];
    if (on_.contains("_id") && result["_id"].missing()) result = update::ForInsert(result);
    const bson::Document spec = FilterFor(result);
    std::string match = collation::Key(spec.view().AsDocument(), collator);
    if (const auto inserted = insert_by_match.find(match); inserted != insert_by_match.end()) {
      bson::Document& document = writes.inserts[inserted->second];
      const bson::Document old = std::exchange(document, Matched(document, result));
      if (!MatchesAlike(old, document)) break;
      bytes += document.bytes().size() - old.bytes().size();
      continue;
    }
    const auto filter = filter::Filter::Parse(spec, variables_.Collated(collator));
    const auto plan = query::Open(
        snapshot, ns_, {.filter = &filter, .limit = 1, .any_order = true, .collator = collator});
    if (const std::optional<bson::View> stored = plan->Next(op)) {
      const std::string id = bson::Key((*stored)["_id"]);
      const auto last = last_update_by_id.find(id);
      const bson::View old =
          last == last_update_by_id.end() ? *stored : writes.updates[last->second].view();
      bson::Document merged = Matched(old, result);
      if (merged.bytes() == old.bytes()) continue;
      bytes += merged.bytes().size();
      last_update_by_id[id] = writes.updates.size();
      if (!MatchesAlike(*stored, writes.updates.emplace_back(std::move(merged)))) break;
    } else if (when_not_matched_ == "insert") {
      insert_by_match.emplace(std::move(match), writes.inserts.size());
      bytes += writes.inserts.emplace_back(update::ForInsert(result)).bytes().size();
    } else if (when_not_matched_ == "fail") {
      Fail(kNoMatchingDocument, "$merge found no document of {} for {}", ns_, bson::ToJson(spec));
    }
  }
  return writes;
}

}  // namespace underway::command
