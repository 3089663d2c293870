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

// A leader logs the founding configuration again, but only once it has raised the set version.
bool BeginsTime(const raft::Config& config) {
  return config.forced || (config.version == 1 && config.set_version == raft::kOldestSetVersion);
}

// An entry of consensus has no time, and counts with the next that has.
Found Probe(Position position, uint64_t time, Position applied, replica::Replica& replica) {
  Found if_later = Found::kLater;
  while (position <= applied) {
    const std::vector<raft::Entry> entries = replica.ReadHistory(position, kProbeBytes);
    if (entries.empty()) break;
    for (const raft::Entry& entry : entries) {
      if (entry.kind == raft::EntryKind::kConfig) {
        const raft::Config config = raft::DecodeConfig(entry.payload.bytes());
        if (BeginsTime(config) && config.time_base <= time) if_later = Found::kFirst;
      }
      if (entry.kind != raft::EntryKind::kData) continue;
      const std::optional<Stamp> stamp = effect::StampOf(entry.payload.bytes());
      if (!stamp) return Found::kGone;
      if (stamp->ClusterTime(entry.position) > time) return if_later;
      return stamp->ClusterTime(entry.position) < time ? Found::kEarlier : Found::kFirst;
    }
    position = entries.back().position + 1;
  }
  return if_later;
}

// A position up to which all entries are known to be earlier. It is exact for a recent time.
Position KnownEarlier(uint64_t time, Position applied, const replica::Replica& replica) {
  const Position last = std::min(applied, replica.PositionAt(time - std::min<uint64_t>(time, 1)));
  const uint64_t its_time = replica.ClusterTime(last);
  // Without a stamp, an entry's cluster time says nothing of when it was written.
  const bool stamped = its_time - last.number() > replica.ClusterTime(0);
  return stamped || its_time + 1 == time ? last : Position(0);
}

}  // namespace

Position LastBefore(uint64_t time, Position applied, replica::Replica& replica) {
  const Error lost(Code::kChangeStreamHistoryLost, "the log no longer reaches back to that time");
  Position low = KnownEarlier(time, applied, replica);
  Position high = applied + 1;
  std::optional<Error> unproved;  // Why the entry at `low` may not be earlier.
  for (Position middle = low + 1; low + 1 < high; middle = low + (high - low) / 2) {
    try {
      const Found found = Probe(middle, time, applied, replica);
      if (found == Found::kFirst) return middle - 1;
      (found == Found::kLater ? high : low) = middle;
      if (found == Found::kEarlier) unproved.reset();
      if (found == Found::kGone) unproved = lost;
    } catch (const Error& error) {
      const bool in_doubt = error.code() == Code::kHostUnreachable;
      if (!in_doubt && error.code() != lost.code()) throw;
      low = middle;
      unproved = in_doubt ? error : lost;
    }
  }
  if (unproved) throw Error(*unproved);
  return low;
}

}  // namespace underway::watch
