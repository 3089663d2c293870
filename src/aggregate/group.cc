// $group, in bounded memory.
//
// Groups live in a hash table until it takes half of the memory limit. The inputs of any further
// group go to a sorter, which spills to disk and hands them back one group at a time. If the table
// goes on growing, so do all inputs. An accumulator sees its inputs in the order in which they
// came. Groups come out in order of _id, so neither memory nor threads affect their order.
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "aggregate/accumulator.h"
#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/builder.h"
#include "bson/representative.h"
#include "collation/collator.h"
#include "expr/expression.h"
#include "query/sort.h"

namespace underway::aggregate {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

struct Group {
  bson::OwnedValue id;
  absl::InlinedVector<std::unique_ptr<Accumulator>, 2> accumulators;
  size_t bytes = 0;

  // `equal` is the id of a further input.
  Group& Meet(Value equal) {
    if (bson::IsPreferred(equal, id)) id = bson::OwnedValue(equal);
    return *this;
  }
};

// MongoDB groups {a: missing} with {a: null} when `a` is the only field of the _id.
std::optional<bson::Element> OnlyField(Value id) {
  if (!id.is(Type::kDocument) || id.AsView().Count() != 1) return std::nullopt;
  const bson::Element field = id.AsView().front();
  return field.name.starts_with('$') ? std::nullopt : std::optional(field);
}

expr::Expression ParseId(Value id, const expr::Variables& variables) {
  if (id.missing()) Fail(Code{15955}, "$group needs an _id");
  if (id.is(Type::kDocument) && !id.AsView().front().name.starts_with('$')) {
    for (const auto& [name, value] : id.AsView()) {
      if (value.IsNumber() || value.is(Type::kBool)) {
        Fail(Code{17390}, "the _id of $group cannot include '{}' as a projection would", name);
      }
    }
  }
  const std::optional<bson::Element> field = OnlyField(id);
  if (!field) return expr::Expression::Parse(id, variables);
  bson::Builder spec;
  spec.Open(field->name)
      .OpenArray("$ifNull")
      .Push(field->value)
      .Push(Value::Null())
      .Close()
      .Close();
  return expr::Expression::Parse(spec.Finish().view().AsDocument(), variables);
}

// An expression without operators, which fails on no document.
bool OnlyCopies(Value spec) {
  if (!spec.is(Type::kDocument) && !spec.is(Type::kArray)) return true;
  return std::ranges::all_of(spec.AsView(), [](const bson::Element& part) {
    return !part.name.starts_with('$') && OnlyCopies(part.value);
  });
}

// Of a $group that has been checked.
template <class Test>
bool AllAccumulators(View spec, Test test) {
  return std::ranges::all_of(spec, [&](const bson::Element& field) {
    return field.name == "_id" || test(field.value.AsView().front());
  });
}

// Drivers count documents this way.
bool OnlyCounts(View spec) {
  return (spec["_id"].IsNumber() || spec["_id"].is(Type::kNull)) &&
         AllAccumulators(spec, [](const bson::Element& call) {
           return call.name == "$count" ||
                  (call.name == "$sum" && call.value.Identical(bson::OwnedValue::Int32(1)));
         });
}

class CountingGroup : public Stage {
 public:
  explicit CountingGroup(View spec) : spec_(spec) {}

  std::optional<View> Next(Operation& op) override {
    const int64_t count = input().Count(op);
    if (count == 0) return std::nullopt;
    bson::Builder result;
    result.Add("_id", spec_["_id"]);
    for (const auto& [name, call] : spec_) {
      if (name != "_id") result.Add(name, expr::Number::Integer(count).value());
    }
    result_ = result.Finish();
    return result_.view();
  }

  bool AddFields(expr::FieldSet&) const override { return false; }
  bool IgnoresOrder() const override { return true; }

 private:
  View spec_;
  bson::Document result_;
};

class GroupStage : public Stage, public query::Reducer {
 public:
  GroupStage(View spec, const Environment& environment)
      : spec_(spec),
        id_(ParseId(spec["_id"], environment.variables)),
        options_(environment.sort_options),
        collator_(environment.variables.collator()) {
    std::set<std::string_view> names;
    for (const bson::Element& field : spec) {
      if (!names.insert(field.name).second) Fail(Code{16406}, "$group repeats '{}'", field.name);
      parsed_.Add(MemoryCharge::kStepBytes);
      if (field.name != "_id") outputs_.push_back(ParseOutput(field, environment.variables));
    }
  }

  std::optional<View> Next(Operation& op) override {
    if (!std::exchange(has_input_, true)) ReadInput(op);
    op.Tick();
    for (; returned_ < order_.size(); ++returned_) {
      const auto [key, place] = order_[returned_];
      if (groups_[place].id.value().missing()) continue;
      if (!held_.empty() && KeyOf(held_.view().front().value) <= key) break;
      return Finish(std::exchange(groups_[place], {}));
    }
    if (!held_.empty()) return NextOverflowGroup(op);
    std::exchange(order_, {});
    std::exchange(groups_, {});
    std::exchange(places_, {});
    memory_.Set(0);
    Release();
    return std::nullopt;
  }

  void Release() override {
    std::exchange(result_, {});
    result_memory_.Set(0);
  }

  std::string_view FirstOfEach() const override {
    const auto takes_an_end = [](const bson::Element& call) {
      return (call.name == "$first" || call.name == "$last") && OnlyCopies(call.value);
    };
    const Value id = spec_["_id"];
    return IsFieldPath(id) && AllAccumulators(spec_, takes_an_end) ? id.AsString().substr(1) : "";
  }
  bool ReadsLastOfEach() const override {
    return !AllAccumulators(spec_, [](const bson::Element& call) { return call.name != "$last"; });
  }

  bool AddFields(expr::FieldSet& fields) const override {
    id_.AddFields(fields);
    for (const Output& output : outputs_) output.input.AddFields(fields);
    return false;
  }

  size_t Park() override {
    return memory_.bytes() + result_memory_.bytes() + (overflow_ ? overflow_->Park() : 0);
  }

  bool IgnoresOrder() const override {
    return AllAccumulators(spec_, [](const bson::Element& call) {
      return Commutes(call.name) || call.name == "$addToSet";
    });
  }

  Reducer* AsReducer() override {
    return AllAccumulators(spec_, [](const bson::Element& call) { return Commutes(call.name); })
               ? this
               : nullptr;
  }

  std::unique_ptr<Part> NewPart() override;

 private:
  class Subtotals;

  // With an empty table of its own, which has no limit.
  explicit GroupStage(const GroupStage* whole)
      : spec_(whole->spec_),
        id_(whole->id_),
        outputs_(whole->outputs_),
        options_{.memory_bytes = SIZE_MAX},
        collator_(whole->collator_) {}

  std::string KeyOf(Value id) const { return collation::Key(id, collator_); }

  void ReadInput(Operation& op) {
    while (const std::optional<View> document = input().Next(op)) Add(*document, op);
    order_.assign(places_.begin(), places_.end());
    std::ranges::sort(order_);
    if (overflow_) held_ = bson::Document(overflow_->Next(op).value_or(View()));
  }

  // Into the table, even if the overflow has other inputs of the group: see TakeGroup.
  void Merge(Group& from) {
    const auto [place, added] = places_.try_emplace(KeyOf(from.id), groups_.size());
    if (added) groups_.push_back(NewGroup(from.id));
    Group& group = groups_[place->second].Meet(from.id);
    for (size_t i = 0; i < outputs_.size(); ++i)
      Grow(group, group.accumulators[i]->Merge(*from.accumulators[i]));
  }

  void Add(View document, Operation& op) {
    expr::Arena arena(&op);
    const Value id = expr::OrNull(id_.Evaluate(document, arena));
    if (Group* group = FindGroup(id)) {
      for (size_t i = 0; i < outputs_.size(); ++i) {
        Grow(*group, group->accumulators[i]->Add(outputs_[i].input.Evaluate(document, arena)));
      }
      return;
    }
    expr::Writer inputs(arena);
    inputs.Add("_id", id);
    for (const Output& output : outputs_) {
      inputs.Add(output.name, output.input.Evaluate(document, arena));
    }
    overflow_->Add(key_, inputs.FinishDocument().AsView());
  }

  // Null if the group belongs to the overflow, in which case key_ is its key.
  Group* FindGroup(Value id) {
    const bool may_spill = !options_.spill_directory.empty();
    const size_t bytes = memory_.bytes();
    frozen_ =
        frozen_ || (may_spill && (bytes > options_.memory_bytes / 4 * 3 || memory_.ShouldShrink()));
    if (!frozen_ && !groups_.empty() && id.Identical(groups_[latest_].id)) return &groups_[latest_];
    key_.clear();
    collation::AppendKey(key_, id, collator_);
    if (const auto found = places_.find(key_); found != places_.end() && !frozen_) {
      return &groups_[latest_ = found->second].Meet(id);
    }
    if (!overflow_ && may_spill && (frozen_ || bytes > options_.memory_bytes / 2)) {
      overflow_.emplace(0, query::SortOptions{options_.memory_bytes / 2, options_.spill_directory});
    }
    if (overflow_) return nullptr;
    places_.emplace(key_, latest_ = groups_.size());
    return &groups_.emplace_back(NewGroup(id));
  }

  Group NewGroup(Value id) {
    Group group{bson::OwnedValue(id), {}};
    Grow(group, 2 * (sizeof(Group) + id.bytes().size()) + outputs_.size() * kAccumulatorBytes);
    for (const Output& output : outputs_) group.accumulators.push_back(output.make(id));
    return group;
  }

  // With a disk to spill to, only a single group can be too large.
  void Grow(Group& group, ptrdiff_t bytes) {
    group.bytes += bytes;
    memory_.Set(memory_.bytes() + bytes);
    const bool may_spill = !options_.spill_directory.empty();
    if ((may_spill ? group.bytes : memory_.bytes()) <= options_.memory_bytes) return;
    Fail(may_spill ? Code::kExceededMemoryLimit : Code::kQueryExceededMemoryLimitNoDiskUseAllowed,
         "$group needs more than its {} bytes of memory", options_.memory_bytes);
  }

  View NextOverflowGroup(Operation& op) {
    std::optional<View> inputs = held_.view();
    Group group = TakeGroup(inputs->front().value);
    for (; inputs && collation::Compare(inputs->front().value, group.id, collator_) == 0;
         inputs = overflow_->Next(op)) {
      group.Meet(inputs->front().value);
      for (size_t i = 0; i < outputs_.size(); ++i) {
        Grow(group, group.accumulators[i]->Add((*inputs)[outputs_[i].name]));
      }
    }
    held_ = bson::Document(inputs.value_or(View()));
    return Finish(std::move(group));
  }

  // Out of the table, if some of its inputs went there. It leaves a group without an id behind.
  Group TakeGroup(Value id) {
    const auto found = places_.find(KeyOf(id));
    return found != places_.end() ? std::exchange(groups_[found->second], {}) : NewGroup(id);
  }

  View Finish(Group group) {
    expr::Arena arena;
    bson::Builder result;
    result.Add("_id", group.id.value());
    for (size_t i = 0; i < outputs_.size(); ++i) {
      result.Add(outputs_[i].name, group.accumulators[i]->Finish(arena));
    }
    result_ = result.Finish();
    memory_.Set(memory_.bytes() - group.bytes);
    result_memory_.Set(result_.bytes().size() + held_.bytes().size());
    expr::CheckSize(result_.bytes().size(), expr::kMaxValueBytes);
    expr::CheckDepth(result_, bson::kMaxDocumentDepth);
    return result_;
  }

  View spec_;
  expr::Expression id_;
  std::vector<Output> outputs_;
  query::SortOptions options_;
  const collation::Collator* collator_;

  std::vector<Group> groups_;
  absl::flat_hash_map<std::string, size_t> places_;  // by key, in groups_
  size_t latest_ = 0;
  std::string key_;
  bool frozen_ = false;  // the table takes no more inputs
  std::optional<query::Sorter> overflow_;

  bool has_input_ = false;
  std::vector<std::pair<std::string_view, size_t>> order_;  // places_, sorted
  size_t returned_ = 0;
  bson::Document held_;  // the first inputs of the overflow's next group
  bson::Document result_;
  MemoryCharge parsed_;
  MemoryCharge result_memory_;  // Stage::memory_ has the groups.
};

class GroupStage::Subtotals : public Part {
 public:
  explicit Subtotals(GroupStage& whole)
      : whole_(whole), own_(&whole), most_bytes_(whole.options_.memory_bytes / kPartsInMemory) {}

  bool Add(View document, Operation& op) override {
    own_.Add(document, op);
    return own_.memory_.bytes() < most_bytes_;
  }
  void Merge() override {
    for (Group& group : own_.groups_) whole_.Merge(group);
  }

 private:
  // A scan has eight at once, which must fit in the quarter of the memory that a frozen table
  // leaves.
  static constexpr size_t kPartsInMemory = 48;

  GroupStage& whole_;
  GroupStage own_;
  const size_t most_bytes_;
};

// With many groups, a part would fill before it had reduced much.
std::unique_ptr<query::Reducer::Part> GroupStage::NewPart() {
  return memory_.bytes() < options_.memory_bytes / 8 ? std::make_unique<Subtotals>(*this) : nullptr;
}

}  // namespace

StagePtr MakeGroup(Value spec, const Environment& environment) {
  if (!spec.is(Type::kDocument)) Fail(Code{15947}, "$group takes a document");
  StagePtr group = std::make_unique<GroupStage>(spec.AsView(), environment);  // Checks it.
  return OnlyCounts(spec.AsView()) ? std::make_unique<CountingGroup>(spec.AsView())
                                   : std::move(group);
}

}  // namespace underway::aggregate
