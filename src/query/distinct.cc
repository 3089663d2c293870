// The distinct values at a path. An array at its end gives its elements, and a missing field none.
#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "base/error.h"
#include "base/memory_account.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "bson/representative.h"
#include "collation/collator.h"
#include "expr/path.h"
#include "filter/path.h"
#include "query/cost.h"
#include "query/departed.h"
#include "query/find.h"
#include "query/planner.h"
#include "query/profiled.h"
#include "query/text_plan.h"

namespace underway::query {
namespace {

using bson::Type;

// An element's type and name in the reply.
constexpr size_t kElementOverheadBytes = 9;
constexpr size_t kNodeBytes = 112;
constexpr size_t kMaxPartBytes = 256 << 10;
constexpr int64_t kReadBeforeEstimate = 500;

class ValueSet {
 public:
  explicit ValueSet(const collation::Collator* collator) : collator_(collator) {}

  const collation::Collator* collator() const { return collator_; }

  // Returns whether the document has any value at the path.
  bool AddAll(bson::View document, std::string_view path) {
    const auto [head, rest] = filter::SplitPath(path);
    const bson::Value value = document[head];
    if (!rest) {
      if (value.is(Type::kArray)) {
        for (const bson::Element& element : value.AsView()) Add(element.value);
        return !value.AsView().empty();
      }
      if (!value.missing()) Add(value);
      return !value.missing();
    }
    if (value.is(Type::kDocument) ||
        (value.is(Type::kArray) && expr::ParseIndex(filter::SplitPath(*rest).head))) {
      return AddAll(value.AsView(), *rest);
    }
    if (!value.is(Type::kArray)) return false;
    bool any = false;
    for (const auto& [index, element] : value.AsView()) {
      if (element.is(Type::kDocument)) any = AddAll(element.AsView(), *rest) || any;
    }
    return any;
  }

  // Whether no later document could improve on the values that were added since the last call.
  bool TakeSettled() { return std::exchange(settled_, true); }

  void Merge(const ValueSet& later) {
    for (const auto& [key, value] : later.values_) Add(value);
  }
  size_t bytes() const { return bytes_; }

  bson::Document Finish() const {
    bson::Builder array;
    for (const auto& [key, value] : values_) array.Push(value.value());
    return array.Finish();
  }

 private:
  void Add(bson::Value value) {
    key_.clear();
    collation::AppendKey(key_, value, collator_);
    settled_ = settled_ && bson::IsMostPreferred(value);
    if (const auto [kept, added] = values_.try_emplace(key_, value); !added) {
      if (bson::IsPreferred(value, kept->second)) kept->second = bson::OwnedValue(value);
      return;
    }
    memory_.Add(kNodeBytes + key_.size() + value.bytes().size());
    bytes_ += value.bytes().size() + kElementOverheadBytes;
    if (bytes_ > bson::kMaxDocumentBytes) Fail(Code{17217}, "distinct too big, 16mb cap");
  }

  const collation::Collator* collator_;
  std::map<std::string, bson::OwnedValue> values_;
  std::string key_;
  size_t bytes_ = 0;
  bool settled_ = true;
  MemoryCharge memory_;
};

// Lets each thread of a scan collect its own values.
class Collector : public Reducer {
 public:
  Collector(std::string_view path, const collation::Collator* collator)
      : values(collator), path_(path) {
    if (path.empty()) Fail(Code{40352}, "the key of distinct cannot be empty");
  }

  std::unique_ptr<Part> NewPart() override {
    return values.bytes() < kMaxPartBytes ? std::make_unique<Subset>(*this) : nullptr;
  }

  ValueSet values;

 private:
  class Subset : public Part {
   public:
    explicit Subset(Collector& whole) : whole_(whole), own_(whole.values.collator()) {}

    bool Add(bson::View document, Operation& /*op*/) override {
      own_.AddAll(document, whole_.path_);
      return own_.bytes() < kMaxPartBytes;
    }
    void Merge() override { whole_.values.Merge(own_); }

   private:
    Collector& whole_;
    ValueSet own_;
  };

  const std::string_view path_;
};

// An index has one key for null and a missing field, and one for undefined and an empty array. It
// cannot skip past either until a document has that value, so it may have to read them all.
bool ScanIsCheaper(const store::CollectionView& collection, std::string_view path) {
  const expr::FieldSet few;
  const Goal goal{.collection = &collection, .fields = &few};
  const Intervals shared = {Interval::Point({Type::kUndefined, ""}),
                            Interval::Point(bson::Value::Null())};
  return std::ranges::any_of(collection.ReadyIndexes(), [&](const store::IndexView& index) {
    const Candidate reads{.table = Table::Index(index), .bounds = {shared}};
    return index.generator->text() == nullptr && reads.table.fields().front().path == path &&
           EstimatedCost(reads, goal, 0) > static_cast<double>(ScanCost(goal, 0));
  });
}

}  // namespace

bson::Document Distinct(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                        std::string_view path, Query query, Operation& op) {
  if (MayMeetDeparted(*snapshot, query)) query = WithoutDeparted(*snapshot, ns, query);
  Collector collector(path, query.collator);
  expr::FieldSet fields;
  fields.AddPath(path);
  query.fields = &fields;
  query.sort = {};
  query.any_order = true;
  if (HasText(query)) return Distinct(*OpenTextPlan(snapshot, ns, query), path, op, query.collator);
  query.reducer = &collector;
  const std::shared_ptr<const Shape> shape = ShapeOf(query);
  std::optional<Profiled<Execution>> plan(std::in_place, ns, shape, snapshot, ns, query, path);
  int64_t without_value = 0;
  const bool may_scan = !HasHint(query.hint) && (!query.filter || query.filter->spec().empty());
  while (const std::optional<bson::View> document = plan->Next(op)) {
    if (collector.values.AddAll(*document, path)) {
      if (collector.values.TakeSettled()) plan->SkipValue();
    } else if (++without_value == kReadBeforeEstimate && may_scan &&
               plan->stats().keys_examined != 0 && ScanIsCheaper(*snapshot->Find(ns), path)) {
      static const bson::Document natural = bson::Builder().Add("$natural", 1).Finish();
      query.hint = natural.view().AsDocument();
      plan.emplace(ns, shape, snapshot, ns, query, path);
    }
  }
  return collector.values.Finish();
}

bson::Document Distinct(Stream& documents, std::string_view path, Operation& op,
                        const collation::Collator* collator) {
  Collector collector(path, collator);
  while (const auto document = documents.Next(op)) collector.values.AddAll(*document, path);
  return collector.values.Finish();
}

}  // namespace underway::query
