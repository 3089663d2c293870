// Accumulators of deviations, covariances and percentiles.
#include <algorithm>
#include <vector>

#include "aggregate/accumulator.h"
#include "aggregate/options.h"
#include "base/memory_account.h"
#include "bson/fields.h"
#include "expr/moments.h"
#include "expr/path.h"
#include "expr/percentiles.h"

namespace underway::aggregate {
namespace {

using bson::Value;
using Fractions = std::shared_ptr<const std::vector<double>>;  // null for the median

Value OrNull(std::optional<double> number, expr::Arena& arena) {
  return number ? arena.Make(*number) : Value::Null();
}

// With `pairs` a covariance, whose inputs are arrays of two numbers, and else a deviation.
class Spread : public Accumulator {
 public:
  Spread(bool pairs, bool sample) : pairs_(pairs), sample_(sample) {}

  ptrdiff_t Add(Value value) override { return Count(value, 1); }
  ptrdiff_t Remove(Value value) override { return Count(value, -1); }
  ptrdiff_t Merge(Accumulator& other) override {
    const size_t before = moments_.HeapBytes();
    moments_.Merge(static_cast<Spread&>(other).moments_);
    return static_cast<ptrdiff_t>(moments_.HeapBytes() - before);
  }
  Value Finish(expr::Arena& arena) override {
    return OrNull(pairs_ ? moments_.Covariance(sample_) : moments_.Deviation(sample_), arena);
  }

 private:
  ptrdiff_t Count(Value value, int times) {
    if (pairs_ && (!value.is(bson::Type::kArray) || value.AsView().Count() != 2)) return 0;
    const Value x = pairs_ ? expr::ElementAt(value.AsView(), 0) : value;
    const Value y = pairs_ ? expr::ElementAt(value.AsView(), 1) : value;
    if (!x.IsNumber() || !y.IsNumber()) return 0;
    const size_t before = moments_.HeapBytes();
    moments_.Add(expr::Number(x).ToDouble(), expr::Number(y).ToDouble(), times);
    return static_cast<ptrdiff_t>(moments_.HeapBytes() - before);
  }

  const bool pairs_;
  const bool sample_;
  expr::Moments moments_;
};

class Percentile : public Accumulator {
 public:
  explicit Percentile(Fractions fractions) : fractions_(std::move(fractions)) {}

  Value Finish(expr::Arena& arena) final {
    if (!fractions_) return OrNull(At(0.5), arena);
    expr::Writer array(arena);
    for (const double fraction : *fractions_) array.Push(OrNull(At(fraction), arena));
    return array.FinishArray();
  }

 private:
  virtual std::optional<double> At(double fraction) = 0;

  const Fractions fractions_;
};

class GroupPercentile : public Percentile {
 public:
  using Percentile::Percentile;

  ptrdiff_t Add(Value value) override {
    const size_t before = values_.HeapBytes();
    if (const std::optional<double> number = expr::PercentileInput(value)) values_.Add(*number);
    return static_cast<ptrdiff_t>(values_.HeapBytes() - before);
  }
  ptrdiff_t Merge(Accumulator& other) override {
    const size_t before = values_.HeapBytes();
    values_.Merge(static_cast<GroupPercentile&>(other).values_);
    return static_cast<ptrdiff_t>(values_.HeapBytes() - before);
  }

 private:
  std::optional<double> At(double fraction) override { return values_.At(fraction); }

  expr::Percentiles values_;
};

// Exact, since it must be able to take a value back.
class WindowPercentile : public Percentile {
 public:
  using Percentile::Percentile;

  ptrdiff_t Add(Value value) override {
    const std::optional<double> number = expr::PercentileInput(value);
    if (number) values_.push_back(*number);
    return number ? kValueBytes : 0;
  }
  ptrdiff_t Remove(Value value) override {
    const std::optional<double> number = expr::PercentileInput(value);
    if (!number) return 0;
    Sort();
    values_.erase(std::ranges::lower_bound(values_, *number));
    --sorted_;
    return -kValueBytes;
  }

 private:
  static constexpr ptrdiff_t kValueBytes = 2 * sizeof(double);

  void Sort() {
    const auto added = values_.begin() + std::exchange(sorted_, std::ssize(values_));
    if (values_.end() - added == 1) {
      std::rotate(std::upper_bound(values_.begin(), added, *added), added, values_.end());
    } else {
      std::stable_sort(added, values_.end());
      std::inplace_merge(values_.begin(), added, values_.end());
    }
  }
  std::optional<double> At(double fraction) override {
    if (values_.empty()) return std::nullopt;
    Sort();
    return values_[expr::PercentileIndex(fraction, sorted_)];
  }

  std::vector<double> values_;
  ptrdiff_t sorted_ = 0;  // how many of the first are in order
};

}  // namespace

std::optional<Accumulation> ParseStatistic(const bson::Element& call,
                                           const expr::Variables& variables, Use use) {
  const std::string_view name = call.name;
  const bool pairs = use != Use::kGroup && (name == "$covariancePop" || name == "$covarianceSamp");
  if (pairs || name == "$stdDevPop" || name == "$stdDevSamp") {
    return Accumulation{expr::Expression::Parse(call.value, variables),
                        [pairs, sample = name.ends_with("Samp")](Value) {
                          return std::make_unique<Spread>(pairs, sample);
                        }};
  }
  if (name != "$median" && name != "$percentile") return std::nullopt;
  const bson::View options = name == "$median" ? OptionsOf(call, {"input", "method"})
                                               : OptionsOf(call, {"input", "method", "p"});
  expr::CheckPercentileMethod(options["method"]);
  Fractions fractions;
  if (name == "$percentile") {
    // A variable can give every output the same long list.
    const auto charged = std::make_shared<std::pair<MemoryCharge, std::vector<double>>>();
    charged->second = expr::ParseFractions(ConstantOf(bson::Field(options, "p"), variables));
    charged->first.Set(charged->second.capacity() * sizeof(double));
    fractions = Fractions(charged, &charged->second);
  }
  return Accumulation{expr::Expression::Parse(options["input"], variables),
                      [fractions, use](Value) -> AccumulatorPtr {
                        if (use == Use::kGroup) return std::make_unique<GroupPercentile>(fractions);
                        return std::make_unique<WindowPercentile>(fractions);
                      }};
}

}  // namespace underway::aggregate
