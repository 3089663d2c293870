#include "archive/instant.h"

#include <absl/time/time.h>

#include "base/error.h"

namespace underway::archive {

std::string FormatInstant(int64_t millis) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(millis),
                          absl::UTCTimeZone());
}

int64_t ParseInstant(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    Fail(Code::kFailedToParse, "\"{}\" is not a time with a zone, such as 2027-01-08T13:05:00.250Z",
         text);
  }
  return absl::ToInt64Milliseconds(absl::Ceil(time - absl::UnixEpoch(), absl::Milliseconds(1)));
}

}  // namespace underway::archive
