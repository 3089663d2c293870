// Accumulators that keep several of their inputs: the first, the last, the least or the greatest.
#include <list>
#include <map>
#include <set>
#include <string>

#include "aggregate/accumulator.h"
#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "bson/representative.h"
#include "collation/collator.h"
#include "expr/how_many.h"
#include "filter/path.h"
#include "query/sort.h"

namespace underway::aggregate {
namespace {

using bson::OwnedValue;
using bson::Value;
using bson::View;

constexpr ptrdiff_t kNodeBytes = 64;

struct Wanted {
  size_t count = 1;
  bool from_end = false;
  bool as_array = true;  // or else one value
  bool slides = false;   // so it must keep every input
};

ptrdiff_t BytesOf(Value value) { return kNodeBytes + std::ssize(value.bytes()); }

// The wanted values at one end of `items`, in their order there.
template <class Items, class ValueOf>
Value Select(const Items& items, const Wanted& wanted, expr::Arena& arena, ValueOf value_of) {
  const auto count = static_cast<ptrdiff_t>(std::min(wanted.count, items.size()));
  auto item = wanted.from_end ? std::prev(items.end(), count) : items.begin();
  if (!wanted.as_array) return count == 0 ? Value::Null() : value_of(*item);
  expr::Writer array(arena);
  for (ptrdiff_t i = 0; i < count; ++i) array.Push(value_of(*item++));
  return array.FinishArray();
}

// By order of arrival.
class Sequence : public Accumulator {
 public:
  Sequence(const Wanted& wanted, bool skips_missing)
      : wanted_(wanted), skips_missing_(skips_missing) {}

  ptrdiff_t Add(Value value) override {
    const bool full = !wanted_.slides && values_.size() == wanted_.count;
    if ((full && !wanted_.from_end) || (skips_missing_ && value.missing())) return 0;
    values_.emplace_back(expr::OrNull(value));
    return BytesOf(value) + (full ? Remove(values_.front()) : 0);
  }
  ptrdiff_t Remove(Value value) override {
    if (skips_missing_ && value.missing()) return 0;
    const ptrdiff_t bytes = BytesOf(value);
    values_.pop_front();
    return -bytes;
  }
  Value Finish(expr::Arena& arena) override {
    return Select(values_, wanted_, arena, [](const OwnedValue& kept) { return kept.value(); });
  }

 private:
  const Wanted wanted_;
  const bool skips_missing_;
  std::list<OwnedValue> values_;
};

// By value, least or greatest first, without nulls. Their order of arrival does not matter.
class Extremes : public Accumulator {
 public:
  Extremes(const Wanted& wanted, int sign, const collation::Collator* collator)
      : wanted_(wanted), values_(Before{sign, collator}) {}

  ptrdiff_t Add(Value value) override {
    const bool full = !wanted_.slides && values_.size() == wanted_.count;
    if (value.IsNullish() || (full && !values_.key_comp()(value, *values_.rbegin()))) return 0;
    values_.emplace(value);
    return BytesOf(value) + (full ? Remove(*values_.rbegin()) : 0);
  }
  ptrdiff_t Remove(Value value) override {
    if (value.IsNullish()) return 0;
    const auto oldest = values_.lower_bound(value);
    const ptrdiff_t bytes = BytesOf(*oldest);
    values_.erase(oldest);
    return -bytes;
  }
  ptrdiff_t Merge(Accumulator& other) override {
    ptrdiff_t growth = 0;
    for (const OwnedValue& value : static_cast<Extremes&>(other).values_) growth += Add(value);
    return growth;
  }
  Value Finish(expr::Arena& arena) override {
    return Select(values_, wanted_, arena, [](const OwnedValue& kept) { return kept.value(); });
  }

 private:
  struct Before {
    using is_transparent = void;
    bool operator()(Value a, Value b) const {
      const int order = collation::Compare(a, b, collator);
      return order == sign || (order == 0 && bson::IsPreferred(a, b));
    }
    int sign;
    const collation::Collator* collator;
  };

  const Wanted wanted_;
  std::multiset<OwnedValue, Before> values_;
};

// By a sort order, and then by arrival. Each input is {by: the sorted fields, output}.
class Ranking : public Accumulator {
 public:
  Ranking(const Wanted& wanted, std::shared_ptr<query::SortKey> key)
      : wanted_(wanted), key_(std::move(key)) {}

  ptrdiff_t Add(Value input) override {
    const std::string_view key = KeyOf(input);
    const bool full = !wanted_.slides && outputs_.size() == wanted_.count;
    if (full && (key < Worst()->first) == wanted_.from_end) return 0;
    const ptrdiff_t bytes = SizeOf(*outputs_.emplace(key, expr::OrNull(input.AsView()["output"])));
    return bytes + (full ? Erase(Worst()) : 0);
  }
  ptrdiff_t Remove(Value input) override { return Erase(outputs_.lower_bound(KeyOf(input))); }
  Value Finish(expr::Arena& arena) override {
    return Select(outputs_, wanted_, arena, [](const auto& kept) { return kept.second.value(); });
  }

 private:
  using Outputs = std::multimap<std::string, OwnedValue, std::less<>>;

  static ptrdiff_t SizeOf(const Outputs::value_type& kept) {
    return kNodeBytes + std::ssize(kept.first) + BytesOf(kept.second);
  }
  std::string_view KeyOf(Value input) { return key_->Of(input.AsView().front().value.AsView()); }
  Outputs::iterator Worst() {
    return wanted_.from_end ? outputs_.begin() : std::prev(outputs_.end());
  }
  ptrdiff_t Erase(Outputs::iterator kept) {
    const ptrdiff_t bytes = SizeOf(*kept);
    outputs_.erase(kept);
    return -bytes;
  }

  const Wanted wanted_;
  const std::shared_ptr<query::SortKey> key_;  // of all groups, which one thread works on
  Outputs outputs_;
};

using Make = std::function<AccumulatorPtr(const Wanted&)>;

// The count, `n`, may depend on the fields of a group's _id.
Accumulation WithCount(expr::Expression input, Make make, Wanted wanted, Value n,
                       const expr::Variables& variables, Use use) {
  // While a $lookup checks its stages, its variables have no values.
  const auto has_value = [&] {
    return n.IsNullish() || !ConstantOf({"n", n}, variables).value().IsNullish();
  };
  if (n.missing() || n.IsNumber() || (use != Use::kGroup && has_value())) {
    if (!n.missing()) wanted.count = expr::ParseHowMany(ConstantOf({"n", n}, variables));
    return {std::move(input), [make = std::move(make), wanted](Value) { return make(wanted); }};
  }
  return {std::move(input), [make = std::move(make), wanted,
                             count = expr::Expression::Parse(n, variables)](Value id) {
            expr::Arena arena;
            Wanted own = wanted;
            const View fields = id.is(bson::Type::kDocument) ? id.AsView() : View();
            own.count = expr::ParseHowMany(count.Evaluate(fields, arena));
            return make(own);
          }};
}

}  // namespace

bson::Document SortedFields(View order) {
  std::set<std::string_view> heads;
  for (const bson::Element& field : order) heads.insert(filter::SplitPath(field.name).head);
  bson::Builder fields;
  for (const std::string_view head : heads) fields.Add(head, fmt::format("${}", head));
  return fields.Finish();
}

std::optional<Accumulation> ParseSelection(const bson::Element& call,
                                           const expr::Variables& variables, Use use) {
  const bool counted = call.name.ends_with('N');
  const std::string_view kind = call.name.substr(0, call.name.size() - (counted ? 1 : 0));
  Wanted wanted{.from_end = kind == "$last" || kind == "$bottom",
                .as_array = counted,
                .slides = use == Use::kSlidingWindow};
  if (kind == "$top" || kind == "$bottom") {
    const View options = counted ? OptionsOf(call, {"sortBy", "output", "n"})
                                 : OptionsOf(call, {"sortBy", "output"});
    const bson::Document order = ResolveSort(options["sortBy"], variables);
    const bson::Document input = bson::Builder()
                                     .Add("by", SortedFields(order).view())
                                     .Add("output", options["output"])
                                     .Finish();
    const auto make = [key = std::make_shared<query::SortKey>(order, variables.collator())](
                          const Wanted& own) { return std::make_unique<Ranking>(own, key); };
    return WithCount(expr::Expression::Parse(input.view().AsDocument(), variables), make, wanted,
                     options["n"], variables, use);
  }
  // A group has leaner accumulators for the others.
  if (!counted && use == Use::kGroup) return std::nullopt;
  Make make;
  if (kind == "$min" || kind == "$max") {
    make = [sign = kind == "$min" ? -1 : 1, collator = variables.collator()](const Wanted& own) {
      return std::make_unique<Extremes>(own, sign, collator);
    };
  } else if (const bool all = call.name == "$push"; all || kind == "$first" || kind == "$last") {
    if (all) wanted = {.count = SIZE_MAX};
    make = [all](const Wanted& own) { return std::make_unique<Sequence>(own, all); };
  } else {
    return std::nullopt;
  }
  const View options = counted ? OptionsOf(call, {"input", "n"}) : View();
  return WithCount(expr::Expression::Parse(counted ? options["input"] : call.value, variables),
                   make, wanted, options["n"], variables, use);
}

}  // namespace underway::aggregate
