// What one member knows of its set. For display and routing: no promise depends on it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "raft/config.h"

namespace underway::replica {

enum class State : uint8_t {
  kUnknown,     // Another member that has not been heard from lately.
  kPrimary,     // Leads, and its term's first entry is applied.
  kSecondary,   // Verified, and keeping up with the majority.
  kRecovering,  // Unverified, behind or cut off. Drivers send it no reads.
  kCopying,     // Copying another member's store. It answers no reads.
  kRemoved,     // Not in the configuration.
};

// "PRIMARY", "SECONDARY" and so on, as replSetGetStatus spells them.
std::string_view StateName(State state);

// The bytes that a member's disks can take.
struct Room {
  uint64_t writes = UINT64_MAX;  // Of inserts and updates.
  uint64_t deletes = UINT64_MAX;
  uint64_t copies = UINT64_MAX;  // Of those, for what deletes keep of their documents.
  Position applied = 0;          // When they were measured.
};

struct MemberStatus {
  MemberId id;
  bool voter = true;       // False while a new member catches up, and for a learner.
  bool reachable = false;  // Heard from within the last two seconds. Always true of this member.
  bool stranger = false;   // A member of another set was the last to run at its address.
  State state = State::kUnknown;
  Position durable = 0;  // The end of its synced log, as last reported.
  Position applied = 0;
  Position spooled = 0;       // Where the log of its latest copy of a store ends.
  bool heard = false;         // Since this member started.
  bool log_is_fresh = false;  // It has no entry, and begins where its store is.
  bool short_of_space = false;
  bool needs_standstill = false;  // See Checkpoints::NeedsStandstill.
  int64_t clock_ahead_ms = 0;     // Of this member's.
  int newest_format = 0;  // The newest storage format that its binary knows; 0 if never heard from.
  // It keeps no collection with a greater id in a copy whose cluster keys have no limit. Until it
  // says, that may be any. A stale value is safe, since no new such copy is made.
  uint64_t last_unbounded_copy = UINT64_MAX;
  std::vector<MemberId> unheard;  // By another member, as it last said.
  // Of its log's last entry, or if that is fresh, of its store's. 0 if unknown.
  Term last_term = 0;
  uint64_t data_set_id = 0;  // The set of its log, or if that is fresh, of its store. 0 if unknown.
  uint64_t failed_copies = 0;     // Its tries to copy a store that have failed since it started.
  std::string release;            // Of its binary. Empty if never heard from.
  uint64_t store_history_id = 0;  // As its store was at start.
  bool learner = false;           // It is meant to have no vote.
  raft::Placement placement;
  int set_version = 0;       // The newest that its binary reads; 0 if never heard from.
  std::optional<Room> room;  // Empty if never heard from.
};

struct CatchUpProgress {
  enum class Phase : uint8_t { kCopying, kApplying };

  Phase phase = Phase::kCopying;
  int percent = 0;
  std::optional<double> seconds_left;  // Of this phase. Empty while it makes no headway.
};

struct Status {
  std::string set_name;
  std::string set_id;         // Hex. Empty until the set is founded.
  std::string former_set_id;  // Of the set that this one was forced out of, if the id changed.
  uint64_t force_id = 0;      // See raft::Config.
  MemberId self;
  State state = State::kRecovering;
  bool healthy = false;  // A secondary, or a primary whose writes commit.
  bool leaving = false;  // A primary that is about to hand over, so drivers should wait.
  Term term = 0;
  MemberId leader;              // Empty if unknown.
  uint64_t config_version = 0;  // Rises with each change of membership.
  // When the set was founded or last forced, in seconds. Zero before set version 6 has committed.
  uint64_t founded_at = 0;
  Position committed = 0;
  Position applied = 0;
  std::vector<MemberStatus> members;  // The configuration, this member included if it belongs.
  std::vector<MemberId> waiting_for;  // Without a quorum: the members whose return would give one.
  std::vector<MemberId> earlier_set_on;  // They hold the set that these voters had before.
  std::string note;  // For an operator: why this member does not serve, or empty.
  std::optional<CatchUpProgress> catch_up;  // While this member copies, recovers or joins.
};

}  // namespace underway::replica
