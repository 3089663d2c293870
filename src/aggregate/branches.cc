// $facet and $unionWith: stages that run pipelines of their own, once.
#include <string>
#include <utility>
#include <vector>

#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "expr/arena.h"
#include "expr/field_picker.h"
#include "expr/path.h"
#include "expr/text_score.h"
#include "query/sort.h"

namespace underway::aggregate {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

// Each facet queues the part of the input that it reads, in a sorter without keys: that keeps the
// order and spills to disk. A page and a count, the usual pair, thus hold almost nothing.
class Facet : public Stage {
 public:
  Facet(View spec, const Environment& environment) {
    query::SortOptions options = environment.sort_options;
    options.memory_bytes /= spec.Count();
    for (const auto& [name, stages] : spec) {
      expr::CheckFieldName(name);
      if (!stages.is(Type::kArray)) Fail(Code{40170}, "the facet '{}' must be a pipeline", name);
      auto queue = std::make_unique<query::Sorter>(0, options);
      Branch& branch = branches_.emplace_back(Branch{name, queue.get()});
      branch.pipeline = OverNested(std::move(queue), stages.AsView(), environment);
      branch.picker.emplace(branch.pipeline->fields());
      const int64_t needed = branch.pipeline->DocumentsNeeded();
      branch.room = needed == 0 ? INT64_MAX : needed;
    }
  }

  std::optional<View> Next(Operation& op) override {
    Release();
    if (branches_.empty()) return std::nullopt;
    while (const std::optional<View> document = input().Next(op)) {
      for (Branch& branch : branches_) {
        op.Tick();
        if (branch.room-- > 0) Enqueue(branch, *document);
      }
    }
    bson::Builder result;
    for (Branch& branch : branches_) {
      result.OpenArray(branch.name);
      while (const std::optional<View> document = branch.pipeline->Next(op)) {
        expr::CheckSize(result.Push(*document).size(), expr::kMaxValueBytes);
        memory_.Set(result.size());
      }
      result.Close();
      branch.pipeline.reset();
    }
    branches_.clear();
    result_ = result.Finish();
    expr::CheckDepth(result_, bson::kMaxDocumentDepth);
    return result_.view();
  }

  void Release() override {
    std::exchange(result_, {});
    memory_.Set(0);
  }

  bool AddFields(expr::FieldSet& fields) const override {
    for (const Branch& branch : branches_) fields.Add(branch.pipeline->fields());
    return false;
  }

  bool IgnoresOrder() const override {
    return std::ranges::all_of(branches_, &Nested::IgnoresOrder, &Branch::pipeline);
  }

  size_t Park() override { return result_.bytes().size(); }

 private:
  struct Branch {
    std::string_view name;
    query::Sorter* queue;  // the pipeline's source
    std::unique_ptr<Nested> pipeline;
    std::optional<expr::FieldPicker> picker;  // of what the pipeline reads
    int64_t room = 0;                         // for further documents
  };

  static void Enqueue(const Branch& branch, View document) {
    std::string part;
    branch.queue->Add("", branch.picker->Append(document, part));
  }

  std::vector<Branch> branches_;
  bson::Document result_;
};

class UnionWith : public Stage {
 public:
  explicit UnionWith(std::unique_ptr<Pipeline> other) : other_(std::move(other)) {}

  std::optional<View> Next(Operation& op) override {
    const std::optional<View> document = input().Next(op);
    if (document || other_ == nullptr) return document;
    const std::optional<View> more = other_->Next(op);
    if (!more) other_.reset();
    return more;
  }

  bool AddFields(expr::FieldSet&) const override { return true; }
  size_t Park() override { return other_ != nullptr ? other_->Park() : 0; }

 private:
  std::unique_ptr<Pipeline> other_;
};

}  // namespace

StagePtr MakeFacet(Value spec, const Environment& environment) {
  if (!spec.is(Type::kDocument) || spec.AsView().empty()) {
    Fail(Code{40169}, "$facet takes a document of pipelines");
  }
  return std::make_unique<Facet>(spec.AsView(), environment);
}

StagePtr MakeUnionWith(Value spec, const Environment& environment) {
  Environment inner = environment;
  inner.keeps_scores = expr::HasScores(environment.variables);
  const auto open = [&](std::string_view from, View stages) {
    const auto order = std::span(query::kNoJoinPath).first(inner.joins_view ? 1 : 0);
    return std::make_unique<UnionWith>(OpenNested(from, stages, inner, {}, order));
  };
  if (spec.is(Type::kString)) return open(spec.AsString(), {});
  const View options = bson::ToDocument({"$unionWith", spec});
  for (const auto& [name, value] : options) {
    if (name != "coll" && name != "pipeline")
      Fail(Code{40415}, "$unionWith has no option '{}'", name);
  }
  const View stages = bson::Optional(options, "pipeline", bson::ToArray).value_or(View());
  const bool own_documents = BeginsWithDocuments(stages) && options["coll"].missing();
  const std::string_view from = own_documents ? "" : bson::ToString(bson::Field(options, "coll"));
  return open(from, stages);
}

}  // namespace underway::aggregate
