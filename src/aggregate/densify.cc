// $densify: adds a document for each step of a range at which a partition has none. Results come
// in order of partition, and then of the field.
#include <string>
#include <vector>

#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/fields.h"
#include "bson/key.h"
#include "collation/collator.h"

namespace underway::aggregate {
namespace {

using bson::Field;
using bson::Type;
using bson::Value;
using bson::View;
using expr::Number;

constexpr int64_t kMaxAdded = 500'000;
constexpr size_t kMaxPartitionFields = 32;

int Compare(const Number& a, const Number& b) { return bson::Compare(a.value(), b.value()); }

class Densify : public Stage {
 public:
  Densify(View options, const Environment& environment)
      : field_(expr::ParseFieldPath(ToString(Field(options, "field")))),
        collator_(environment.variables.collator()),
        sorter_(0, environment.sort_options) {
    for (const std::string_view name : PartitionFieldsOf(options)) {
      if (Overlap(partition_fields_.emplace_back(expr::SplitPath(name)), field_) ||
          partition_fields_.size() > kMaxPartitionFields) {
        Fail(Code{8993000}, "$densify takes up to {} partitionByFields, apart from its field",
             kMaxPartitionFields);
      }
    }
    ParseRange(OptionsOf(Field(options, "range"), {"step", "bounds"}, {"unit"}));
  }

  std::optional<View> Next(Operation& op) override {
    if (!std::exchange(has_input_, true)) ReadInput(op);
    if (std::exchange(returned_row_, false)) row_ = sorter_.Next(op);
    op.Tick();
    if (!row_ || PartitionOf(*row_) != partition_key_) {
      if (next_ && end_ && IsWithin(*next_)) return AddDocument();
      if (!row_) return std::nullopt;
      BeginPartition(*row_);
    }
    if (const std::optional<Number> value = ValueOf(*row_)) {
      if (!next_) next_ = first_ = begin_ ? begin_ : value;
      if (Compare(*next_, *value) < 0 && IsWithin(*next_)) return AddDocument();
      if (Compare(*next_, *value) == 0) Step();
    }
    returned_row_ = true;
    return row_;
  }

  bool AddFields(expr::FieldSet& fields) const override {
    fields.AddPath(field_[0]);
    for (const expr::Path& path : partition_fields_) fields.AddPath(path[0]);
    return true;
  }

  bool CopiesDocuments() const override { return true; }
  size_t Park() override { return sorter_.Park() + memory_.bytes(); }

 private:
  void ParseRange(View range) {
    unit_ = UnitOf(range);
    const Value step = range["step"], bounds = range["bounds"];
    if (!step.IsNumber() || Compare(Number(step), 0) <= 0 || (unit_ && !bson::ExactInteger(step))) {
      Fail(Code{5733401},
           "the step of $densify must be a positive number, and with a unit a whole one");
    }
    step_ = unit_ ? Number(*bson::ExactInteger(step)) : Number(step);
    full_ = bounds.is(Type::kString) && bounds.AsString() == "full";
    if (full_) return;
    if (bounds.is(Type::kString) && bounds.AsString() == "partition" && !partition_fields_.empty())
      return;
    if (bounds.is(Type::kArray) && bounds.AsView().Count() == 2) {
      begin_ = CoordinateOf(expr::ElementAt(bounds.AsView(), 0));
      end_ = CoordinateOf(expr::ElementAt(bounds.AsView(), 1));
      if (Compare(*begin_, *end_) <= 0) return;
    }
    Fail(Code{5733402},
         "the bounds of $densify must be 'full', two ascending values, or 'partition' with "
         "partitionByFields");
  }

  Number CoordinateOf(Value value) const {
    if (unit_ ? !value.is(Type::kDate) : !value.IsNumber()) {
      Fail(Code{5733201}, "$densify needs numbers, or dates with a unit, not {}",
           bson::TypeName(value.type()));
    }
    return AsCoordinate(value);
  }

  // Nothing for a document that only passes through.
  std::optional<Number> ValueOf(View document) const {
    const Value value = expr::FindNested(document, field_);
    return value.IsNullish() ? std::nullopt : std::optional(CoordinateOf(value));
  }

  std::string PartitionOf(View document) const {
    std::string key;
    for (const expr::Path& path : partition_fields_)
      collation::AppendKey(key, expr::FindNested(document, path), collator_);
    return key;
  }

  void ReadInput(Operation& op) {
    while (const std::optional<View> document = input().Next(op)) {
      std::string key = PartitionOf(*document);
      if (const std::optional<Number> value = ValueOf(*document)) {
        bson::AppendKey(key, value->value());
        if (full_ && (!begin_ || Compare(*value, *begin_) < 0)) begin_ = value;
        if (full_ && (!end_ || Compare(*value, *end_) > 0)) end_ = value;
      }
      sorter_.Add(key, *document);
    }
    row_ = sorter_.Next(op);
    if (!partition_fields_.empty()) return;
    BeginPartition({});
    next_ = first_ = begin_;  // The range is filled even if no document has a value.
  }

  void BeginPartition(View first) {
    partition_key_ = PartitionOf(first);
    blank_ = {};
    for (const expr::Path& path : partition_fields_) {
      const Value value = expr::FindNested(first, path);
      if (!value.missing()) blank_ = expr::WithNested(blank_, path, value);
    }
    memory_.Set(partition_key_->size() + 2 * blank_.bytes().size());
    next_.reset();
    steps_ = 0;
  }

  // Given bounds leave out their end.
  bool IsWithin(const Number& value) const {
    return !end_ || Compare(value, *end_) < (full_ ? 1 : 0);
  }

  // From the first value each time, so that neither rounding nor short months add up.
  void Step() {
    const Number before =
        *std::exchange(next_, Advance(*first_, step_ * Number::Integer(++steps_), unit_));
    if (Compare(*next_, before) <= 0)
      Fail(Code::kBadValue, "the step of $densify is too small for its values");
  }

  View AddDocument() {
    if (++added_ > kMaxAdded)
      Fail(Code{5897900}, "$densify may add at most {} documents", kMaxAdded);
    const auto value =
        unit_ ? bson::OwnedValue::Date(next_->AsInteger()) : bson::OwnedValue(next_->value());
    result_ = expr::WithNested(blank_, field_, value);
    Step();
    return result_;
  }

  const expr::Path field_;
  const collation::Collator* const collator_;
  std::vector<expr::Path> partition_fields_;
  Number step_ = 0;
  std::optional<expr::TimeUnit> unit_;
  bool full_ = false;
  std::optional<Number> begin_, end_;  // None if each partition has its own.

  query::Sorter sorter_;
  bool has_input_ = false;
  std::optional<View> row_;  // the next of the input
  bool returned_row_ = false;
  std::optional<std::string> partition_key_;
  bson::Document blank_;                // the partition's fields
  std::optional<Number> first_, next_;  // of the partition's steps
  int64_t steps_ = 0;
  int64_t added_ = 0;
  bson::Document result_;
};

}  // namespace

StagePtr MakeDensify(const bson::Element& stage, const Environment& environment) {
  return std::make_unique<Densify>(OptionsOf(stage, {"field", "range"}, {"partitionByFields"}),
                                   environment);
}

}  // namespace underway::aggregate
