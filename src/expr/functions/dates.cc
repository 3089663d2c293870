// Date expressions. Each gives null if a date, a zone or another operand that it was given is null.
#include <algorithm>

#include "bson/fields.h"
#include "expr/calendar.h"
#include "expr/date_text.h"
#include "expr/function.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;

// The operands of a call, each evaluated once.
class Operands {
 public:
  Operands(const Call& call, size_t count) : call_(call) {
    for (size_t i = 0; i < count; ++i) {
      values_.push_back(call[i]);
      any_null_ |= call.has(i) && values_[i].IsNullish();
    }
  }

  bool any_null() const { return any_null_; }
  Value operator[](size_t index) const { return values_[index]; }

  int64_t Date(size_t index, int code = 16006) const {
    const std::optional<int64_t> date = DateOf(values_[index]);
    if (!date) call_.Reject(code, "a date", values_[index]);
    return *date;
  }

  Zone TimeZone(size_t index) const {
    if (!call_.has(index)) return {};
    const std::string_view name = call_.ToString(values_[index], 40517);
    const std::optional<Zone> zone = Zone::Find(name);
    if (!zone) Fail(Code{40485}, "the time zone '{}' is unknown", name);
    return *zone;
  }

  TimeUnit Unit(size_t index) const {
    const std::string_view name = call_.ToString(values_[index], 5439013);
    const std::optional<TimeUnit> unit = ParseTimeUnit(name);
    if (!unit) Fail(Code::kFailedToParse, "'{}' is not a unit of time", name);
    return *unit;
  }

  absl::Weekday WeekStart(size_t index, TimeUnit unit) const {
    if (unit != TimeUnit::kWeek || !call_.has(index)) return absl::Weekday::sunday;
    const std::string_view name = call_.ToString(values_[index], 5439015);
    const std::optional<absl::Weekday> day = ParseWeekday(name);
    if (!day) Fail(Code{5439016}, "'{}' is not a day of the week", name);
    return *day;
  }

  int64_t Integer(size_t index, int64_t fallback, int code) const {
    if (!call_.has(index)) return fallback;
    const std::optional<int64_t> number = bson::ExactInteger(values_[index]);
    if (!number) call_.Reject(code, "an integer", values_[index]);
    return *number;
  }

 private:
  const Call& call_;
  absl::InlinedVector<Value, 11> values_;
  bool any_null_ = false;
};

int64_t Checked(const Call& call, std::optional<int64_t> result, int code) {
  if (!result) Fail(Code{code}, "the result of {} overflows", call.name());
  return *result;
}

int Year(const LocalTime& time) { return static_cast<int>(time.civil.year()); }
int Month(const LocalTime& time) { return time.civil.month(); }
int Day(const LocalTime& time) { return time.civil.day(); }
int Hour(const LocalTime& time) { return time.civil.hour(); }
int Minute(const LocalTime& time) { return time.civil.minute(); }
int Second(const LocalTime& time) { return time.civil.second(); }

template <auto kPart>
constexpr Function Part(std::string_view name) {
  const auto evaluate = [](const Call& call) {
    const Operands operands(call, 2);
    if (operands.any_null()) return Value::Null();
    return call.Make(std::invoke(kPart, operands.TimeZone(1).ToLocal(operands.Date(0))));
  };
  return {name, evaluate, 1, 1, Syntax::kEither, "date timezone"};
}

Value DateToParts(const Call& call) {
  const Operands operands(call, 3);
  if (operands.any_null()) return Value::Null();
  if (call.has(2) && !operands[2].is(Type::kBool)) call.Reject(40521, "a boolean", operands[2]);
  const LocalTime time = operands.TimeZone(1).ToLocal(operands.Date(0));
  bson::Builder parts;
  if (bson::IsTruthy(operands[2])) {
    parts.Add("isoWeekYear", static_cast<int>(time.IsoWeekYear()));
    parts.Add("isoWeek", time.IsoWeek()).Add("isoDayOfWeek", time.IsoDayOfWeek());
  } else {
    parts.Add("year", Year(time)).Add("month", Month(time)).Add("day", Day(time));
  }
  parts.Add("hour", Hour(time)).Add("minute", Minute(time)).Add("second", Second(time));
  return call.arena().Copy(parts.Add("millisecond", time.millisecond).Finish().view().AsDocument());
}

// A part beyond its range carries over: month 14 is February of the next year.
Value DateFromParts(const Call& call) {
  enum { kYear, kMonth, kDay, kIsoYear, kWeek, kWeekday, kHour, kMinute, kSecond, kMilli, kZone };
  const bool iso = call.has(kIsoYear);
  const size_t other = iso ? kYear : kIsoYear;
  if (!iso && !call.has(kYear)) Fail(Code{40516}, "$dateFromParts needs 'year' or 'isoWeekYear'");
  if (call.has(other) || call.has(other + 1) || call.has(other + 2)) {
    Fail(Code{40489}, "$dateFromParts cannot mix calendar parts with ISO week parts");
  }
  const Operands operands(call, kZone + 1);
  if (operands.any_null()) return Value::Null();
  const auto part = [&](size_t index, int64_t fallback, int64_t limit = 32767) {
    const int64_t number = operands.Integer(index, fallback, 40515);
    if (number > limit || number < -limit - 1)
      call.Reject(31034, "a smaller part", operands[index]);
    return number;
  };
  constexpr int64_t kLarge = int64_t{1} << 62;
  const int64_t year = part(iso ? kIsoYear : kYear, 0, kLarge);
  if (year < 1 || year > 9999) Fail(Code{iso ? 31095 : 40523}, "the year must be from 1 to 9999");
  const absl::CivilDay day = iso ? IsoYearStart(year) + (part(kWeek, 1) * 7 + part(kWeekday, 1) - 8)
                                 : absl::CivilDay(year, part(kMonth, 1), part(kDay, 1));
  const int64_t seconds = part(kHour, 0) * 3600 + part(kMinute, 0) * 60 + part(kSecond, 0, kLarge);
  const auto date =
      operands.TimeZone(kZone).ToDate(absl::CivilSecond(day) + seconds, part(kMilli, 0, kLarge));
  return call.arena().Date(Checked(call, date, 159));
}

Value DateToString(const Call& call) {
  enum { kDate, kFormat, kZone, kOnNull };
  const Operands operands(call, kOnNull);
  if (operands[kDate].IsNullish() && call.has(kOnNull)) return call[kOnNull];
  if (operands.any_null()) return Value::Null();
  const Zone zone = operands.TimeZone(kZone);
  std::string_view format = kIsoFormat;
  if (!zone.IsUtc()) format.remove_suffix(1);
  if (call.has(kFormat)) format = call.ToString(operands[kFormat], 18533);
  return call.arena().String(FormatDate(operands.Date(kDate), format, zone));
}

Value DateFromString(const Call& call) {
  enum { kText, kFormat, kZone, kOnNull, kOnError };
  const Operands operands(call, kOnNull);
  if (operands[kText].IsNullish()) return call.has(kOnNull) ? call[kOnNull] : Value::Null();
  std::optional<int64_t> date;
  if (operands[kText].is(Type::kString)) {
    if (operands.any_null()) return Value::Null();
    std::optional<std::string_view> format;
    if (call.has(kFormat)) format = call.ToString(operands[kFormat], 40684);
    date = ParseDate(operands[kText].AsString(), format,
                     call.has(kZone) ? std::optional(operands.TimeZone(kZone)) : std::nullopt);
  }
  if (date) return call.arena().Date(*date);
  if (call.has(kOnError)) return call[kOnError];
  call.Reject(static_cast<int>(Code::kConversionFailure), "a date in a form that it reads",
              operands[kText]);
}

template <int kSign>
Value DateAdd(const Call& call) {
  const Operands operands(call, 4);
  if (operands.any_null()) return Value::Null();
  const int64_t date = operands.Date(0, 5166403);
  const TimeUnit unit = operands.Unit(1);
  const Number amount = Number(operands.Integer(2, 0, 5166405)) * kSign;
  const auto result =
      operands.TimeZone(3).Add(date, unit, Checked(call, amount.Truncate(), 6045000));
  return call.arena().Date(Checked(call, result, 5166406));
}

// Both take startOfWeek last, and read it only for weeks.
bool LacksOperand(const Call& call, const Operands& operands, size_t unit) {
  constexpr size_t kStartOfWeek = 4;
  for (size_t i = 0; i < kStartOfWeek; ++i) {
    if (call.has(i) && operands[i].IsNullish()) return true;
  }
  return operands.any_null() && operands.Unit(unit) == TimeUnit::kWeek;
}

Value DateDiff(const Call& call) {
  const Operands operands(call, 5);
  if (LacksOperand(call, operands, 2)) return Value::Null();
  const TimeUnit unit = operands.Unit(2);
  const auto count = operands.TimeZone(3).Difference(
      operands.Date(0, 5166307), operands.Date(1, 5166307), unit, operands.WeekStart(4, unit));
  return call.Make(Checked(call, count, 5166308));
}

Value DateTrunc(const Call& call) {
  const Operands operands(call, 5);
  if (LacksOperand(call, operands, 1)) return Value::Null();
  const TimeUnit unit = operands.Unit(1);
  const int64_t size = operands.Integer(2, 1, 5439017);
  if (size <= 0) call.Reject(5439018, "a positive binSize", operands[2]);
  const auto start = operands.TimeZone(3).Truncate(operands.Date(0, 5439012), unit, size,
                                                   operands.WeekStart(4, unit));
  return call.arena().Date(Checked(call, start, 5439004));
}

constexpr Function kFunctions[] = {
    Part<Year>("$year"),
    Part<Month>("$month"),
    Part<Day>("$dayOfMonth"),
    Part<Hour>("$hour"),
    Part<Minute>("$minute"),
    Part<Second>("$second"),
    Part<&LocalTime::millisecond>("$millisecond"),
    Part<&LocalTime::DayOfYear>("$dayOfYear"),
    Part<&LocalTime::DayOfWeek>("$dayOfWeek"),
    Part<&LocalTime::Week>("$week"),
    Part<&LocalTime::IsoDayOfWeek>("$isoDayOfWeek"),
    Part<&LocalTime::IsoWeek>("$isoWeek"),
    Part<&LocalTime::IsoWeekYear>("$isoWeekYear"),
    Named("$dateToParts", DateToParts, 1, "date timezone iso8601"),
    Named(
        "$dateFromParts", DateFromParts, 0,
        "year month day isoWeekYear isoWeek isoDayOfWeek hour minute second millisecond timezone"),
    Named("$dateToString", DateToString, 1, "date format timezone onNull"),
    Named("$dateFromString", DateFromString, 1, "dateString format timezone onNull onError"),
    Named("$dateAdd", DateAdd<1>, 3, "startDate unit amount timezone"),
    Named("$dateSubtract", DateAdd<-1>, 3, "startDate unit amount timezone"),
    Named("$dateDiff", DateDiff, 3, "startDate endDate unit timezone startOfWeek"),
    Named("$dateTrunc", DateTrunc, 2, "date unit binSize timezone startOfWeek"),
};

}  // namespace

std::span<const Function> DateFunctions() { return kFunctions; }

}  // namespace underway::expr
