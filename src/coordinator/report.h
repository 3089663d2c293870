// A member's side of coordination: what it reports, and what it may do.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "catalog/change.h"

namespace underway::coordinator {

// What a member needs from the leader to go on with a migration. Reports carry the number.
enum class Need : uint8_t {
  kUnknown,     // It has not heard of the job.
  kNothing,     // It has room, and is copying.
  kCopyTurn,    // It is short of space.
  kSwitchTurn,  // Its new copy is whole.
  kAsideTurn,   // Only from a member of 0.6.1, which then waits for room.
};

// What this member has durably done for one running job.
struct Progress {
  // Every index of the job is complete here, or the collection is in the job's format.
  bool complete = false;
  // The member holds a document that is unindexable or too costly, or its verdict found duplicates.
  std::optional<Error> objection;
  // A scan of the job's unique indexes that began after Enforce was applied found no duplicate.
  bool verdict_clean = false;
  // It cannot migrate for now, as for lack of space: its turn goes to another member.
  bool stalled = false;
  // Of its unfinished copy, rounded up; 0 if it has none. It only orders turns, and need not be
  // durable.
  int percent = 0;
  Need need = Need::kUnknown;
  uint64_t work = 0;  // Changes whenever the job advances.
  // It waits for disk space.
  bool lacks_room = false;
};

// What a member sees, at one snapshot.
struct View {
  const catalog::Catalog& catalog;
  MemberId self;
  std::map<catalog::JobId, Progress> progress;  // An absent job has made none.
  // Whether every index that refuses duplicates, in any collection, is complete here.
  bool has_all_enforced = true;
  bool has_all_committed = true;     // Likewise for every committed index.
  std::set<catalog::JobId> unready;  // The builds with an index that is incomplete here.
  std::set<catalog::JobId> halted;   // Those of them that are paused, failing or short of space.
  // For those that have begun here, how long their pace says that they will still take.
  std::map<catalog::JobId, int64_t> ms_left;

  // The rest matters only on a leader whose term's first entry is applied.
  bool leading = false;
  std::set<MemberId> voters;
  std::set<MemberId> nonvoters;
  std::set<MemberId> reachable;       // Verified voters heard from lately, itself included.
  std::set<catalog::JobId> on_empty;  // Running jobs of empty collections that never migrated.
};

// A member sends its report to the leader whenever it changes, and about every second.
struct Report {
  MemberId member;
  std::map<catalog::JobId, Progress> progress;
  bool has_all_enforced = true;
  bool has_all_committed = true;
  uint64_t indexes_digest = 0;       // Of the indexes that those two speak of.
  uint64_t verifications = 0;        // Of this member, in its catalog.
  std::set<catalog::JobId> unready;  // The builds that are running, or incomplete there.
  uint64_t next_id = 0;              // Of its catalog: it has not heard of later jobs.

  bool HasReady(catalog::JobId build) const { return build < next_id && !unready.contains(build); }
};

std::string Encode(const Report& report);
Report DecodeReport(std::string_view bytes);

// This member's report.
Report MakeReport(const View& view);

// Whether the leader should scan for duplicates, or keep the clean verdict that it has: the job is
// enforced and complete here.
bool WantsVerdict(const View& view, const catalog::Job& job);

// What this member may do for the collection's migration now. One that has begun keeps its progress
// and keeps buffering while it may not go on.
struct Turns {
  bool copy = true;  // Even if it is short of space.
  bool to_switch = true;
};
Turns TurnsOf(const catalog::Catalog& catalog, const catalog::Collection& collection,
              const MemberId& self);

// The reports that count, by member.
using Reports = std::map<MemberId, const Report*>;
// None, if the member has no report that counts or has not heard of the job.
const Progress& ProgressOf(const Reports& reports, const MemberId& member, catalog::JobId job);

bool IsMajority(const View& view, const std::set<MemberId>& members);
bool IsUnique(const View& view, const catalog::Job& build);

}  // namespace underway::coordinator
