#include "aggregate/accumulator.h"

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/compare.h"
#include "bson/key.h"
#include "bson/representative.h"
#include "expr/sum.h"

namespace underway::aggregate {
namespace {

using bson::OwnedValue;
using bson::Value;

constexpr ptrdiff_t kHashEntryBytes = 96;

ptrdiff_t Assign(OwnedValue& kept, Value value) {
  const ptrdiff_t growth = std::ssize(value.bytes()) - std::ssize(kept.value().bytes());
  kept = OwnedValue(value);
  return growth;
}

template <bool kAverage>
class Total : public Accumulator {
 public:
  ptrdiff_t Add(Value value) override {
    const size_t before = sum_.HeapBytes();
    sum_.Add(value);
    return static_cast<ptrdiff_t>(sum_.HeapBytes() - before);
  }
  ptrdiff_t Merge(Accumulator& other) override {
    const size_t before = sum_.HeapBytes();
    sum_.Merge(static_cast<Total&>(other).sum_);
    return static_cast<ptrdiff_t>(sum_.HeapBytes() - before);
  }
  Value Finish(expr::Arena& arena) override {
    if (!kAverage) return arena.Make(sum_.Total());
    return sum_.count() == 0 ? Value::Null() : arena.Make(sum_.Average());
  }

 private:
  expr::Sum sum_;
};

// Keeps one of its inputs: each for which kReplaces holds takes the place of the one before.
template <bool (*kReplaces)(Value kept, Value value)>
class Pick : public Accumulator {
 public:
  ptrdiff_t Add(Value value) override {
    return kReplaces(kept_, value) ? Assign(kept_, expr::OrNull(value)) : 0;
  }
  Value Finish(expr::Arena&) override { return expr::OrNull(kept_); }

 private:
  OwnedValue kept_;
};

bool IsFirst(Value kept, Value) { return kept.missing(); }
bool IsLater(Value, Value) { return true; }

template <int kSign>
bool IsBeyond(Value kept, Value value) {
  if (value.IsNullish() || kept.missing()) return !value.IsNullish();
  const int order = bson::Compare(value, kept);
  return order == kSign || (order == 0 && bson::IsPreferred(value, kept));
}

class Push : public Accumulator {
 public:
  ptrdiff_t Add(Value value) override {
    if (value.missing()) return 0;
    const size_t before = array_.size();
    return static_cast<ptrdiff_t>(array_.Push(value).size() - before);
  }
  Value Finish(expr::Arena& arena) override { return arena.Copy(array_.Finish().view().AsArray()); }

 private:
  bson::Builder array_;
};

// In order of value, which no plan changes.
class AddToSet : public Accumulator {
 public:
  ptrdiff_t Add(Value value) override {
    if (value.missing()) return 0;
    const auto [kept, added] = values_.try_emplace(bson::Key(value));
    if (added) return kHashEntryBytes + std::ssize(kept->first) + Assign(kept->second, value);
    return bson::IsPreferred(value, kept->second) ? Assign(kept->second, value) : 0;
  }
  Value Finish(expr::Arena& arena) override {
    expr::Writer array(arena);
    for (const auto& [key, value] : values_) array.Push(value);
    return array.FinishArray();
  }

 private:
  std::map<std::string, OwnedValue> values_;
};

class MergeObjects : public Accumulator {
 public:
  ptrdiff_t Add(Value value) override {
    if (value.IsNullish()) return 0;
    if (!value.is(bson::Type::kDocument)) {
      Fail(Code{40400}, "$mergeObjects needs documents, not {}", bson::TypeName(value.type()));
    }
    ptrdiff_t growth = 0;
    for (const bson::Element& field : value.AsView()) {
      const auto [kept, added] = values_.try_emplace(std::string(field.name));
      if (added) order_.push_back(&*kept);
      growth += (added ? kHashEntryBytes + std::ssize(field.name) : 0) +
                Assign(kept->second, field.value);
    }
    return growth;
  }
  Value Finish(expr::Arena& arena) override {
    expr::Writer merged(arena);
    for (const auto* field : order_) merged.Add(field->first, field->second);
    return merged.FinishDocument();
  }

 private:
  std::unordered_map<std::string, OwnedValue> values_;
  std::vector<const std::pair<const std::string, OwnedValue>*> order_;
};

template <class T>
std::unique_ptr<Accumulator> Make() {
  return std::make_unique<T>();
}

}  // namespace

bool Commutes(std::string_view name) {
  return name == "$sum" || name == "$count" || name == "$avg" || name == "$min" || name == "$max";
}

AccumulatorFactory FindAccumulator(std::string_view name) {
  static constexpr std::pair<std::string_view, AccumulatorFactory> kAccumulators[] = {
      {"$sum", Make<Total<false>>},      {"$count", Make<Total<false>>},
      {"$avg", Make<Total<true>>},       {"$min", Make<Pick<IsBeyond<-1>>>},
      {"$max", Make<Pick<IsBeyond<1>>>}, {"$first", Make<Pick<IsFirst>>},
      {"$last", Make<Pick<IsLater>>},    {"$push", Make<Push>},
      {"$addToSet", Make<AddToSet>},     {"$mergeObjects", Make<MergeObjects>},
  };
  for (const auto& [known, factory] : kAccumulators) {
    if (name == known) return factory;
  }
  Fail(Code{15952}, "the accumulator '{}' is unknown or not supported", name);
}

}  // namespace underway::aggregate
