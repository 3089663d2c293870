// Dates in time zones. A date is milliseconds since 1970 in UTC.
#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace underway::expr {

enum class TimeUnit { kMillisecond, kSecond, kMinute, kHour, kDay, kWeek, kMonth, kQuarter, kYear };

std::optional<TimeUnit> ParseTimeUnit(std::string_view name);
std::optional<absl::Weekday> ParseWeekday(std::string_view name);

// What a calendar and a clock show at some instant.
struct LocalTime {
  absl::CivilSecond civil;
  int millisecond = 0;
  int offset_seconds = 0;

  int DayOfWeek() const { return IsoDayOfWeek() % 7 + 1; }  // Sunday is 1
  int IsoDayOfWeek() const { return static_cast<int>(absl::GetWeekday(civil)) + 1; }
  int DayOfYear() const { return absl::GetYearDay(civil); }
  int Week() const { return (DayOfYear() + 7 - DayOfWeek()) / 7; }
  int IsoWeek() const { return (absl::GetYearDay(Thursday()) + 6) / 7; }
  int64_t IsoWeekYear() const { return Thursday().year(); }

 private:
  absl::CivilDay Thursday() const { return absl::CivilDay(civil) + (4 - IsoDayOfWeek()); }
};

// The Monday of a year's first ISO week.
absl::CivilDay IsoYearStart(int64_t year);

// Functions that return an optional date return nothing when it would overflow.
class Zone {
 public:
  Zone() = default;  // UTC

  // An Olson name, looked up in the system's zone files, or an offset such as "+01:00".
  static std::optional<Zone> Find(std::string_view name);

  bool IsUtc() const { return zone_ == absl::UTCTimeZone() && offset_seconds_ == 0; }

  LocalTime ToLocal(int64_t date) const;
  // As on MongoDB, a time that occurs twice is summer time if the date `like` is. Where no summer
  // time ends, it is the later one east of UTC and the earlier one west of it.
  std::optional<int64_t> ToDate(absl::CivilSecond civil, int64_t millisecond = 0,
                                int64_t like = 0) const;

  // Days and longer units keep the time of day. A month's missing days become its last.
  std::optional<int64_t> Add(int64_t date, TimeUnit unit, int64_t amount) const;

  // How many boundaries of `unit` lie between two dates.
  std::optional<int64_t> Difference(int64_t start, int64_t end, TimeUnit unit,
                                    absl::Weekday week_start) const;

  // The start of the bin that holds `date`. Bins of `size` units are counted from the year 2000.
  std::optional<int64_t> Truncate(int64_t date, TimeUnit unit, int64_t size,
                                  absl::Weekday week_start) const;

 private:
  absl::TimeZone zone_ = absl::UTCTimeZone();
  int offset_seconds_ = 0;  // on top of zone_
};

}  // namespace underway::expr
