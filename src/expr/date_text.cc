#include "expr/date_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <strings.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/error.h"

namespace underway::expr {
namespace {

constexpr std::array<std::string_view, 12> kMonths = {
    "January", "February", "March",     "April",   "May",      "June",
    "July",    "August",   "September", "October", "November", "December"};

// Each is tried alone, and followed by a time of day.
constexpr std::string_view kDayFormats[] = {"%Y-%m-%d", "%Y/%m/%d", "%m/%d/%Y", "%Y%m%d",
                                            "%d.%m.%Y", "%B %d %Y", "%d %B %Y", "%d-%B-%Y",
                                            "%B %Y",    "%Y-%m"};
constexpr std::string_view kWeekdays[] = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                          "Friday", "Saturday", "Sunday"};

// After a time these are fixed offsets, although some zones of the same names are not.
constexpr std::pair<std::string_view, std::string_view> kStandardOffsets[] = {
    {"WET", "+00"},  {"CET", "+01"}, {"MET", "+01"},  {"EET", "+02"}, {"Z", "+00"},
    {"UTC", "+00"},  {"GMT", "+00"}, {"WEST", "+01"}, {"BST", "+01"}, {"CEST", "+02"},
    {"EEST", "+03"}, {"EST", "-05"}, {"EDT", "-04"},  {"CST", "-06"}, {"CDT", "-05"},
    {"MST", "-07"},  {"MDT", "-06"}, {"PST", "-08"},  {"PDT", "-07"}};

void CheckFormat(std::string_view format, std::string_view specifiers) {
  for (size_t i = 0; i < format.size(); ++i) {
    if (format[i] != '%') continue;
    if (++i == format.size()) Fail(Code{18535}, "a date format may not end with '%'");
    if (specifiers.find(format[i]) == specifiers.npos) {
      Fail(Code{18536}, "the date format '{}' has an unknown specifier", format);
    }
  }
}

std::string FormatYear(int64_t year) {
  if (year < 0 || year > 9999) Fail(Code{18537}, "the year {} is outside 0 to 9999", year);
  return fmt::format("{:04}", year);
}

std::string FormatPart(char specifier, const LocalTime& time) {
  const auto two_digits = [](int number) { return fmt::format("{:02}", number); };
  const int offset_minutes = std::abs(time.offset_seconds) / 60;
  // clang-format off
  switch (specifier) {
    case 'Y': return FormatYear(time.civil.year());
    case 'G': return FormatYear(time.IsoWeekYear());
    case 'm': return two_digits(time.civil.month());
    case 'd': return two_digits(time.civil.day());
    case 'H': return two_digits(time.civil.hour());
    case 'M': return two_digits(time.civil.minute());
    case 'S': return two_digits(time.civil.second());
    case 'U': return two_digits(time.Week());
    case 'V': return two_digits(time.IsoWeek());
    case 'L': return fmt::format("{:03}", time.millisecond);
    case 'j': return fmt::format("{:03}", time.DayOfYear());
    case 'w': return std::to_string(time.DayOfWeek());
    case 'u': return std::to_string(time.IsoDayOfWeek());
    case 'B': return std::string(kMonths[time.civil.month() - 1]);
    case 'b': return std::string(kMonths[time.civil.month() - 1].substr(0, 3));
    case 'Z': return std::to_string(time.offset_seconds / 60);
    case 'z': return (time.offset_seconds < 0 ? "-" : "+") + two_digits(offset_minutes / 60) +
                     two_digits(offset_minutes % 60);
    default: return "%";
  }
  // clang-format on
}

// Reads text from left to right into the parts of a date. Each step returns whether it could.
class DateReader {
 public:
  explicit DateReader(std::string_view text) : rest_(text) {}

  bool Read(std::string_view format) {
    for (size_t i = 0; i < format.size(); ++i) {
      if (!(format[i] == '%' ? ReadPart(format[++i]) : Skip(format[i]))) return false;
    }
    return true;
  }

  // What may come before a day: "Sun ".
  void ReadWeekday() {
    weekday_ = ReadName(kWeekdays);
    Skip(' ');
  }

  // One of kDayFormats. The two that a wrong date also begins with must not take it for another.
  bool ReadDay(std::string_view format) {
    if ((format == "%Y%m%d" && !HasDigits(8)) || !Read(format)) return false;
    return format != "%Y-%m" || !(rest_.starts_with('-') || HasDigits(1));
  }

  // What may follow a day: "T10", "T103015Z", " 10:30:15.250 +01:00", " 9:30 pm", " UTC".
  bool ReadTimeOfDay() {
    Skip(' ');
    const bool marked = rest_.size() > 1 && IsDigit(rest_[1]) && (Skip('T') || Skip('t'));
    if (!rest_.empty() && IsDigit(rest_[0]) && !ReadClock(marked)) return false;
    Skip(' ');
    return rest_.empty() || ReadZone();
  }

  std::optional<int64_t> Finish(const std::optional<Zone>& zone) const {
    const std::optional<absl::CivilDay> day = Day();
    if (!rest_.empty() || !day || (zone && zone_ && !zone->IsUtc())) return std::nullopt;
    // A weekday that is not the day's own moves it forward, as on MongoDB.
    const absl::CivilDay named =
        weekday_ ? absl::NextWeekday(*day - 1, static_cast<absl::Weekday>(*weekday_)) : *day;
    const absl::CivilSecond time =
        absl::CivilSecond(named) + (hour_ * 3600 + (minute_ - offset_minutes_) * 60 + second_);
    return (zone_ ? *zone_ : zone.value_or(Zone())).ToDate(time, millisecond_);
  }

 private:
  static bool IsDigit(char c) { return c >= '0' && c <= '9'; }

  bool HasDigits(size_t count) const {
    return rest_.size() >= count && std::ranges::all_of(rest_.substr(0, count), IsDigit);
  }

  bool HasRead(std::string_view any) const { return parts_.find_first_of(any) != parts_.npos; }

  bool Skip(char c) {
    if (!rest_.starts_with(c)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  bool SkipWord(std::string_view word) {
    if (rest_.size() < word.size() || strncasecmp(rest_.data(), word.data(), word.size()) != 0) {
      return false;
    }
    rest_.remove_prefix(word.size());
    return true;
  }

  // The position of a name, given in full or by its first three letters.
  std::optional<int> ReadName(std::span<const std::string_view> names) {
    for (int i = 0; i < std::ssize(names); ++i) {
      if (SkipWord(names[i]) || SkipWord(names[i].substr(0, 3))) return i;
    }
    return std::nullopt;
  }

  // An hour alone needs a "T" before it or an "am" or "pm" after it.
  bool ReadClock(bool marked) {
    if (marked && HasDigits(6)) {
      return Read("%H%M%S") && ReadAnyFraction();
    }
    if (!Read("%H")) return false;
    const bool minutes = Skip(':');
    if (minutes && (!ReadNumber(minute_, 1, 2, 59) ||
                    (Skip(':') && !(ReadNumber(second_, 1, 2, 59) && ReadAnyFraction())))) {
      return false;
    }
    Skip(' ');
    const bool afternoon = SkipWord("pm");
    if (!afternoon && !SkipWord("am")) return marked || minutes;
    if (hour_ < 1 || hour_ > 12) return false;
    hour_ = hour_ % 12 + (afternoon ? 12 : 0);
    return true;
  }

  bool ReadAnyFraction() {
    if (!Skip('.')) return true;
    if (!ReadFraction()) return false;
    while (!rest_.empty() && IsDigit(rest_[0])) rest_.remove_prefix(1);
    return true;
  }

  bool ReadNumber(int& number, size_t least_digits, size_t most_digits, int greatest) {
    size_t digits = 0;
    for (number = 0; digits < std::min(most_digits, rest_.size()) && IsDigit(rest_[digits]);) {
      number = number * 10 + (rest_[digits++] - '0');
    }
    rest_.remove_prefix(digits);
    return digits >= least_digits && number <= greatest;
  }

  bool ReadPart(char specifier) {
    if (parts_.find(specifier) == parts_.npos) parts_ += specifier;
    // clang-format off
    switch (specifier) {
      case 'Y': return ReadNumber(year_, 4, 4, 9999);
      case 'G': return ReadNumber(iso_year_, 4, 4, 9999);
      case 'm': return ReadNumber(month_, 1, 2, 12);
      case 'd': return ReadNumber(day_, 1, 2, 31);
      case 'H': return ReadNumber(hour_, 1, 2, 23);
      case 'M': return ReadNumber(minute_, 2, 2, 59);
      case 'S': return ReadNumber(second_, 2, 2, 59);
      case 'V': return ReadNumber(iso_week_, 1, 2, 53) && iso_week_ > 0;
      case 'u': return ReadNumber(iso_day_, 1, 1, 7) && iso_day_ > 0;
      case 'j': month_ = day_ = -1; return ReadNumber(day_of_year_, 1, 3, 365);
      case 'L': return ReadFraction();
      case 'b': case 'B': return ReadMonthName();
      case 'z': return ReadZone();
      case 'Z': return ReadOffsetMinutes();
      default: return Skip('%');
    }
    // clang-format on
  }

  bool ReadFraction() {
    const size_t before = rest_.size();
    if (!ReadNumber(millisecond_, 1, 3, 999)) return false;
    for (size_t digits = before - rest_.size(); digits < 3; ++digits) millisecond_ *= 10;
    return true;
  }

  bool ReadMonthName() {
    month_ = ReadName(kMonths).value_or(-1) + 1;
    return month_ != 0;
  }

  bool ReadZone() {
    std::string_view name = rest_.substr(0, rest_.find(' '));
    rest_.remove_prefix(name.size());
    const std::string upper = absl::AsciiStrToUpper({name.data(), name.size()});
    if (upper.starts_with("GMT+") || upper.starts_with("GMT-")) name.remove_prefix(3);
    for (const auto& [abbreviation, offset] : kStandardOffsets) {
      if (upper == abbreviation) name = offset;
    }
    const bool one_digit = name.size() == 2 && IsDigit(name[1]);
    zone_ = Zone::Find(one_digit ? std::string{name[0], '0', name[1]} : std::string(name));
    offset_minutes_ = 0;
    return zone_ && (one_digit || !IsImpossibleOffset(name));
  }

  // Of a name that Zone::Find knows.
  static bool IsImpossibleOffset(std::string_view name) {
    if (name[0] != '+' && name[0] != '-') return false;
    return name.substr(1, 2) > "24" || (name.size() > 3 && name[name.size() - 2] > '5');
  }

  bool ReadOffsetMinutes() {
    const bool negative = Skip('-');
    if ((!negative && !Skip('+')) || !ReadNumber(offset_minutes_, 1, 4, 9999)) return false;
    if (negative) offset_minutes_ = -offset_minutes_;
    zone_ = Zone();
    return true;
  }

  std::optional<absl::CivilDay> Day() const {
    if (iso_year_ >= 0) {
      if (HasRead("YmbBdj")) return std::nullopt;
      return IsoYearStart(iso_year_) + ((iso_week_ - 1) * 7 + iso_day_ - 1);
    }
    // Smaller parts need a month, which "%Y-%M-%d" lacks.
    if (year_ < 0 || HasRead("Vu") || (HasRead("dHMSL") && !HasRead("mbBj"))) return std::nullopt;
    const absl::CivilDay counted = absl::CivilDay(year_) + day_of_year_;
    const int month = month_ < 0 ? counted.month() : month_;
    const absl::CivilDay day(counted.year(), month, day_ < 0 ? counted.day() : day_);
    return day.month() == month ? std::optional(day) : std::nullopt;
  }

  std::string_view rest_;
  std::string parts_;  // The specifiers that it has read.
  int year_ = -1;
  int month_ = -1;
  int day_ = -1;
  int day_of_year_ = 0;  // from 0, as MongoDB reads it
  int iso_year_ = -1;
  int iso_week_ = 1;
  int iso_day_ = 1;
  int hour_ = 0;
  int minute_ = 0;
  int second_ = 0;
  int millisecond_ = 0;
  int offset_minutes_ = 0;
  std::optional<int> weekday_;
  std::optional<Zone> zone_;
};

// Each run of white space and commas becomes one space, or nothing at either end.
std::string WithSingleSpaces(std::string_view text) {
  std::string spaced;
  for (const char c : text) {
    if (!absl::ascii_isspace(c) && c != ',') {
      spaced += c;
    } else if (!spaced.empty() && spaced.back() != ' ') {
      spaced += ' ';
    }
  }
  if (spaced.ends_with(' ')) spaced.pop_back();
  return spaced;
}

}  // namespace

std::optional<int64_t> DateOf(bson::Value value) {
  switch (value.type()) {
    case bson::Type::kDate:
      return value.AsDate();
    case bson::Type::kTimestamp:
      return static_cast<int64_t>(value.AsTimestamp() >> 32) * 1000;
    case bson::Type::kObjectId:
      return int64_t{LoadBigEndian32(value.bytes().data())} * 1000;
    default:
      return std::nullopt;
  }
}

std::string FormatDate(int64_t date, std::string_view format, const Zone& zone) {
  CheckFormat(format, "YGmdHMSUVLjwuBbZz%");
  const LocalTime time = zone.ToLocal(date);
  std::string text;
  for (size_t i = 0; i < format.size(); ++i) {
    if (format[i] == '%') {
      text += FormatPart(format[++i], time);
    } else {
      text += format[i];
    }
  }
  return text;
}

std::optional<int64_t> ParseDate(std::string_view text, std::optional<std::string_view> format,
                                 const std::optional<Zone>& zone) {
  if (format) {
    CheckFormat(*format, "YGmdHMSVLjuBbZz%");
    DateReader reader(text);
    return reader.Read(*format) ? reader.Finish(zone) : std::nullopt;
  }
  const std::string spaced = WithSingleSpaces(text);
  for (const std::string_view day_format : kDayFormats) {
    DateReader reader(spaced);
    reader.ReadWeekday();
    if (reader.ReadDay(day_format) && reader.ReadTimeOfDay()) return reader.Finish(zone);
  }
  return std::nullopt;
}

}  // namespace underway::expr
