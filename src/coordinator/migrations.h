// The leader's decisions on running migrations: who may copy, who may switch, and when to commit.
//
// Members with room copy at once. Those that are short of space take turns,
// a minority at a time across all migrations. Members switch one at a time, the leader last. The
// others wait for a member only while its job advances, and not for long once a majority is ready.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "coordinator/report.h"

namespace underway::coordinator {

class Migrations {
 public:
  // A silent member keeps its turn this long, which is enough for a restart.
  static constexpr int64_t kTurnLifeMs = 20'000;
  // A job that could advance and has not for this long is stuck.
  static constexpr int64_t kStuckAfterMs = 10'000;
  // A ready majority waits this long for slower members, or a quarter of the time that it took.
  static constexpr int64_t kLeastPatienceMs = 10'000;

  // Call it only while each migration's votes agree with the reports. Use a new object in each
  // term.
  std::vector<catalog::Change> Decide(const View& view, const Reports& reports, int64_t now_ms);

 private:
  class Round;

  struct Watch {
    Progress seen;
    int64_t advanced_ms = 0;  // Or when it last had no leave to advance.
    bool stuck = false;
    bool due = false;    // Whether it has leave to advance,
    int64_t due_ms = 0;  // and when it last had.
  };
  struct Timing {
    int64_t began_ms = 0;
    std::optional<int64_t> majority_ready_ms;
    std::map<MemberId, Watch> members;
  };

  void Observe(const View& view, const Reports& reports, const catalog::Job& job, int64_t now_ms);

  std::optional<int64_t> since_ms_;
  std::map<MemberId, int64_t> counted_ms_;  // When each member's report last counted.
  std::map<catalog::JobId, Timing> timings_;
};

}  // namespace underway::coordinator
