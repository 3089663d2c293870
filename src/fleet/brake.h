// Judges whether a change has harmed a set, from its traffic before and after. No I/O.
//
// Latency alone cannot tell harm from a noisy neighbour or the morning's peak. But those do not
// make a request examine more documents, read more blocks, write more keys or compute for longer,
// and a neighbour leaves a member less of its cores, not more. So slowness counts only if the set's
// own work explains it. Rejected requests count by themselves. Either must last for most of five
// slices.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/metrics.h"
#include "bson/value.h"

namespace underway::fleet {

// One member's running totals.
struct Reading {
  static Reading Of(bson::View server_status);

  int64_t uptime_ms = 0;
  int64_t process = 0;
  metrics::Distribution reads, writes;
  bool knows_work = false;  // Release 0.6.1 has none of the rest.
  int64_t rejected = 0;
  int64_t examined = 0;
  int64_t table_reads = 0;
  int64_t written_keys = 0;
  int64_t processor_micros = 0;
  int64_t cores = 1;
};
using Readings = std::map<std::string, Reading>;  // By address.

// A set's requests over some time.
struct Traffic {
  // Of the members that are in both, and have not restarted.
  static Traffic Between(const Readings& earlier, const Readings& later);

  struct Latency {
    int64_t median = 0, p99 = 0;  // In microseconds. 0 without requests.
    int64_t count = 0;
  };

  int64_t member_ms = 0;  // Summed over the members, like the counts.
  int64_t requests = 0;
  Latency reads, writes;
  bool knows_work = true;
  int64_t rejected = 0;
  int64_t examined = 0;
  int64_t table_reads = 0;
  int64_t written_keys = 0;
  int64_t processor_micros = 0;
  int64_t busiest_percent = 0;  // Of any one member's cores.
};

void Fields(Traffic::Latency& latency, auto&& field) {
  field("median", latency.median);
  field("p99", latency.p99);
  field("count", latency.count);
}

void Fields(Traffic& traffic, auto&& field) {
  field("memberMillis", traffic.member_ms);
  field("requests", traffic.requests);
  field("reads", traffic.reads);
  field("writes", traffic.writes);
  field("knowsWork", traffic.knows_work);
  field("rejected", traffic.rejected);
  field("documentsExamined", traffic.examined);
  field("tableReads", traffic.table_reads);
  field("writtenKeys", traffic.written_keys);
  field("processorMicros", traffic.processor_micros);
  field("busiestPercent", traffic.busiest_percent);
}

inline constexpr size_t kSlices = 5;
inline constexpr int64_t kLeastBaseline = 10;  // Requests. With fewer, nothing is harm.

struct Verdict {
  bool harm = false;
  std::string reason;  // Without harm: what was slow all the same, if anything.
};

// Whether a slice holds enough to be judged. Slow reads must not hide behind quick writes.
bool IsTelling(const Traffic& before, const Traffic& slice);

// Of the last kSlices of `after`.
Verdict Judge(const Traffic& before, std::span<const Traffic> after);

}  // namespace underway::fleet
