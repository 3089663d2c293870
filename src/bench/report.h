// A benchmark's results as one document, which is printed as JSON or as text.
// tools/README.md lists its fields.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/audit.h"
#include "bench/run.h"

namespace underway::bench {

struct JobTimes {
  std::string name;
  Deadline began;
  Deadline live;        // The index is usable, or a majority has migrated.
  Deadline everywhere;  // On every reachable member.
  Deadline after_end;   // The last member frees its old copy before this.
  int64_t peak_backlog = 0;
};

// A member's counts since it started.
struct DiskUse {
  std::string member;
  int64_t pid = 0;
  int64_t written_bytes = 0, read_bytes = 0;
};

struct Results {
  std::optional<Seconds> load;
  int64_t started_millis = 0;
  Deadline warm;
  Deadline before_end;
  Deadline ended;
  double generator_cores = 0;
  std::vector<DiskUse> disks_warm, disks_before_end;  // Of the members that answered.
  std::vector<JobTimes> jobs;
  std::vector<MemberAudit> audits;
  std::vector<std::string> failures;  // Of a job, or of the audit as a whole.
};

// The rates, latencies, pauses and lag of a stretch of traffic.
void AddWindow(bson::Builder& out, const Window& window);
// What has become of the requests so far.
void AddCounts(bson::Builder& out, uint64_t checked, const Tally& tally, const Traffic& traffic);

// Its `ok` is true if no answer was wrong, no request or job failed and every audit passed.
bson::Document Report(const Options& options, const SharedState& shared, const Traffic& traffic,
                      const Results& results);

std::string ReportText(bson::View report);

}  // namespace underway::bench
