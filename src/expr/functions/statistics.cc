// Operators that summarize an array, as the accumulators of the same names do a group.
#include <algorithm>

#include "bson/compare.h"
#include "expr/function.h"
#include "expr/how_many.h"
#include "expr/moments.h"
#include "expr/percentiles.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;

// An array stands for its elements.
template <class Visit>
void ForEachOf(Value value, const Visit& visit) {
  if (!value.is(Type::kArray)) return visit(value);
  for (const bson::Element& element : value.AsView()) visit(element.value);
}

Value OrNull(const Call& call, std::optional<double> number) {
  return number ? call.Make(*number) : Value::Null();
}

template <bool kSample>
Value Deviation(const Call& call) {
  Moments moments;
  const auto add = [&](Value value) {
    if (value.IsNumber()) moments.Add(Number(value).ToDouble(), Number(value).ToDouble());
  };
  for (size_t i = 0; i < call.size(); ++i)
    call.size() == 1 ? ForEachOf(call[i], add) : add(call[i]);
  return OrNull(call, moments.Deviation(kSample));
}

std::vector<double> SortedInput(const Call& call) {
  CheckPercentileMethod(call[1]);
  std::vector<double> sorted;
  ForEachOf(call[0], [&](Value value) {
    if (const std::optional<double> number = PercentileInput(value)) sorted.push_back(*number);
  });
  call.arena().Work(sorted.size());
  std::ranges::sort(sorted);
  return sorted;
}

Value PercentileOf(const Call& call, const std::vector<double>& sorted, double fraction) {
  if (sorted.empty()) return Value::Null();
  return call.Make(sorted[PercentileIndex(fraction, std::ssize(sorted))]);
}

Value Median(const Call& call) { return PercentileOf(call, SortedInput(call), 0.5); }

Value Percentile(const Call& call) {
  const std::vector<double> fractions = ParseFractions(call[2]);
  const std::vector<double> sorted = SortedInput(call);
  Writer out(call.arena());
  for (const double fraction : fractions) out.Push(PercentileOf(call, sorted, fraction));
  return out.FinishArray();
}

template <bool kLast>
Value EndOfArray(const Call& call) {
  const size_t wanted = ParseHowMany(call[1]);
  const bson::View array = call.ToArray(call[0], 5788200);
  const size_t first = kLast ? array.Count() - std::min(wanted, array.Count()) : 0;
  Writer out(call.arena());
  size_t index = 0;
  for (const bson::Element& element : array) {
    if (index >= first && index - first < wanted) out.Push(element.value);
    ++index;
  }
  return out.FinishArray();
}

template <int kSign>
Value Extremes(const Call& call) {
  const size_t wanted = ParseHowMany(call[1]);
  const bson::View array = call.ToArray(call[0], 5788200);
  Arena::Reservation reservation(call.arena());
  reservation.Set(2 * array.Count() * sizeof(Value));
  std::vector<Value> values = ElementsOf(array);
  std::erase_if(values, [](Value value) { return value.IsNullish(); });
  std::ranges::stable_sort(values, [&](Value a, Value b) {
    call.arena().Work(1);
    return call.Compare(a, b) == kSign;
  });
  Writer out(call.arena());
  for (size_t i = 0; i < std::min(wanted, values.size()); ++i) out.Push(values[i]);
  return out.FinishArray();
}

constexpr Function kFunctions[] = {
    {"$stdDevPop", Deviation<false>, 0, kAnyNumber},
    {"$stdDevSamp", Deviation<true>, 0, kAnyNumber},
    Named("$median", Median, 2, "input method"),
    Named("$percentile", Percentile, 3, "input method p"),
    Named("$firstN", EndOfArray<false>, 2, "input n"),
    Named("$lastN", EndOfArray<true>, 2, "input n"),
    Named("$minN", Extremes<-1>, 2, "input n"),
    Named("$maxN", Extremes<1>, 2, "input n"),
};

}  // namespace

std::span<const Function> StatisticsFunctions() { return kFunctions; }

}  // namespace underway::expr
