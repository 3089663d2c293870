// Decides which job markers to log: votes, Enforce, commit, abort and migration slots.
//
// Decisions are a function of the present state, not of past events, so any of them may be lost,
// repeated or overtaken by a change of leader: the next call makes it again. No I/O and no clock;
// not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "catalog/change.h"

namespace underway::coordinator {

// What this member has durably done for one running job.
struct Progress {
  // Every index of the job is complete here, or the collection is in the job's format.
  bool complete = false;
  // The member is complete but holds an unindexable document, or its verdict found duplicates.
  std::optional<Error> objection;
  // A scan of the job's unique indexes that began after Enforce was applied found no duplicate.
  bool verdict_clean = false;
  // It cannot migrate for now, as for lack of space: its turn goes to another member.
  bool stalled = false;
  // Of its unfinished copy, rounded up; 0 if it has none. It only orders turns, and need not be
  // durable.
  int percent = 0;
};

// What a member sees, at one snapshot.
struct View {
  const catalog::Catalog& catalog;
  MemberId self;
  std::map<catalog::JobId, Progress> progress;  // An absent job has made none.
  // Whether every index that refuses duplicates, in any collection, is complete here.
  bool has_all_enforced = true;
  bool has_all_committed = true;  // Likewise for every committed index.

  // The rest matters only on a leader whose term's first entry is applied.
  bool leading = false;
  std::set<MemberId> voters;
  std::set<MemberId> reachable;  // Verified voters heard from lately, itself included.
};

// A member sends its report to the leader whenever it changes, and about every second.
struct Report {
  MemberId member;
  std::map<catalog::JobId, Progress> progress;
  bool has_all_enforced = true;
  bool has_all_committed = true;
  uint64_t indexes_digest = 0;  // Of the indexes that those two speak of.
  uint64_t verifications = 0;   // Of this member, in its catalog.
};

std::string Encode(const Report& report);
Report DecodeReport(std::string_view bytes);

// This member's report.
Report MakeReport(const View& view);

// Whether the leader should scan for duplicates, or keep the clean verdict that it has: the job is
// enforced and complete here.
bool WantsVerdict(const View& view, const catalog::Job& job);

// Whether this member may work on the collection's migration now. A member that has begun keeps its
// progress and keeps buffering while it may not.
bool MayMigrate(const catalog::Catalog& catalog, const catalog::Collection& collection,
                const MemberId& self);

struct Decisions {
  // To be logged in order. Decide again once they are applied or have failed.
  std::vector<catalog::Change> changes;
  std::optional<MemberId> hand_over_to;
};

class Coordinator {
 public:
  // A leader without a copy of a committed index hands over after this long.
  static constexpr int64_t kHandOverAfterMs = 10'000;
  // A report this old says nothing.
  static constexpr int64_t kReportLifeMs = 10'000;
  // A silent member keeps its turn this long, which is enough for a restart.
  static constexpr int64_t kTurnLifeMs = 20'000;

  // `now_ms` is any monotonic count.
  void OnReport(Report report, int64_t now_ms);
  // Call after each report or catalog change, and about every second. Takes the member's own report
  // from `view`. Decides nothing unless leading.
  Decisions Decide(const View& view, int64_t now_ms);

 private:
  struct Heard {
    Report report;
    int64_t at_ms = 0;
  };

  std::map<MemberId, Heard> heard_;
  std::map<MemberId, int64_t> counted_ms_;  // When each member's report last counted.
  std::optional<int64_t> leading_since_ms_;
  std::optional<int64_t> behind_since_ms_;
};

}  // namespace underway::coordinator
