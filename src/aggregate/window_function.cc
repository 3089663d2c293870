#include "aggregate/window_function.h"

#include <deque>
#include <string>

#include "aggregate/options.h"
#include "base/error.h"
#include "bson/compare.h"
#include "bson/fields.h"
#include "expr/sum.h"
#include "query/sort.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;
using expr::Expression;
using expr::Number;
using expr::Variables;

// Each input has the sorted fields of a document.
class Rank : public Accumulator {
 public:
  Rank(std::shared_ptr<query::SortKey> key, bool dense) : key_(std::move(key)), dense_(dense) {}

  ptrdiff_t Add(Value fields) override {
    ++count_;
    const size_t before = last_key_.capacity();
    if (const std::string_view key = key_->Of(fields.AsView()); key != last_key_) {
      last_key_ = key;
      rank_ = dense_ ? rank_ + 1 : count_;
    }
    return static_cast<ptrdiff_t>(kKeyCopies * (last_key_.capacity() - before));
  }
  Value Finish(expr::Arena& arena) override { return arena.Make(Number::Integer(rank_)); }

 private:
  static constexpr size_t kKeyCopies = 3;  // `key_` has one too, with room to grow.

  const std::shared_ptr<query::SortKey> key_;
  const bool dense_;
  std::string last_key_;
  int64_t count_ = 0;
  int64_t rank_ = 0;
};

class LastObserved : public Accumulator {
 public:
  ptrdiff_t Add(Value value) override {
    if (value.IsNullish()) return 0;
    return std::ssize(value.bytes()) -
           std::ssize(std::exchange(last_, bson::OwnedValue(value)).value().bytes());
  }
  Value Finish(expr::Arena&) override { return expr::OrNull(last_); }

 private:
  bson::OwnedValue last_;
};

class MovingAverage : public Accumulator {
 public:
  // The newest value has the weight `share` / `whole`.
  MovingAverage(const Number& share, const Number& whole) : share_(share), whole_(whole) {}

  ptrdiff_t Add(Value value) override {
    if (!value.IsNumber()) return 0;
    const Number number = value.is(Type::kDecimal) ? Number(value) : Number(value).ToDouble();
    average_ = average_ ? (number * share_ + *average_ * (whole_ - share_)) / whole_ : number;
    return 0;
  }
  Value Finish(expr::Arena& arena) override {
    return average_ ? arena.Make(*average_) : Value::Null();
  }

 private:
  const Number share_;
  const Number whole_;
  std::optional<Number> average_;
};

// The slope of the line from the first point to the last, or the area under all. Each input is
// {x, y}. With a unit, of so many milliseconds, x is a date.
class Curve : public Accumulator {
 public:
  Curve(bool area, std::optional<int64_t> unit, bool slides)
      : is_area_(area), unit_(unit), slides_(slides) {}

  ptrdiff_t Add(Value input) override {
    const Value x = input.AsView()["x"], y = input.AsView()["y"];
    if (unit_ ? !x.is(Type::kDate) : !x.IsNumber()) {
      Fail(Code::kTypeMismatch,
           "$derivative and $integral need a sortBy of numbers, or of dates with a 'unit'");
    }
    const bool has_y = y.IsNumber() || (!is_area_ && y.is(Type::kDate));
    const Point point{AsCoordinate(x), has_y ? AsCoordinate(y) : Number(0),
                      has_y ? std::nullopt : std::optional(y.type())};
    if (is_area_) point.Check();  // A slope reads only the ends of its window.
    if (is_area_ && !points_.empty()) area_.Add(Trapezoid(points_.back(), point).value());
    const bool replaces = !slides_ && points_.size() == 2;
    if (replaces) points_.pop_back();
    points_.push_back(point);
    return replaces ? 0 : kPointBytes;
  }
  ptrdiff_t Remove(Value /*input*/) override {
    if (is_area_ && points_.size() > 1) area_.Remove(Trapezoid(points_[0], points_[1]).value());
    points_.pop_front();
    return -kPointBytes;
  }
  Value Finish(expr::Arena& arena) override {
    if (points_.empty()) return Value::Null();
    if (is_area_) return arena.Make(unit_ ? area_.Total() / *unit_ : area_.Total());
    points_.front().Check();
    points_.back().Check();
    const Number run = points_.back().x - points_.front().x;
    if (run.IsZero()) return Value::Null();
    const Number slope = (points_.back().y - points_.front().y) / run;
    return arena.Make(unit_ ? slope * *unit_ : slope);
  }

 private:
  struct Point {
    void Check() const {
      if (!bad_type) return;
      Fail(Code::kTypeMismatch, "$derivative and $integral need numbers, not {}",
           bson::TypeName(*bad_type));
    }

    Number x, y;
    std::optional<Type> bad_type;  // Of the value in place of `y`.
  };
  static constexpr ptrdiff_t kPointBytes = sizeof(Point);

  static Number Trapezoid(const Point& a, const Point& b) { return (a.y + b.y) * (b.x - a.x) / 2; }

  const bool is_area_;
  const std::optional<int64_t> unit_;
  const bool slides_;
  std::deque<Point> points_;  // Unless it slides, only the first and the last.
  expr::Sum area_;
};

std::optional<Number> ParseBound(Value bound, bool whole, const Variables& variables) {
  if (bound.is(Type::kString) && bound.AsString() == "unbounded") return std::nullopt;
  if (bound.is(Type::kString) && bound.AsString() == "current") return 0;
  const bson::OwnedValue offset = ConstantOf({"window", bound}, variables);
  if (const std::optional<int64_t> integer = bson::ExactInteger(offset))
    return Number::Integer(*integer);
  if (whole || !offset.value().IsNumber() || IsNaN(offset.value())) {
    Fail(Code::kFailedToParse, "a window's bound must be 'unbounded', 'current' or a {}number",
         whole ? "whole " : "");
  }
  return Number(offset.value());
}

WindowBounds ParseBounds(Value window, View sort, const Variables& variables) {
  if (window.missing()) return {};
  const View options = OptionsOf({"window", window}, {}, {"documents", "range", "unit"});
  if (options.empty()) return {};
  WindowBounds bounds{.by_value = options["documents"].missing(), .unit = UnitOf(options)};
  const Value pair = options[bounds.by_value ? "range" : "documents"];
  if (!pair.is(Type::kArray) || pair.AsView().Count() != 2 ||
      (!bounds.by_value && options.Count() != 1)) {
    Fail(Code::kFailedToParse, "a window has two bounds, in either 'documents' or 'range'");
  }
  const bool whole = !bounds.by_value || bounds.unit;
  bounds.lower = ParseBound(expr::ElementAt(pair.AsView(), 0), whole, variables);
  bounds.upper = ParseBound(expr::ElementAt(pair.AsView(), 1), whole, variables);
  if (bounds.lower && bounds.upper &&
      bson::Compare(bounds.lower->value(), bounds.upper->value()) > 0) {
    Fail(Code{5339900}, "a window's lower bound must not exceed its upper bound");
  }
  if (bounds.by_value && (sort.Count() != 1 || bson::ExactInteger(sort.front().value) != 1)) {
    Fail(Code{5339902}, "a window with a 'range' needs a sortBy of one ascending field");
  }
  if ((bounds.lower || bounds.upper) && sort.empty())
    Fail(Code{5339901}, "a bounded window needs a sortBy");
  return bounds;
}

Accumulation ParseCurve(const Element& call, View sort, const Variables& variables, bool slides) {
  const View options = OptionsOf(call, {"input"}, {"unit"});
  std::optional<int64_t> millis;
  if (const std::optional<expr::TimeUnit> unit = UnitOf(options)) {
    if (*unit > expr::TimeUnit::kWeek)
      Fail(Code{5490710}, "the unit of {} must be 'week' or smaller", call.name);
    millis = expr::Zone().Add(0, *unit, 1);
  }
  bson::Builder point;
  point.Add("x", fmt::format("${}", sort.front().name)).Add("y", options["input"]);
  return {Expression::Parse(point.Finish().view().AsDocument(), variables),
          [area = call.name == "$integral", millis, slides](Value) {
            return std::make_unique<Curve>(area, millis, slides);
          }};
}

Accumulation ParseMovingAverage(const Element& call, const Variables& variables) {
  const View options = OptionsOf(call, {"input"}, {"N", "alpha"});
  const Value alpha = options["alpha"];
  const int64_t count = bson::ExactInteger(options["N"]).value_or(0);
  const double share = alpha.IsNumber() ? Number(alpha).ToDouble() : 0;
  const bool weighted = count > 0 || (share > 0 && share < 1);
  if (options.Count() != 2 || !weighted) {
    Fail(Code::kFailedToParse,
         "$expMovingAvg needs either a whole N above 0, or an alpha between 0 and 1");
  }
  const auto weight =
      count > 0 ? std::pair(Number(2), Number(count) + 1) : std::pair(Number(alpha), Number(1));
  return {Expression::Parse(options["input"], variables),
          [weight](Value) { return std::make_unique<MovingAverage>(weight.first, weight.second); }};
}

// The functions that set their own window. Nothing for another.
std::optional<WindowFunction> ParseUnwindowed(const Element& call, View sort,
                                              const Variables& variables) {
  const std::string_view name = call.name;
  const auto so_far = [](Accumulation accumulation) {
    return WindowFunction{.bounds = {.upper = 0}, .accumulation = std::move(accumulation)};
  };
  if (name == "$documentNumber") {
    return so_far(ParseAccumulation({"$count", OptionsOf(call, {}).AsDocument()}, variables,
                                    Use::kGrowingWindow));
  }
  if (name == "$rank" || name == "$denseRank") {
    OptionsOf(call, {});
    WindowFunction rank = so_far(
        {Expression::Parse(SortedFields(sort).view().AsDocument()),
         [key = std::make_shared<query::SortKey>(sort, variables.collator()),
          dense = name == "$denseRank"](Value) { return std::make_unique<Rank>(key, dense); }});
    rank.ranks = true;
    return rank;
  }
  if (name == "$locf") {
    return so_far({Expression::Parse(call.value, variables),
                   [](Value) { return std::make_unique<LastObserved>(); }});
  }
  if (name == "$expMovingAvg") return so_far(ParseMovingAverage(call, variables));
  if (name == "$linearFill") {
    return WindowFunction{.accumulation = {Expression::Parse(call.value, variables)},
                          .interpolates = true};
  }
  if (name != "$shift") return std::nullopt;
  const View options = OptionsOf(call, {"output", "by"}, {"default"});
  const Number by = ToInteger(bson::Field(options, "by"));
  const bson::OwnedValue fallback =
      ConstantOf({"default", expr::OrNull(options["default"])}, variables);
  return WindowFunction{.bounds = {.lower = by, .upper = by},
                        .accumulation = ParseAccumulation({"$first", options["output"]}, variables,
                                                          Use::kSlidingWindow),
                        .fallback = bson::OwnedValue(expr::OrNull(fallback))};
}

WindowFunction ParseCall(const Element& call, Value window, View sort, const Variables& variables) {
  const bool curve = call.name == "$derivative" || call.name == "$integral";
  if ((curve || call.name == "$linearFill") && sort.Count() != 1) {
    Fail(Code::kFailedToParse, "{} needs a sortBy of one field", call.name);
  }
  if (std::optional<WindowFunction> function = ParseUnwindowed(call, sort, variables)) {
    if (!window.missing()) Fail(Code::kFailedToParse, "{} takes no window", call.name);
    if (sort.empty() && call.name != "$locf")
      Fail(Code::kFailedToParse, "{} needs a sortBy", call.name);
    return std::move(*function);
  }
  if (call.name == "$mergeObjects")
    Fail(Code::kFailedToParse, "$mergeObjects is not a window function");
  if (call.name == "$derivative" && window.missing())
    Fail(Code::kFailedToParse, "$derivative needs a window");
  const WindowBounds bounds = ParseBounds(window, sort, variables);
  const Use use = bounds.lower ? Use::kSlidingWindow : Use::kGrowingWindow;
  return {.bounds = bounds,
          .accumulation = curve ? ParseCurve(call, sort, variables, bounds.lower.has_value())
                                : ParseAccumulation(call, variables, use)};
}

}  // namespace

WindowFunction ParseWindowFunction(const Element& field, View sort, const Variables& variables) {
  const View spec = field.value.is(Type::kDocument) ? field.value.AsView() : View();
  const Value window = spec["window"];
  if (spec.Count() != (window.missing() ? 1U : 2U)) {
    Fail(Code::kFailedToParse,
         "the output '{}' must be one window function, and perhaps its window", field.name);
  }
  const Element call =
      spec.front().name != "window" || window.missing() ? spec.front() : *++spec.begin();
  WindowFunction function = ParseCall(call, window, sort, variables);
  function.path = expr::ParseFieldPath(field.name);
  return function;
}

}  // namespace underway::aggregate
