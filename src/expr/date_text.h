// Dates to and from text, with the format specifiers of $dateToString.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bson/value.h"
#include "expr/calendar.h"

namespace underway::expr {

inline constexpr std::string_view kIsoFormat = "%Y-%m-%dT%H:%M:%S.%LZ";

// The instant of a date, a timestamp or an ObjectId.
std::optional<int64_t> DateOf(bson::Value value);

// Throws for a bad format, or for a year outside 0 to 9999.
std::string FormatDate(int64_t date, std::string_view format, const Zone& zone);

// Without a format, reads ISO 8601 and a few spellings with the month's name. Nothing if the text
// does not fit, or if it names a zone and `zone` is given too. Throws for a bad format.
std::optional<int64_t> ParseDate(std::string_view text, std::optional<std::string_view> format,
                                 const std::optional<Zone>& zone);

}  // namespace underway::expr
