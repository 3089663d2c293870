#include "watch/start.h"

#include "effect/entry.h"
#include "raft/config.h"
#include "raft/entry.h"
#include "replica/replica.h"

namespace underway::watch {
namespace {

constexpr size_t kProbeBytes = 1 << 10;

enum class Found {
  kGone,     // Or from before set version 7.
  kEarlier,  // Than the time.
  kFirst,    // It is not, but all entries before it are.
  kLater,
};

// An entry of consensus has no time, and counts with the next that has.
Found Probe(Position position, uint64_t time, replica::Replica& replica) try {
  bool founds = false;
  for (const raft::Entry& entry : replica.ReadHistory(position, kProbeBytes)) {
    if (entry.kind == raft::EntryKind::kConfig) {
      const raft::Config config = raft::DecodeConfig(entry.payload.bytes());
      founds |= (config.version == 1 || config.forced) && config.time_base <= time;
    }
    if (entry.kind != raft::EntryKind::kData) continue;
    const std::optional<Stamp> stamp = effect::StampOf(entry.payload.bytes());
    if (!stamp) return Found::kGone;
    if (stamp->ClusterTime(entry.position) > time) break;
    return stamp->ClusterTime(entry.position) < time ? Found::kEarlier : Found::kFirst;
  }
  return founds ? Found::kFirst : Found::kLater;
} catch (const Error& error) {
  if (error.code() != Code::kChangeStreamHistoryLost) throw;
  return Found::kGone;
}

}  // namespace

Position LastBefore(uint64_t time, Position applied, replica::Replica& replica) {
  // This is exact for a recent time, and otherwise too early.
  Position low = std::min(applied, replica.PositionAt(time - std::min<uint64_t>(time, 1)));
  Position high = applied + 1;
  bool gone = false;
  for (Position middle = low + 1; low + 1 < high; middle = low + (high - low) / 2) {
    const Found found = Probe(middle, time, replica);
    if (found == Found::kFirst) return middle - 1;
    (found == Found::kLater ? high : low) = middle;
    if (found != Found::kLater) gone = found == Found::kGone;
  }
  if (gone) Fail(Code::kChangeStreamHistoryLost, "the log no longer reaches back to that time");
  return low;
}

}  // namespace underway::watch
