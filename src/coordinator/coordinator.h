// Decides which job markers to log: votes, Enforce, commit, abort and migration slots.
//
// Decisions are a function of the present state, not of past events, so any of them may be lost,
// repeated or overtaken by a change of leader: the next call makes it again. No I/O and no clock;
// not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "coordinator/migrations.h"
#include "coordinator/ratings.h"
#include "coordinator/report.h"

namespace underway::coordinator {

struct Decisions {
  // To be logged in order. Decide again once they are applied or have failed.
  std::vector<catalog::Change> changes;
  IndexRatings ratings;
};

class Coordinator {
 public:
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
  Migrations migrations_;
  Ratings ratings_;
};

}  // namespace underway::coordinator
