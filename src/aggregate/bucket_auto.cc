// $bucketAuto: sorts the inputs by their value, and cuts them into buckets of like size.
#include <cmath>
#include <set>
#include <vector>

#include "aggregate/accumulator.h"
#include "aggregate/granularity.h"
#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/fields.h"
#include "collation/collator.h"

namespace underway::aggregate {
namespace {

using bson::OwnedValue;
using bson::Value;
using bson::View;

class BucketAuto : public Stage {
 public:
  BucketAuto(View options, const Environment& environment)
      : group_by_(expr::Expression::Parse(GroupByOf(options), environment.variables)),
        buckets_left_(ToInteger(bson::Field(options, "buckets"))),
        most_bytes_(environment.sort_options.memory_bytes),
        collator_(environment.variables.collator()),
        sorter_(0, environment.sort_options) {
    if (buckets_left_ <= 0) Fail(Code{40243}, "$bucketAuto needs at least one bucket");
    if (const auto name = bson::Optional(options, "granularity", bson::ToString))
      granularity_.emplace(*name);
    std::set<std::string_view> names = {"_id"};
    for (const bson::Element& field : BucketOutputsOf(options)) {
      if (!names.insert(field.name).second)
        Fail(Code{16406}, "$bucketAuto repeats '{}'", field.name);
      parsed_.Add(MemoryCharge::kStepBytes);
      outputs_.push_back(ParseOutput(field, environment.variables));
    }
  }

  std::optional<View> Next(Operation& op) override {
    if (bucket_size_ == 0) ReadInput(op);
    if (!row_) return std::nullopt;
    accumulators_.clear();
    memory_.Set(0);
    for (const Output& output : outputs_) accumulators_.push_back(output.make({}));
    OwnedValue min = std::move(max_);
    if (min.value().missing())
      min = granularity_ ? Owned(granularity_->Below(next())) : OwnedValue(next());
    max_ = FillBucket(op);
    expr::Arena arena(&op);
    bson::Builder result;
    result.Open("_id").Add("min", min.value()).Add("max", max_.value()).Close();
    for (size_t i = 0; i < outputs_.size(); ++i)
      result.Add(outputs_[i].name, accumulators_[i]->Finish(arena));
    result_ = result.Finish();
    expr::CheckSize(result_.bytes().size(), expr::kMaxValueBytes);
    expr::CheckDepth(result_, bson::kMaxDocumentDepth);
    memory_.Add(result_.bytes().size());
    return result_.view();
  }

  bool AddFields(expr::FieldSet& fields) const override {
    group_by_.AddFields(fields);
    for (const Output& output : outputs_) output.input.AddFields(fields);
    return false;
  }

  size_t Park() override { return memory_.bytes() + sorter_.Park(); }

 private:
  static OwnedValue Owned(const expr::Number& number) { return OwnedValue(number.value()); }
  Value next() const { return row_->front().value; }

  void ReadInput(Operation& op) {
    int64_t count = 0;
    for (; const std::optional<View> document = input().Next(op); ++count) {
      expr::Arena arena(&op);
      const Value value = expr::OrNull(group_by_.Evaluate(*document, arena));
      if (granularity_) Granularity::Check(value);
      expr::Writer row(arena);
      row.Add("_id", value);
      for (const Output& output : outputs_)
        row.Add(output.name, output.input.Evaluate(*document, arena));
      sorter_.Add(collation::Key(value, collator_), row.FinishDocument().AsView());
    }
    bucket_size_ = std::max<int64_t>(
        std::llround(static_cast<double>(count) / static_cast<double>(buckets_left_)), 1);
    row_ = sorter_.Next(op);
  }

  // Equal values stay together. Returns the bucket's upper boundary.
  OwnedValue FillBucket(Operation& op) {
    OwnedValue last;
    for (int64_t room = --buckets_left_ == 0 ? INT64_MAX : bucket_size_; row_ && room > 0; --room) {
      last = OwnedValue(next());
      TakeRow(op);
    }
    if (!granularity_) {
      while (row_ && collation::Compare(next(), last, collator_) == 0) TakeRow(op);
      return row_ ? OwnedValue(next()) : last;
    }
    const expr::Number max = granularity_->Above(last);
    while (row_ && bson::Compare(next(), max.value()) < (max.IsZero() ? 1 : 0)) TakeRow(op);
    return Owned(max.IsZero() && row_ ? granularity_->Below(next()) : max);
  }

  void TakeRow(Operation& op) {
    for (size_t i = 0; i < outputs_.size(); ++i) {
      memory_.Set(memory_.bytes() + accumulators_[i]->Add((*row_)[outputs_[i].name]));
    }
    if (memory_.bytes() > most_bytes_) {
      Fail(Code::kExceededMemoryLimit, "a bucket needs more than its {} bytes of memory",
           most_bytes_);
    }
    row_ = sorter_.Next(op);
  }

  const expr::Expression group_by_;
  std::optional<Granularity> granularity_;
  std::vector<Output> outputs_;
  int64_t buckets_left_;
  const size_t most_bytes_;
  const collation::Collator* const collator_;
  MemoryCharge parsed_;

  query::Sorter sorter_;     // of rows: the value as _id, and the input of each output
  std::optional<View> row_;  // the next
  int64_t bucket_size_ = 0;
  std::vector<AccumulatorPtr> accumulators_;
  OwnedValue max_;  // of the last bucket
  bson::Document result_;
};

}  // namespace

StagePtr MakeBucketAuto(const bson::Element& stage, const Environment& environment) {
  return std::make_unique<BucketAuto>(
      OptionsOf(stage, {"groupBy", "buckets"}, {"output", "granularity"}), environment);
}

}  // namespace underway::aggregate
