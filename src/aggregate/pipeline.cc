#include "aggregate/pipeline.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <vector>

#include "aggregate/rewrite.h"
#include "aggregate/shorthands.h"
#include "aggregate/stage.h"
#include "aggregate/views.h"
#include "base/error.h"
#include "bson/builder.h"
#include "expr/arena.h"
#include "expr/text_score.h"
#include "filter/filter.h"
#include "query/departed.h"
#include "store/snapshot.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::Value;
using bson::View;
using Specs = std::span<const Element>;

constexpr size_t kMaxNestedPipelines = 20;  // It bounds the depth of the stack.

// Whether a stage gives one document for each that it takes, so that $skip and $limit commute.
bool IsOneToOne(std::string_view name) {
  return name == "$project" || name == "$addFields" || name == "$set" || name == "$unset" ||
         name == "$replaceRoot" || name == "$replaceWith" || name == "$lookup" ||
         name == "$graphLookup";
}

// Whether the order of a stage's input changes at most the order of its results.
bool OnlyPassesOrderOn(std::string_view name) {
  return IsOneToOne(name) || name == "$match" || name == "$unwind" || name == "$sort" ||
         name == "$unionWith";
}

// How many documents `following` can take at most, or 0 for any number.
int64_t MostTaken(Specs following) {
  int64_t needed = 0;
  for (const auto& [name, spec] : following) {
    if (IsOneToOne(name)) continue;
    if (name != "$skip" && name != "$limit") break;
    const int64_t more = name == "$skip" ? ParseSkip(spec) : ParseLimit(spec);
    if (more > INT32_MAX - needed) break;
    needed += more;
    if (name == "$limit") return needed;
  }
  return 0;
}

// A $match that the plan does not run can name a firm too, as after a view's own stages. The stage
// has been parsed.
void RefuseDeparted(const query::Blocks& blocks, const Element& stage,
                    const expr::Variables& variables) {
  if (stage.name == "$match") {
    blocks.RefuseDeparted(filter::Filter::ParseQuery(ParseMatch(stage.value), variables));
  } else if (stage.name == "$facet") {
    for (const Element& facet : stage.value.AsView()) {
      for (const Element& inner : facet.value.AsView()) {
        RefuseDeparted(blocks, inner.value.AsView().front(), variables);
      }
    }
  }
}

class Chain : public Nested {
 public:
  Chain(View stages, Environment environment)
      : bytes_(Rewrite(stages, environment.variables)), environment_(std::move(environment)) {
    for (const Element& spec : bytes_) specs_.push_back(spec);
    max_result_bytes_ =
        environment_.enclosing_pipelines == 0 ? bson::kMaxDocumentBytes : expr::kMaxValueBytes;
    if (environment_.enclosing_pipelines++ > kMaxNestedPipelines) {
      Fail(Code{232}, "pipelines may nest at most {} deep", kMaxNestedPipelines);
    }
    memory_.Set(bytes_.bytes().size());
  }

  void ReadCollection(std::string ns, Value hint, std::span<const std::string> join_paths = {}) {
    ns_ = std::move(ns);
    environment_.database = std::string_view(ns_).substr(0, ns_.find('.'));
    if (NextIs("$documents")) return ReadStream(OpenDocuments(specs_[taken_++], environment_));
    hint_ = bson::OwnedValue(hint);
    query::Query query{.filter = &filter_,
                       .hint = hint_,
                       .sort_options = environment_.sort_options,
                       .join_paths = join_paths,
                       .with_scores = scored_,
                       .collator = environment_.variables.collator()};
    TakeOverFiltersAndSort(query);
    TakeOverWindow(query);
    ParseStages();
    if (!fields_.whole_document) query.fields = &fields_;
    query.any_order = ignores_order_ && query.skip == 0 && query.limit == 0;
    query.may_stop_early = std::ranges::count(Rest(), "$limit", &Element::name) != 0;
    if (!stages_.empty()) {
      query.first_of_each = stages_.front()->FirstOfEach();
      query.keeps_last_of_each = stages_.front()->ReadsLastOfEach();
      query.sample = stages_.front()->SampleSize();
      query.reducer = stages_.front()->AsReducer();
    }
    if (const query::Blocks blocks = query::BlocksOn(*environment_.snapshot, ns_);
        blocks.HasDepartures()) {
      for (const Element& stage : Rest()) RefuseDeparted(blocks, stage, environment_.variables);
    }
    auto plan = query::Open(environment_.snapshot, ns_, query);
    plan_ = plan.get();
    Connect(std::move(plan));
  }

  void ReadStream(std::unique_ptr<query::Stream> source) {
    ParseStages();
    Connect(std::move(source));
  }

  std::optional<View> Next(Operation& op) override {
    std::optional<View> document = last_->Next(op);
    if (document && scored_ && !keeps_scores_) document = expr::DropScore(*document, unscored_);
    if (document) expr::CheckSize(document->bytes().size(), max_result_bytes_);
    return document;
  }

  size_t Park() override {
    size_t bytes = bytes_.bytes().size() + unscored_.size() + source_->Park();
    for (const StagePtr& stage : stages_) bytes += stage->Park();
    return bytes;
  }

  bson::Document Explain(Operation& op, query::Verbosity verbosity) override {
    bson::Builder out;
    if (plan_ != nullptr) out.AddAll(plan_->Explain(op, verbosity));
    out.OpenArray("stages");
    for (const Element& spec : Rest()) out.PushOpen().Add(spec).Close();
    return out.Close().Finish();
  }

  std::string Summary() const override { return plan_ != nullptr ? plan_->Summary() : ""; }
  const expr::FieldSet& fields() const override { return fields_; }
  int64_t DocumentsNeeded() const override { return MostTaken(Rest()); }
  bool IgnoresOrder() const override { return ignores_order_; }
  bool IsNaturalScan() const override { return plan_ != nullptr && plan_->IsNaturalScan(); }
  bool HasJoinIndex() const override { return plan_ != nullptr && plan_->HasJoinIndex(); }
  query::Stats stats() const override { return plan_ != nullptr ? plan_->stats() : query::Stats(); }

 private:
  Specs Rest() const { return Specs(specs_).subspan(taken_); }
  bool NextIs(std::string_view name) const { return !Rest().empty() && Rest()[0].name == name; }

  // A filter gives the same result before a sort as after it.
  void TakeOverFiltersAndSort(query::Query& query) {
    absl::InlinedVector<View, 2> matches;
    for (; NextIs("$match") || (NextIs("$sort") && query.sort.empty()); ++taken_) {
      if (NextIs("$match")) {
        matches.push_back(ParseMatch(Rest()[0].value));
      } else {
        query.sort = ParseSort(Rest()[0].value);
      }
    }
    if (matches.empty()) return;
    View spec = matches[0];
    if (matches.size() > 1) {
      bson::Builder all;
      all.OpenArray("$and");
      for (const View match : matches) all.Push(match);
      spec = filter_bytes_ = all.Close().Finish();
    }
    filter_ = filter::Filter::ParseQuery(spec, environment_.variables);
  }

  void TakeOverWindow(query::Query& query) {
    if (NextIs("$skip")) query.skip = ParseSkip(specs_[taken_++].value);
    query.limit = NextIs("$limit") ? ParseLimit(specs_[taken_++].value) : MostTaken(Rest());
  }

  void ParseStages() {
    const Specs rest = Rest();
    for (size_t i = 0; i < rest.size(); ++i) {
      const int64_t limit = rest[i].name == "$sort" ? MostTaken(rest.subspan(i + 1)) : 0;
      stages_.push_back(ParseStage(rest[i], limit, environment_));
      if (i > 0) stages_[i - 1]->Precede(*stages_[i]);
    }
    const auto decides = std::ranges::find_if_not(rest, OnlyPassesOrderOn, &Element::name);
    ignores_order_ = decides != rest.end() && stages_[decides - rest.begin()]->IgnoresOrder();
    bool copies = false;
    for (const StagePtr& stage : stages_) {
      copies = copies || stage->CopiesDocuments();
      if (stage->AddFields(fields_)) continue;
      if (copies && !fields_.whole_document) stages_.insert(stages_.begin(), MakeTrim(fields_));
      return;
    }
    fields_.whole_document = true;
  }

  void Connect(std::unique_ptr<query::Stream> source) {
    source_ = std::move(source);
    last_ = source_.get();
    for (const StagePtr& stage : stages_) {
      stage->Connect(*last_);
      last_ = stage.get();
    }
  }

  const bson::Document bytes_;  // one field for each stage
  std::vector<Element> specs_;
  size_t taken_ = 0;  // how many of specs_ the plan carries out
  std::string ns_;
  Environment environment_;
  const bool scored_ = expr::HasScores(environment_.variables);
  const bool keeps_scores_ = std::exchange(environment_.keeps_scores, false);
  std::string unscored_;  // the last result
  size_t max_result_bytes_;
  MemoryCharge memory_;

  bson::OwnedValue hint_;
  bson::Document filter_bytes_;
  filter::Filter filter_;
  expr::FieldSet fields_;
  bool ignores_order_ = false;
  std::unique_ptr<query::Stream> source_;
  query::Plan* plan_ = nullptr;  // source_, if that is a plan
  std::vector<StagePtr> stages_;
  query::Stream* last_ = nullptr;
};

Environment Outermost(std::shared_ptr<const store::Snapshot> snapshot, const Options& options) {
  return {.snapshot = std::move(snapshot),
          .variables = options.variables,
          .sort_options = options.sort_options};
}

// Whether a leading $match has $text, and a later stage may read its scores.
bool NeedsScores(View stages, const expr::Variables& variables) {
  if (!expr::MayReadScore(stages)) return false;
  bool text = false;
  for (const auto& [position, stage] : stages) {
    const auto [name, spec] = stage.is(bson::Type::kDocument) ? stage.AsView().front() : Element();
    if (name == "$sort") continue;
    if (name != "$match") break;
    // The plan runs these before there is a score.
    text |=
        filter::Filter::ParseQuery(ParseMatch(spec), expr::WithScores(variables, false)).has_text();
  }
  return text;
}

std::unique_ptr<Chain> OpenChain(std::string ns, View stages, Environment environment, Value hint,
                                 std::span<const std::string> join_paths = {}) {
  if (const catalog::Catalog& catalog = environment.snapshot->catalog(); catalog.views.Find(ns)) {
    Resolved resolved = ResolveView(catalog, ns, stages);
    return OpenChain(std::move(resolved.ns), resolved.stages, std::move(environment), hint,
                     join_paths);
  }
  environment.variables =
      expr::WithScores(environment.variables,
                       environment.keeps_scores || NeedsScores(stages, environment.variables));
  auto chain = std::make_unique<Chain>(stages, std::move(environment));
  chain->ReadCollection(std::move(ns), hint, join_paths);
  return chain;
}

}  // namespace

std::unique_ptr<Nested> OpenNested(std::string_view collection, View stages,
                                   const Environment& environment, Value hint,
                                   std::span<const std::string> join_paths) {
  if (!environment.snapshot) {
    Fail(Code::kCommandNotSupported, "$lookup and $unionWith need a pipeline over a collection");
  }
  if (BeginsWithDocuments(stages)) {
    if (!collection.empty())
      Fail(Code::kInvalidNamespace, "$documents takes the place of a collection");
  } else if (collection.empty() || collection.find('\0') != collection.npos) {
    Fail(Code::kInvalidNamespace, "'{}' is not the name of a collection", collection);
  }
  return OpenChain(fmt::format("{}.{}", environment.database, collection), stages, environment,
                   hint, join_paths);
}

std::unique_ptr<Nested> OverNested(std::unique_ptr<query::Stream> source, View stages,
                                   const Environment& environment) {
  auto chain = std::make_unique<Chain>(stages, environment);
  chain->ReadStream(std::move(source));
  return chain;
}

std::unique_ptr<Pipeline> Open(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                               View stages, const Options& options) {
  CheckExpansion(snapshot->catalog(), ns, stages, options.variables.collator());
  return OpenChain(std::string(ns), stages, Outermost(std::move(snapshot), options), options.hint);
}

std::unique_ptr<Pipeline> Over(std::unique_ptr<query::Stream> source, View stages,
                               const Options& options) {
  CheckExpansion({}, "", stages, nullptr);
  return OverNested(std::move(source), stages, Outermost(nullptr, options));
}

}  // namespace underway::aggregate
