// $facet and $unionWith: stages that run pipelines of their own, once.
#include <string>
#include <vector>

#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "expr/arena.h"
#include "expr/path.h"

namespace underway::aggregate {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

// Reads documents that lie end to end.
class Replay : public query::Stream {
 public:
  explicit Replay(const std::string& documents) : documents_(documents) {}

  std::optional<View> Next(Operation& op) override {
    if (offset_ == documents_.size()) return std::nullopt;
    op.Tick();
    const char* start = documents_.data() + offset_;
    offset_ += Load<uint32_t>(start);
    return View({start, Load<uint32_t>(start)});
  }

 private:
  const std::string& documents_;
  size_t offset_ = 0;
};

// Holds its whole input in memory.
class Facet : public Stage {
 public:
  Facet(View spec, const Environment& environment)
      : memory_bytes_(environment.sort_options.memory_bytes) {
    for (const auto& [name, stages] : spec) {
      expr::CheckFieldName(name);
      if (!stages.is(Type::kArray)) Fail(Code{40170}, "the facet '{}' must be a pipeline", name);
      branches_.emplace_back(
          name, OverNested(std::make_unique<Replay>(documents_), stages.AsView(), environment));
    }
  }

  std::optional<View> Next(Operation& op) override {
    if (branches_.empty()) return std::nullopt;
    while (const std::optional<View> document = input().Next(op)) {
      documents_ += document->bytes();
      if (documents_.size() > memory_bytes_) {
        Fail(Code::kExceededMemoryLimit, "the input of $facet exceeds {} bytes", memory_bytes_);
      }
    }
    bson::Builder result;
    for (auto& [name, branch] : branches_) {
      result.OpenArray(name);
      while (const std::optional<View> document = branch->Next(op)) {
        expr::CheckSize(result.Push(*document).size(), expr::kMaxValueBytes);
      }
      result.Close();
      branch.reset();
    }
    branches_.clear();
    std::string().swap(documents_);
    result_ = result.Finish();
    expr::CheckDepth(result_, bson::kMaxDocumentDepth);
    return result_.view();
  }

  bool AddFields(expr::FieldSet& fields) const override {
    fields.whole_document = true;
    return false;
  }

  size_t Park() override { return result_.bytes().size(); }

 private:
  size_t memory_bytes_;
  std::string documents_;
  std::vector<std::pair<std::string_view, std::unique_ptr<Pipeline>>> branches_;
  bson::Document result_;
};

class UnionWith : public Stage {
 public:
  explicit UnionWith(std::unique_ptr<Pipeline> other) : other_(std::move(other)) {}

  std::optional<View> Next(Operation& op) override {
    const std::optional<View> document = input().Next(op);
    return document ? document : other_->Next(op);
  }

  bool AddFields(expr::FieldSet&) const override { return true; }
  size_t Park() override { return other_->Park(); }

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
  if (spec.is(Type::kString)) {
    return std::make_unique<UnionWith>(OpenNested(spec.AsString(), {}, environment));
  }
  const View options = bson::ToDocument({"$unionWith", spec});
  for (const auto& [name, value] : options) {
    if (name != "coll" && name != "pipeline")
      Fail(Code{40415}, "$unionWith has no option '{}'", name);
  }
  const View stages = bson::Optional(options, "pipeline", bson::ToArray).value_or(View());
  return std::make_unique<UnionWith>(
      OpenNested(bson::ToString(bson::Field(options, "coll")), stages, environment));
}

}  // namespace underway::aggregate
