#include "write/disk_room.h"

#include <algorithm>

#include "replica/space.h"
#include "write/sequencer.h"

namespace underway::write {
namespace {

constexpr uint64_t kSmallGrowthBytes = 4 << 20;
// The members' margins go by the size of the log, and so cover no more than this of entries.
constexpr uint64_t kSmallEntryBytes = 64 << 10;
// Such deletes pass on any disk, since nothing else could free it.
constexpr uint64_t kSmallDeleteBytes = 1 << 20;
constexpr uint64_t kSmallCopyBytes = 1 << 10;
constexpr auto kReportDelay = std::chrono::seconds(1);
// A report shows index entries only once they are applied.
constexpr auto kEntriesDelay = std::chrono::seconds(8);

// Such a delete cannot be made smaller, so it takes the room of several seconds.
bool Overdraws(const Footprint& write, const replica::Room& room) {
  return !write.grows && write.documents == 1 && room.copies != 0 && write.copies > room.copies;
}

bool Fits(const Footprint& write, const Footprint& others, const replica::Room& room) {
  const auto within = [](uint64_t own, uint64_t more, uint64_t small, uint64_t most) {
    return own <= small || own + more <= most;
  };
  if (write.grows) {
    const uint64_t small = write.entry_bytes <= kSmallEntryBytes ? kSmallGrowthBytes : 0;
    return within(write.bytes, others.bytes, small, room.writes);
  }
  return within(write.bytes, others.bytes, kSmallDeleteBytes, room.deletes) &&
         within(write.copies, others.copies, kSmallCopyBytes,
                Overdraws(write, room) ? room.deletes : room.copies);
}

}  // namespace

std::optional<Error> RefusalFor(const Footprint& write, const replica::Room& room) {
  if (Fits(write, {}, room)) return std::nullopt;
  return replica::NearlyFull(
      fmt::format("a write that needs {} MiB on each has changed nothing: {} less at once, drop "
                  "data, or add space",
                  (write.bytes >> 20) + 1, write.grows ? "write" : "delete"));
}

std::optional<Error> DiskRoom::Admit(const Footprint& write, const replica::Room& room) {
  if (Fits(write, {}, {0, 0, 0})) return std::nullopt;
  if (auto refusal = RefusalFor(write, room)) return refusal;
  const std::lock_guard lock(mutex_);
  const Deadline now = Clock::now();
  for (; !admitted_.empty() && admitted_.begin()->first <= now;
       admitted_.erase(admitted_.begin())) {
    sum_.bytes -= admitted_.begin()->second.bytes;
    sum_.copies -= admitted_.begin()->second.copies;
  }
  if (!Fits(write, sum_, room)) throw Wait{0, "waiting for disk space"};
  Footprint counted = write;
  if (Overdraws(write, room)) {
    if (now < overdrawn_until_) throw Wait{0, "waiting for disk space"};
    overdrawn_until_ = now + kReportDelay * static_cast<int64_t>(write.copies / room.copies);
    counted.copies = 0;  // Smaller deletes go on meanwhile.
  }
  admitted_.emplace(
      now + (write.grows && write.entry_bytes > kSmallEntryBytes ? kEntriesDelay : kReportDelay),
      counted);
  sum_ += counted;
  return std::nullopt;
}

}  // namespace underway::write
