#include "aggregate/accumulator.h"

#include <algorithm>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/representative.h"
#include "collation/collator.h"
#include "expr/sum.h"

namespace underway::aggregate {
namespace {

using bson::OwnedValue;
using bson::Value;
using collation::Collator;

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
  ptrdiff_t Remove(Value value) override {
    const size_t before = sum_.HeapBytes();
    sum_.Remove(value);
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
template <bool (*kReplaces)(Value kept, Value value, const Collator*)>
class Pick : public Accumulator {
 public:
  explicit Pick(const Collator* collator) : collator_(collator) {}

  ptrdiff_t Add(Value value) override {
    return kReplaces(kept_, value, collator_) ? Assign(kept_, expr::OrNull(value)) : 0;
  }
  Value Finish(expr::Arena&) override { return expr::OrNull(kept_); }

 private:
  const Collator* const collator_;
  OwnedValue kept_;
};

bool IsFirst(Value kept, Value, const Collator*) { return kept.missing(); }
bool IsLater(Value, Value, const Collator*) { return true; }

template <int kSign>
bool IsBeyond(Value kept, Value value, const Collator* collator) {
  if (value.IsNullish() || kept.missing()) return !value.IsNullish();
  const int order = collation::Compare(value, kept, collator);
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
  explicit AddToSet(const Collator* collator) : collator_(collator) {}

  ptrdiff_t Add(Value value) override {
    if (value.missing()) return 0;
    const auto [kept, added] = values_.try_emplace(collation::Key(value, collator_));
    auto& [shown, count] = kept->second;
    ++count;
    if (added) return kHashEntryBytes + std::ssize(kept->first) + Assign(shown, value);
    return bson::IsPreferred(value, shown) ? Assign(shown, value) : 0;
  }
  ptrdiff_t Remove(Value value) override {
    if (value.missing()) return 0;
    const auto kept = values_.find(collation::Key(value, collator_));
    if (--kept->second.count > 0) return 0;
    const ptrdiff_t growth =
        Assign(kept->second.value, {}) - kHashEntryBytes - std::ssize(kept->first);
    values_.erase(kept);
    return growth;
  }
  Value Finish(expr::Arena& arena) override {
    expr::Writer array(arena);
    for (const auto& [key, kept] : values_) array.Push(kept.value);
    return array.FinishArray();
  }

 private:
  struct Counted {
    OwnedValue value;
    int64_t count = 0;
  };

  const Collator* const collator_;
  std::map<std::string, Counted> values_;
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
decltype(Accumulation::make) Make(const Collator* collator) {
  if constexpr (std::is_default_constructible_v<T>) {
    return [](Value /*group_id*/) { return std::make_unique<T>(); };
  } else {
    return [collator](Value /*group_id*/) { return std::make_unique<T>(collator); };
  }
}

}  // namespace

bool Commutes(std::string_view name) {
  static constexpr std::string_view kCommuting[] = {
      "$sum",  "$count",     "$avg",        "$min",    "$max",       "$minN",
      "$maxN", "$stdDevPop", "$stdDevSamp", "$median", "$percentile"};
  return std::ranges::count(kCommuting, name) != 0;
}

Accumulation ParseAccumulation(const bson::Element& call, const expr::Variables& variables,
                               Use use) {
  static constexpr std::pair<std::string_view, decltype(&Make<Push>)> kPlain[] = {
      {"$sum", Make<Total<false>>},
      {"$avg", Make<Total<true>>},
      {"$min", Make<Pick<IsBeyond<-1>>>},
      {"$max", Make<Pick<IsBeyond<1>>>},
      {"$first", Make<Pick<IsFirst>>},
      {"$last", Make<Pick<IsLater>>},
      {"$push", Make<Push>},
      {"$addToSet", Make<AddToSet>},
      {"$mergeObjects", Make<MergeObjects>},
  };
  if (call.name == "$count") {
    if (!call.value.Identical(bson::View().AsDocument()))
      Fail(Code::kTypeMismatch, "$count takes {{}}");
    return {expr::Expression::Parse(expr::Number(1).value()), Make<Total<false>>(nullptr)};
  }
  for (const auto parse : {ParseSelection, ParseStatistic}) {
    if (std::optional<Accumulation> parsed = parse(call, variables, use)) return std::move(*parsed);
  }
  for (const auto& [name, make] : kPlain) {
    if (call.name == name)
      return {expr::Expression::Parse(call.value, variables), make(variables.collator())};
  }
  Fail(Code{15952}, "the accumulator '{}' is unknown or not supported", call.name);
}

Output ParseOutput(const bson::Element& field, const expr::Variables& variables) {
  const auto& [name, spec] = field;
  if (!spec.is(bson::Type::kDocument) || !spec.AsView().front().name.starts_with('$')) {
    Fail(Code{40234}, "the field '{}' of $group must be an accumulator", name);
  }
  if (name.find('.') != name.npos || name.starts_with('$')) {
    Fail(Code{name.starts_with('$') ? 40236 : 40235}, "$group cannot name a field '{}'", name);
  }
  if (spec.AsView().Count() != 1) Fail(Code{40238}, "the field '{}' must be one accumulator", name);
  const bson::Element call = spec.AsView().front();
  if (call.value.is(bson::Type::kArray))
    Fail(Code{40237}, "{} of $group takes one argument", call.name);
  return {ParseAccumulation(call, variables, Use::kGroup), name};
}

}  // namespace underway::aggregate
