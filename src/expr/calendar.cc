#include "expr/calendar.h"

#include <strings.h>

#include <algorithm>
#include <array>
#include <filesystem>

namespace underway::expr {
namespace {

// No count of days or months beyond this fits in a date, and arithmetic below it is safe.
constexpr int64_t kMaxCalendarSteps = 200'000'000'000;

constexpr absl::CivilDay kBinOrigin(2000, 1, 1);

__int128 FloorDivide(__int128 number, __int128 divisor) {
  return number / divisor - (number % divisor < 0 ? 1 : 0);
}

std::optional<int64_t> Narrow(__int128 number) {
  if (number != static_cast<int64_t>(number)) return std::nullopt;
  return static_cast<int64_t>(number);
}

// The length of a unit in milliseconds (up to an hour), days (up to a week) or months.
int64_t Length(TimeUnit unit) {
  constexpr std::array<int64_t, 9> kLengths = {1, 1000, 60'000, 3'600'000, 1, 7, 1, 3, 12};
  return kLengths[static_cast<size_t>(unit)];
}

absl::CivilDay DayOrigin(TimeUnit unit, absl::Weekday week_start) {
  return unit == TimeUnit::kWeek ? absl::NextWeekday(kBinOrigin - 1, week_start) : kBinOrigin;
}

// Whole days, weeks, months, quarters or years since the origin of bins.
int64_t CalendarIndex(absl::CivilSecond civil, TimeUnit unit, absl::Weekday week_start) {
  const int64_t steps = unit <= TimeUnit::kWeek
                            ? absl::CivilDay(civil) - DayOrigin(unit, week_start)
                            : absl::CivilMonth(civil) - absl::CivilMonth(kBinOrigin);
  return static_cast<int64_t>(FloorDivide(steps, Length(unit)));
}

// "+HH", "+HHMM" or "+HH:MM".
std::optional<int> ParseOffsetSeconds(std::string_view text) {
  std::string digits(text.substr(1));
  if (digits.size() == 5 && digits[2] == ':') digits.erase(2, 1);
  if (digits.size() == 2) digits += "00";
  if (digits.size() != 4 || digits.find_first_not_of("0123456789") != std::string::npos) {
    return std::nullopt;
  }
  const int number = std::stoi(digits);
  return (number / 100 * 3600 + number % 100 * 60) * (text[0] == '-' ? -1 : 1);
}

// Abseil would open any path that it is given, and remembers every name, found or not.
bool IsZoneFile(std::string_view name) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '/' || c == '_' || c == '-' || c == '+';
  };
  std::error_code error;
  return std::isupper(static_cast<unsigned char>(name[0])) != 0 &&
         std::ranges::all_of(name, allowed) && name.find("//") == std::string_view::npos &&
         std::filesystem::is_regular_file(std::filesystem::path("/usr/share/zoneinfo") / name,
                                          error);
}

}  // namespace

std::optional<TimeUnit> ParseTimeUnit(std::string_view name) {
  constexpr std::array<std::string_view, 9> kNames = {
      "millisecond", "second", "minute", "hour", "day", "week", "month", "quarter", "year"};
  const auto* found = std::ranges::find(kNames, name);
  if (found == kNames.end()) return std::nullopt;
  return static_cast<TimeUnit>(found - kNames.begin());
}

std::optional<absl::Weekday> ParseWeekday(std::string_view name) {
  constexpr std::array<std::string_view, 7> kNames = {"monday", "tuesday",  "wednesday", "thursday",
                                                      "friday", "saturday", "sunday"};
  for (size_t day = 0; day < kNames.size(); ++day) {
    if ((name.size() == 3 || name.size() == kNames[day].size()) &&
        strncasecmp(name.data(), kNames[day].data(), name.size()) == 0) {
      return static_cast<absl::Weekday>(day);
    }
  }
  return std::nullopt;
}

absl::CivilDay IsoYearStart(int64_t year) {
  return absl::PrevWeekday(absl::CivilDay(year, 1, 5), absl::Weekday::monday);
}

std::optional<Zone> Zone::Find(std::string_view name) {
  if (name.empty()) return std::nullopt;
  Zone zone;
  if (name == "UTC" || name == "GMT" || name == "Z") return zone;
  if (name[0] == '+' || name[0] == '-') {
    const std::optional<int> offset = ParseOffsetSeconds(name);
    if (!offset) return std::nullopt;
    zone.offset_seconds_ = *offset;
    return zone;
  }
  // A pipeline asks for the same zone once for each document.
  thread_local std::string last_name;
  thread_local Zone last_zone;
  if (name == last_name) return last_zone;
  if (!IsZoneFile(name) || !absl::LoadTimeZone(std::string(name), &zone.zone_)) return std::nullopt;
  last_name = name;
  last_zone = zone;
  return zone;
}

LocalTime Zone::ToLocal(int64_t date) const {
  const __int128 seconds = FloorDivide(date, 1000);
  const auto info = zone_.At(absl::FromUnixSeconds(static_cast<int64_t>(seconds)));
  return {info.cs + offset_seconds_, static_cast<int>(date - seconds * 1000),
          info.offset + offset_seconds_};
}

std::optional<int64_t> Zone::ToDate(absl::CivilSecond civil, int64_t millisecond,
                                    int64_t like) const {
  const auto carry = static_cast<int64_t>(FloorDivide(millisecond, 1000));
  civil += carry;
  const absl::TimeZone::TimeInfo time = zone_.At(civil - offset_seconds_);
  bool later = false;
  if (time.kind == absl::TimeZone::TimeInfo::REPEATED) {
    later = absl::FromCivil(civil, absl::UTCTimeZone()) >= time.trans;
    const bool summer = zone_.At(absl::FromUnixMillis(like)).is_dst;
    if (summer != zone_.At(later ? time.post : time.pre).is_dst) later = !summer;
  }
  const int64_t seconds = absl::ToUnixSeconds(later ? time.post : time.pre);
  return Narrow((static_cast<__int128>(seconds) - carry) * 1000 + millisecond);
}

std::optional<int64_t> Zone::Add(int64_t date, TimeUnit unit, int64_t amount) const {
  if (unit < TimeUnit::kDay) return Narrow(static_cast<__int128>(amount) * Length(unit) + date);
  if (amount > kMaxCalendarSteps || amount < -kMaxCalendarSteps) return std::nullopt;
  if (amount == 0) return date;
  const LocalTime local = ToLocal(date);
  const absl::CivilSecond from = local.civil;
  absl::CivilDay day = absl::CivilDay(from) + amount * Length(unit);
  if (unit >= TimeUnit::kMonth) {
    const absl::CivilMonth month = absl::CivilMonth(from) + amount * Length(unit);
    day = std::min(absl::CivilDay(month) + (from.day() - 1), absl::CivilDay(month + 1) - 1);
  }
  return ToDate(absl::CivilSecond(day) + (from - absl::CivilSecond(absl::CivilDay(from))),
                local.millisecond, date);
}

std::optional<int64_t> Zone::Difference(int64_t start, int64_t end, TimeUnit unit,
                                        absl::Weekday week_start) const {
  const LocalTime from = ToLocal(start);
  const LocalTime to = ToLocal(end);
  if (unit >= TimeUnit::kDay) {
    return CalendarIndex(to.civil, unit, week_start) - CalendarIndex(from.civil, unit, week_start);
  }
  // The boundaries of the local clock, less the whole units by which it was set forward.
  const __int128 before = from.offset_seconds * int64_t{1000};
  const __int128 after = to.offset_seconds * int64_t{1000};
  return Narrow(FloorDivide(end + after, Length(unit)) - FloorDivide(start + before, Length(unit)) -
                (after - before) / Length(unit));
}

std::optional<int64_t> Zone::Truncate(int64_t date, TimeUnit unit, int64_t size,
                                      absl::Weekday week_start) const {
  if (unit < TimeUnit::kDay) {
    const __int128 origin = *ToDate(absl::CivilSecond(kBinOrigin));
    const __int128 width = static_cast<__int128>(size) * Length(unit);
    return Narrow(origin + FloorDivide(date - origin, width) * width);
  }
  if (size > kMaxCalendarSteps) return std::nullopt;
  const int64_t index = CalendarIndex(ToLocal(date).civil, unit, week_start);
  const int64_t steps = static_cast<int64_t>(FloorDivide(index, size)) * size * Length(unit);
  const absl::CivilSecond start = unit <= TimeUnit::kWeek
                                      ? absl::CivilSecond(DayOrigin(unit, week_start) + steps)
                                      : absl::CivilSecond(absl::CivilMonth(kBinOrigin) + steps);
  // Where midnight occurs twice, the day begins at the first.
  const absl::Time first = zone_.At(start - offset_seconds_).pre;
  return Narrow(static_cast<__int128>(absl::ToUnixSeconds(first)) * 1000);
}

}  // namespace underway::expr
