// The simple stages, and the list of all.
#include "aggregate/stage.h"

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "expr/field_picker.h"
#include "expr/number.h"
#include "expr/text_score.h"
#include "filter/filter.h"
#include "project/projection.h"
#include "query/sort.h"

namespace underway::aggregate {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

class Match : public Stage {
 public:
  explicit Match(filter::Filter filter) : filter_(std::move(filter)) {}

  std::optional<View> Next(Operation& op) override {
    while (const std::optional<View> document = input().Next(op)) {
      if (filter_.Matches(*document)) return document;
    }
    return std::nullopt;
  }

  void Release() override { input().Release(); }

  bool AddFields(expr::FieldSet& fields) const override {
    filter_.AddFields(fields);
    return true;
  }

 private:
  filter::Filter filter_;
};

class Reshape : public Stage {
 public:
  Reshape(project::Projection projection, bool scored)
      : projection_(std::move(projection)), scored_(scored) {}

  std::optional<View> Next(Operation& op) override {
    Release();
    const std::optional<View> document = input().Next(op);
    if (!document) return std::nullopt;
    result_ = projection_.Apply(*document, &op);
    if (scored_ && !projection_.KeepsOthers()) {
      result_ = expr::WithNested(*result_, {&expr::kScoreField, 1}, (*document)[expr::kScoreField]);
    }
    Copied(document->bytes().size());
    memory_.Set(result_->bytes().size());
    op.Tick(std::ssize(result_->bytes()) / kBytesPerTick);
    return result_->view();
  }

  void Release() override {
    result_.reset();
    memory_.Set(0);
  }

  bool AddFields(expr::FieldSet& fields) const override {
    if (scored_) fields.AddPath(expr::kScoreField);
    return projection_.AddFields(fields);
  }
  bool CopiesDocuments() const override { return projection_.KeepsOthers(); }
  size_t Park() override { return memory_.bytes(); }

 private:
  static constexpr int64_t kBytesPerTick = 64 << 10;

  project::Projection projection_;
  bool scored_;  // A score outlasts any change of its document.
  std::optional<bson::Document> result_;
};

class Trim : public Stage {
 public:
  explicit Trim(const expr::FieldSet& fields) : picker_(fields) {}

  std::optional<View> Next(Operation& op) override {
    const std::optional<View> document = input().Next(op);
    if (!document) return std::nullopt;
    result_.clear();
    const View trimmed = picker_.Append(*document, result_);
    memory_.Set(result_.capacity());
    return trimmed;
  }

  bool AddFields(expr::FieldSet&) const override { return true; }
  size_t Park() override { return result_.capacity(); }

 private:
  expr::FieldPicker picker_;
  std::string result_;
};

class Window : public Stage {
 public:
  Window(int64_t skip, int64_t limit) : skip_(skip), limit_(limit) {}

  std::optional<View> Next(Operation& op) override {
    if (limit_ == 0) return std::nullopt;
    --limit_;
    while (skip_ > 0 && input().Next(op)) --skip_;
    return input().Next(op);
  }

  void Release() override { input().Release(); }

  bool AddFields(expr::FieldSet&) const override { return true; }

 private:
  int64_t skip_;
  int64_t limit_;
};

class Sort : public Stage {
 public:
  Sort(View order, int64_t limit, const Environment& environment)
      : order_(order),
        key_(order, environment.variables.collator()),
        sorter_(limit, environment.sort_options) {}

  std::optional<View> Next(Operation& op) override {
    while (const std::optional<View> document = input().Next(op)) {
      const std::string_view key = key_.Of(*document);
      if (key.size() > memory_.bytes()) memory_.Set(key.size());
      sorter_.Add(key, *document);
    }
    return sorter_.Next(op);
  }

  bool AddFields(expr::FieldSet& fields) const override {
    for (const bson::Element& key : order_) fields.AddPath(key.name);
    return true;
  }

  bool CopiesDocuments() const override { return true; }
  size_t Park() override { return sorter_.Park(); }

 private:
  View order_;
  query::SortKey key_;
  query::Sorter sorter_;
};

class CountStage : public Stage {
 public:
  explicit CountStage(Value name) {
    if (!name.is(Type::kString)) Fail(Code{40156}, "$count takes a field name");
    name_ = name.AsString();
    if (name_.empty() || name_[0] == '$' || name_.find_first_of({".\0", 2}) != name_.npos) {
      Fail(Code{name_.empty()     ? 40157
                : name_[0] == '$' ? 40158
                                  : 40160},
           "$count cannot name its field '{}'", name_);
    }
  }

  std::optional<View> Next(Operation& op) override {
    const int64_t count = input().Count(op);
    if (count == 0) return std::nullopt;
    result_ = bson::Builder().Add(name_, expr::Number::Integer(count).value()).Finish();
    return result_.view();
  }

  bool AddFields(expr::FieldSet&) const override { return false; }
  bool IgnoresOrder() const override { return true; }

 private:
  std::string_view name_;
  bson::Document result_;
};

int64_t ParseCount(std::string_view stage, Value spec, int code) {
  const int64_t count = bson::ExactInteger(spec).value_or(-1);
  if (count < 0) Fail(Code{code}, "{} takes a whole number that is not negative", stage);
  return count;
}

}  // namespace

View ParseMatch(Value spec) {
  if (!spec.is(Type::kDocument)) Fail(Code{15959}, "$match takes a document");
  return spec.AsView();
}

View ParseSort(Value spec) {
  if (!spec.is(Type::kDocument)) Fail(Code{15973}, "$sort takes a document");
  if (spec.AsView().empty()) Fail(Code{15976}, "$sort needs at least one field");
  query::CheckSortOrder(spec.AsView());
  return spec.AsView();
}

filter::Filter ParseLateMatch(Value spec, const expr::Variables& variables) {
  filter::Filter filter = filter::Filter::ParseQuery(ParseMatch(spec), variables);
  if (filter.has_text())
    Fail(Code{17313}, "$match with $text is only allowed as the first pipeline stage");
  return filter;
}

bson::Document ResolveSort(Value spec, const expr::Variables& variables) {
  const View given = spec.is(Type::kDocument) ? spec.AsView() : ParseSort(spec);
  bson::Document order = expr::ResolveScoreOrder(given, expr::HasScores(variables));
  ParseSort(order.view().AsDocument());
  return order;
}

int64_t ParseSkip(Value spec) { return ParseCount("$skip", spec, 5107200); }

int64_t ParseLimit(Value spec) {
  const int64_t limit = ParseCount("$limit", spec, 5107201);
  if (limit == 0) Fail(Code{15958}, "$limit must be positive");
  return limit;
}

StagePtr MakeTrim(const expr::FieldSet& fields) { return std::make_unique<Trim>(fields); }

StagePtr ParseStage(const bson::Element& stage, int64_t limit, const Environment& environment) {
  const auto& [name, spec] = stage;
  if (name == "$group") return MakeGroup(spec, environment);
  if (name == "$match") {
    return std::make_unique<Match>(ParseLateMatch(spec, environment.variables));
  }
  if (name == "$sort") return std::make_unique<Sort>(ParseSort(spec), limit, environment);
  if (name == "$skip") return std::make_unique<Window>(ParseSkip(spec), INT64_MAX);
  if (name == "$limit") return std::make_unique<Window>(0, ParseLimit(spec));
  if (name == "$count") return std::make_unique<CountStage>(spec);
  if (name == "$unwind") return MakeUnwind(spec);
  if (name == "$lookup") return MakeLookup(spec, environment);
  if (name == "$unionWith") return MakeUnionWith(spec, environment);
  if (name == "$facet") return MakeFacet(spec, environment);
  if (name == "$graphLookup") return MakeGraphLookup(stage, environment);
  if (name == "$bucketAuto") return MakeBucketAuto(stage, environment);
  if (name == "$setWindowFields") return MakeSetWindowFields(stage, environment);
  if (name == "$densify") return MakeDensify(stage, environment);
  if (name == "$sample") return MakeSample(stage, environment);
  auto projection = project::Projection::ForStage(name, spec, environment.variables);
  if (!projection) {
    Fail(Code{40324}, "Unrecognized pipeline stage name: '{}'. It is unknown or not supported here",
         name);
  }
  return std::make_unique<Reshape>(std::move(*projection), expr::HasScores(environment.variables));
}

}  // namespace underway::aggregate
