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

#include "coordinator/migrations.h"
#include "coordinator/report.h"

namespace underway::coordinator {

struct Decisions {
  // To be logged in order. Decide again once they are applied or have failed.
  std::vector<catalog::Change> changes;
  std::optional<MemberId> hand_over_to;
};

// Whether the member lacks an index for which it would hand over, if it led.
bool IsLate(const View& view, const Report& report);

class Coordinator {
 public:
  // A leader without a copy of a committed index hands over after this long. A handover pauses
  // writes, so one that led the build stays while its copy advances: nobody relies on it yet.
  static constexpr int64_t kHandOverAfterMs = 10'000;
  // A member that has got stuck, or is replaying, would probably give the lead back. A leader that
  // must hold writes waits this long for a better one, and any other ten times as long. Each
  // further yield doubles that. It is longer than a stuck follower stays healthy.
  static constexpr int64_t kLastResortAfterMs = 4'000;
  // One that was tried within the last minute may be unable to win. The others get time to report.
  static constexpr int64_t kTryLifeMs = 60'000;
  static constexpr int64_t kTryAgainAfterMs = 1'500;
  // After a change of any index, no member counts as a successor until it has reported again. A
  // gap this short does not restart the time of a leader that is still late with the same build.
  static constexpr int64_t kReportGapMs = 3'000;
  // A report this old says nothing.
  static constexpr int64_t kReportLifeMs = 10'000;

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
  std::optional<MemberId> asked_;         // To take over, in this term.
  std::map<MemberId, int64_t> tried_ms_;  // When a term last ended with a handover to each.
  Migrations migrations_;
  std::set<catalog::JobId> led_;  // Its unready builds that lacked a majority in this term.
  std::optional<int64_t> behind_since_ms_;
  std::set<catalog::JobId> behind_with_;  // The builds that it was late with then.
  int64_t successor_seen_ms_ = 0;
};

}  // namespace underway::coordinator
