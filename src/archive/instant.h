// Times as an operator reads and writes them. In memory they are milliseconds since 1970.
#pragma once

#include <cstdint>
#include <string>

namespace underway::archive {

// Such as 2027-01-08T13:05:00.250Z.
std::string FormatInstant(int64_t millis);
// It needs a zone, and rounds up to the millisecond. Throws Code::kFailedToParse.
int64_t ParseInstant(const std::string& text);

}  // namespace underway::archive
