// Array expressions.
#include <algorithm>
#include <ranges>

#include "bson/compare.h"
#include "bson/fields.h"
#include "expr/array_order.h"
#include "expr/function.h"
#include "expr/path.h"

namespace underway::expr {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

Value MakeArray(const Call& call, std::span<const Value> elements) {
  Writer result(call.arena());
  for (const Value element : elements) result.Push(element);
  return result.FinishArray();
}

Value ArrayElemAt(const Call& call) {
  const Value array = call.Uncharged(0);
  const Value index = call[1];
  if (array.IsNullish() || index.IsNullish()) return Value::Null();
  const View elements = call.ToArray(array, 28689);
  return call.ElementOf(elements, call.ToInt32(index, index.IsNumber() ? 28691 : 28690));
}

template <int kIndex>
Value End(const Call& call) {
  const Value array = call[0];
  return array.IsNullish() ? Value::Null() : call.ElementOf(call.ToArray(array, 28689), kIndex);
}

Value ConcatArrays(const Call& call) {
  Writer result(call.arena());
  for (size_t i = 0; i < call.size(); ++i) {
    const Value array = call[i];
    if (array.IsNullish()) return Value::Null();
    for (const Element& element : call.ToArray(array, 28664)) result.Push(element.value);
  }
  return result.FinishArray();
}

std::optional<size_t> Search(const Call& call, View array, Value wanted, size_t begin, size_t end) {
  size_t index = 0;
  for (const Element& element : array) {
    if (index >= end) break;
    if (index >= begin && call.Compare(element.value, wanted) == 0) return index;
    ++index;
  }
  return std::nullopt;
}

Value In(const Call& call) {
  const Value wanted = call[0];
  return Bool(Search(call, call.ToArray(call[1], 40081), wanted, 0, kAnyNumber).has_value());
}

Value IndexOfArray(const Call& call) {
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  const View elements = call.ToArray(array, 40090);
  const size_t begin = call.has(2) ? call.ToIndex(call[2], 40096, 40097) : 0;
  const size_t end = call.has(3) ? call.ToIndex(call[3], 40096, 40097) : kAnyNumber;
  const std::optional<size_t> index = Search(call, elements, call[1], begin, end);
  return index ? call.MakeCount(*index) : call.Make(-1);
}

Value Range(const Call& call) {
  const auto operand = [&](size_t index, int code) {
    const Value value = call[index];
    return call.ToInt32(value, value.IsNumber() ? code + 1 : code);
  };
  const int64_t begin = operand(0, 34443);
  const int64_t end = operand(1, 34445);
  const int64_t step = call.has(2) ? operand(2, 34447) : 1;
  if (step == 0) Fail(Code{34449}, "$range needs a step other than zero");
  constexpr size_t kLeastElementBytes = 7;
  call.arena().CheckRoom(std::max<int64_t>((end - begin) / step, 0) * kLeastElementBytes);
  Writer result(call.arena());
  for (int64_t i = begin; step > 0 ? i < end : i > end; i += step) {
    result.Push(Number(static_cast<int32_t>(i)).value());
  }
  return result.FinishArray();
}

Value ReverseArray(const Call& call) {
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  std::vector<Value> elements = ElementsOf(call.ToArray(array, 34435));
  std::ranges::reverse(elements);
  return MakeArray(call, elements);
}

Value Slice(const Call& call) {
  const Value array = call[0];
  const Value second = call[1];
  if (array.IsNullish() || second.IsNullish()) return Value::Null();
  const View elements = call.ToArray(array, 28724);
  const auto size = static_cast<int64_t>(elements.Count());
  const int64_t number = call.ToInt32(second, second.IsNumber() ? 28726 : 28725);
  int64_t begin = number < 0 ? std::max<int64_t>(size + number, 0) : 0;
  int64_t count = std::abs(number);
  if (call.has(2)) {
    const Value third = call[2];
    if (third.IsNullish()) return Value::Null();
    count = call.ToInt32(third, third.IsNumber() ? 28728 : 28727);
    if (count <= 0) call.Reject(28729, "a positive count", third);
    if (number >= 0) begin = std::min(number, size);
  }
  Writer result(call.arena());
  for (const Element& element : elements) {
    if (begin-- > 0) continue;
    if (count-- == 0) break;
    result.Push(element.value);
  }
  return result.FinishArray();
}

Value SortArray(const Call& call) {
  const std::optional<ArrayOrder> order = ArrayOrder::Parse(call[1]);
  if (!order) Fail(Code::kBadValue, "'sortBy' of $sortArray must be 1, -1 or a sort order");
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  std::vector<Value> elements = ElementsOf(call.ToArray(array, 2942504));
  order->Sort(elements, call.collator());
  return MakeArray(call, elements);
}

Value Zip(const Call& call) {
  std::vector<View::Iterator> inputs;
  for (const Element& input : call.ToArray(call[0], 34461)) {
    if (input.value.IsNullish()) return Value::Null();
    inputs.push_back(call.ToArray(input.value, 34468).begin());
  }
  if (inputs.empty()) Fail(Code{34465}, "$zip needs at least one input");
  Arena::Reservation reservation(call.arena());
  reservation.Set(inputs.size() * sizeof(View::Iterator));
  const Value longest = call.has(1) ? call[1] : Bool(false);
  if (!longest.is(Type::kBool)) call.Reject(34463, "a boolean for useLongestLength", longest);
  std::vector<Value> defaults;
  if (call.has(2)) defaults = ElementsOf(call.ToArray(call[2], 34462));
  if (!defaults.empty() && (!longest.AsBool() || defaults.size() != inputs.size())) {
    Fail(Code{34467}, "'defaults' of $zip needs useLongestLength, and one value for each input");
  }
  defaults.resize(inputs.size());
  const auto ended = [](const View::Iterator& input) { return input == std::default_sentinel; };
  Writer result(call.arena());
  while (longest.AsBool() ? !std::ranges::all_of(inputs, ended)
                          : std::ranges::none_of(inputs, ended)) {
    Writer row(call.arena());
    for (size_t i = 0; i < inputs.size(); ++i) {
      row.Push(ended(inputs[i]) ? defaults[i] : inputs[i]->value);
      if (!ended(inputs[i])) ++inputs[i];
    }
    result.Push(row.FinishArray());
  }
  return result.FinishArray();
}

// Loops free what each round made, so that their memory does not grow with their length.

Value Map(const Call& call) {
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  Writer result(call.arena());
  const Arena::Mark mark = call.arena().mark();
  for (const Element& element : call.ToArray(array, 16883)) {
    call.Bind(0, element.value);
    result.Push(call[1]);
    call.arena().Rewind(mark);
  }
  return result.FinishArray();
}

Value Filter(const Call& call) {
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  const View elements = call.ToArray(array, 28651);
  const Value limit = call[1];
  size_t room = limit.IsNullish() ? kAnyNumber : call.ToIndex(limit, 327391, 327392);
  if (room == 0) call.Reject(327392, "a positive limit", limit);
  Writer result(call.arena());
  const Arena::Mark mark = call.arena().mark();
  for (const Element& element : elements) {
    call.Bind(0, element.value);
    const bool keep = bson::IsTruthy(call[2]);
    call.arena().Rewind(mark);
    if (!keep) continue;
    result.Push(element.value);
    if (--room == 0) break;
  }
  return result.FinishArray();
}

Value Reduce(const Call& call) {
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  const View elements = call.ToArray(array, 40080);
  Value total = call[1];
  const Arena::Mark mark = call.arena().mark();
  for (const Element& element : elements) {
    call.Bind(0, element.value);
    call.Bind(1, total);
    const bson::OwnedValue next(call[2]);
    call.arena().Rewind(mark);
    total = call.arena().Copy(next);
  }
  return total;
}

// Writes each element once, where Reduce would write the whole array in each round.
Value Append(const Call& call) {
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  const View elements = call.ToArray(array, 40080);
  const Value initial = call[1];
  if (elements.empty()) return initial;
  Writer result(call.arena());
  const auto append = [&](Value more) {
    if (more.IsNullish()) return false;
    for (const Element& element : call.ToArray(more, 28664)) result.Push(element.value);
    return true;
  };
  if (!append(initial)) return Value::Null();
  const Arena::Mark mark = call.arena().mark();
  for (const Element& element : elements) {
    call.Bind(0, element.value);
    if (!append(call[2])) return Value::Null();
    call.arena().Rewind(mark);
  }
  return result.FinishArray();
}

constexpr Function kAppend{"$reduce", Append};

constexpr Function kFunctions[] = {
    {"$arrayElemAt", ArrayElemAt, 2, 2},
    {"$first", End<0>},
    {"$last", End<-1>},
    {"$concatArrays", ConcatArrays, 0, kAnyNumber},
    {"$in", In, 2, 2},
    {"$indexOfArray", IndexOfArray, 2, 4},
    {"$isArray", [](const Call& call) { return Bool(call[0].is(Type::kArray)); }},
    {"$size",
     [](const Call& call) { return call.MakeCount(call.ToArray(call[0], 17124).Count()); }},
    {"$range", Range, 2, 3},
    {"$reverseArray", ReverseArray},
    {"$slice", Slice, 2, 3},
    Named("$sortArray", SortArray, 2, "input sortBy"),
    Named("$zip", Zip, 1, "inputs useLongestLength defaults"),
    Named("$map", Map, 2, "input in as"),
    Named("$filter", Filter, 2, "input cond as limit"),
    Named("$reduce", Reduce, 3, "input initialValue in"),
};

}  // namespace

const Function& AppendingReduce() { return kAppend; }

std::span<const Function> ArrayFunctions() { return kFunctions; }

}  // namespace underway::expr
