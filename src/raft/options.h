// What a Node starts from.
#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/index_rating.h"
#include "raft/effects.h"
#include "raft/log_index.h"

namespace underway::raft {

// Time is counted in ticks. A driver that runs late ticks once and does not make up the rest, so
// a member starved of CPU does not blame its peers.
inline constexpr std::chrono::milliseconds kTickInterval{50};

struct Limits {
  uint32_t heartbeat_ticks = 2;
  uint32_t election_ticks = 16;   // A follower stands after 1 to 1.5 times this much silence.
  uint32_t quorum_ticks = 30;     // A leader steps down after this long without a quorum.
  uint32_t stall_ticks = 40;      // A leader that is stuck this long yields to one that is not.
  uint32_t lag_ticks = 60;        // A member this far behind, or without a leader, is unhealthy.
  uint32_t notice_ticks = 0;      // A planned handover waits at most this long for Node::EndNotice.
  uint32_t listen_ticks = 0;      // A member without a set waits this long for Node::OnRoster.
  size_t append_bytes = 1 << 20;  // One Append; a larger entry travels alone.
  size_t in_flight_bytes = 32 << 20;       // Sent to one follower and not yet durable there.
  size_t apply_bytes = 32 << 20;           // Handed out and not yet applied.
  size_t unsynced_apply_bytes = 16 << 20;  // Handed out and not yet durable here.
  size_t cache_bytes = 64 << 20;           // Durable entries kept in memory.
};

struct Options {
  MemberId self;
  std::vector<MemberId> seeds;  // `--members`. A stored configuration overrides it.
  uint32_t storage_format = 1;  // The newest that this binary knows.
  // Fresh at every start, whatever the nonce. Gives timeouts, read ids and a founder's set id.
  uint64_t random_seed = 0;
  Limits limits;
  int set_version = kNewestSetVersion;  // The newest that this binary reads.
  int least_set_version = 0;  // Of a set that it founds: a restored store may call for one.
  uint64_t least_founding_seconds = 0;  // Likewise.
  Term least_founding_term = 0;         // Likewise.
  // The history id of an applied entry. The store knows it even after the log has been trimmed.
  std::function<uint64_t(Position)> applied_history_id;
};

// What consensus needs to know of the store. Safety rests on none of it.
struct StoreState {
  // Some index refuses duplicates, and a leader that lacks it holds writes.
  bool has_unique_indexes = false;
  // The newest of them did so by this position. Zero if unknown.
  Position unique_since = 0;
  // It had every such index once it had applied this much.
  Position equipped_at = kMaxPosition;
  // It is without one now.
  bool lacks_unique_index = false;
  // It cannot read some of its data for now, so another member should lead.
  bool aside = false;
  // The entries that wait for apply fill the log.
  bool backlogged = false;
  // A voter that has applied less is so far behind that writes may have to wait for it.
  Position recent_from = 0;
  // With a vote, each of these might stop the set from taking inserts.
  std::vector<MemberId> joiners_without_room;
};

// What the disk held at start, all of it synced.
struct Recovered {
  HardState state;
  LogIndex log;
  Position applied = 0;  // The store's position, in [log.base, log.last].
  // With a valid crash mark: the mark's nonce, and true. Otherwise a fresh nonzero one, and false.
  uint64_t nonce = 0;
  bool verified = false;
};

}  // namespace underway::raft
