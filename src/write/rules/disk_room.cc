#include "write/rules/disk_room.h"

#include <algorithm>

#include "replica/space.h"
#include "write/sequencer.h"

namespace underway::write {
namespace {

// The members' margins have room for one such write, if no more than the second figure is entries.
constexpr uint64_t kSmallGrowthBytes = 4 << 20;
constexpr uint64_t kSmallEntryBytes = 64 << 10;
constexpr uint64_t kBegunJobsBytes = 32 << 20;  // Their line, above that for writes.
// Such a write takes no lock, and does not wait behind a large one that is not logged yet.
constexpr uint64_t kTinyBytes = 64 << 10;
// Such deletes pass on any disk, since nothing else could free it.
constexpr uint64_t kSmallDeleteBytes = 1 << 20;
constexpr uint64_t kSmallCopyBytes = 1 << 10;
// A statement that has had to wait looks for its documents again.
constexpr auto kLongestRetry = std::chrono::seconds(3);
constexpr auto kCopyPeriod = std::chrono::seconds(1);

// Such a delete cannot be made smaller, so it takes the room of several seconds.
bool Overdraws(const Footprint& write, const replica::Room& room) {
  return !write.grows && write.documents == 1 && room.copies != 0 && write.copies > room.copies;
}

bool Fits(const Footprint& write, const Footprint& others, const replica::Room& room) {
  const auto within = [](uint64_t own, uint64_t more, uint64_t small, uint64_t most) {
    return own <= small || own + more <= most;
  };
  if (write.grows) {
    const bool alone = others.bytes == 0 && write.entry_bytes <= kSmallEntryBytes;
    return within(write.bytes, others.bytes, alone ? kSmallGrowthBytes : 0, room.writes);
  }
  return within(write.bytes, others.bytes, kSmallDeleteBytes, room.deletes) &&
         within(write.copies, others.copies, kSmallCopyBytes,
                Overdraws(write, room) ? room.deletes : room.copies);
}

}  // namespace

Footprint BesideMigration(Footprint write) {
  if (!write.grows || write.entry_bytes <= kSmallEntryBytes) return write;
  // The other copy's entries, the compactions of both, and the way up to the line for begun jobs.
  write.bytes += 3 * write.entry_bytes + std::min(write.entry_bytes, kBegunJobsBytes);
  return write;
}

std::optional<Error> RefusalFor(const Footprint& write, const replica::Room& room) {
  if (Fits(write, {}, room)) return std::nullopt;
  return replica::NearlyFull(
      fmt::format("a write that needs {} MiB on each has changed nothing: {} less at once, drop "
                  "data, or add space",
                  (write.bytes >> 20) + 1, write.grows ? "write" : "delete"));
}

std::optional<Error> DiskRoom::Admit(const Footprint& write, Hold& hold) {
  CHECK(!hold);
  // New entries take as much again for their compaction. For documents, the log stands in.
  const uint64_t counted = write.bytes + (write.grows ? write.entry_bytes : 0);
  const bool tiny = write.bytes <= kTinyBytes && (write.grows || write.copies <= kSmallCopyBytes);
  std::unique_lock lock(mutex_, std::defer_lock);
  if (!tiny) lock.lock();
  Footprint others{.bytes = majority_.Unreported(write.grows)};
  const replica::Room room = majority_.reported();
  if (auto refusal = RefusalFor(write, room)) return refusal;
  if (tiny) {
    if (!Fits(write, others, room)) throw Wait{0, "waiting for disk space"};
    majority_.Count(counted);
    return std::nullopt;
  }
  const Deadline now = Clock::now();
  for (; !recent_copies_.empty() && recent_copies_.front().first <= now;
       recent_copies_.pop_front()) {
    copy_bytes_ -= recent_copies_.front().second;
  }
  const bool goes_first = write.grows && (now >= wanted_until_ || write.bytes >= wanted_bytes_);
  others += {held_bytes_ + (write.grows && !goes_first ? wanted_bytes_ : 0), copy_bytes_};
  const bool fits = Fits(write, others, room);
  if (goes_first) {
    wanted_bytes_ = fits ? 0 : write.bytes;
    wanted_until_ = now + kLongestRetry;
  }
  if (!fits) throw Wait{0, "waiting for disk space"};
  if (!write.grows && write.copies > kSmallCopyBytes) CountCopies(write, room);
  held_bytes_ += counted;
  hold = Hold(this, {counted});
  return std::nullopt;
}

void DiskRoom::CountCopies(const Footprint& write, const replica::Room& room) {
  const Deadline now = Clock::now();
  if (!Overdraws(write, room)) {
    recent_copies_.emplace_back(now + kCopyPeriod, write.copies);
    copy_bytes_ += write.copies;
    return;
  }
  // Smaller deletes go on meanwhile.
  if (now < overdrawn_until_) throw Wait{0, "waiting for disk space"};
  overdrawn_until_ = now + kCopyPeriod * static_cast<int64_t>(write.copies / room.copies);
}

void DiskRoom::Release::operator()(DiskRoom* room) const {
  const std::lock_guard lock(room->mutex_);
  room->majority_.Count(bytes);
  room->held_bytes_ -= bytes;
}

}  // namespace underway::write
