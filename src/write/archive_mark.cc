#include "write/archive_mark.h"

#include <algorithm>

#include "base/coding.h"
#include "write/sessions/sessions.h"

namespace underway::write {

void StageArchiveMark(Draft& draft, int64_t latest_ms) {
  std::string body;
  PutFixed(body, latest_ms);
  draft.StageSession(std::string(kArchiveMarkKey),
                     latest_ms == 0 ? "" : MakeRecord(kNeverExpires, body));
}

std::optional<int64_t> ArchiveAge(const store::Snapshot& snapshot, int64_t now_ms) {
  const auto record = snapshot.SessionRecord(kArchiveMarkKey);
  if (!record) return std::nullopt;
  constexpr int64_t kClockSlackMs = 10'000;
  const int64_t age_ms = now_ms - Reader(BodyOfRecord(*record)).Fixed<int64_t>();
  if (age_ms < -kClockSlackMs) return std::nullopt;
  return std::max<int64_t>(0, age_ms) / 1000;
}

}  // namespace underway::write
