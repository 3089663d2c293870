#include "fleet/brake.h"

#include <fmt/format.h>

#include <algorithm>

#include "bson/fields.h"
#include "client/connection.h"

namespace underway::fleet {
namespace {

constexpr double kWorse = 2;  // The factor, for latency, work and rejections alike.
constexpr int64_t kLeastSlowdownMicros = 250;
constexpr double kLeastRejectedShare = 0.01;
constexpr double kLeastExamined = 5;      // For each request.
constexpr double kLeastTableReads = 0.5;  // Likewise.
constexpr double kLeastKeys = 100;        // For each write, on all members together.
// In cores: what a member may use without any request.
constexpr double kMostIdleUse = 0.1;
constexpr double kIdleSlack = 0.02;
constexpr int64_t kFullPercent = 80;
constexpr double kCollapse = 10;
constexpr int64_t kLeastOfAKind = 3;         // In a slice, of reads and of writes,
constexpr double kLeastShareOfAKind = 0.01;  // unless they were so rare before.

double Ratio(int64_t a, int64_t b) {
  return static_cast<double>(a) / static_cast<double>(std::max<int64_t>(b, 1));
}

metrics::Distribution DistributionOf(bson::View buckets, std::string_view name) {
  metrics::Distribution distribution;
  size_t bucket = 0;
  for (const bson::Element& count : ToArray(Field(buckets, name))) {
    if (bucket < distribution.counts.size()) distribution.counts[bucket++] = ToInteger(count);
  }
  return distribution;
}

std::optional<std::string> Slowdown(const Traffic& before, const Traffic& after) {
  const struct {
    std::string_view name;
    int64_t was, is;
  } figures[] = {{"median read", before.reads.median, after.reads.median},
                 {"read p99", before.reads.p99, after.reads.p99},
                 {"median write", before.writes.median, after.writes.median},
                 {"write p99", before.writes.p99, after.writes.p99}};
  for (const auto& [name, was, is] : figures) {
    if (was == 0 || Ratio(is, was) < kWorse || is < was + kLeastSlowdownMicros) continue;
    return fmt::format("the {} went from {:.2f} to {:.2f} ms", name, Ratio(was, 1000),
                       Ratio(is, 1000));
  }
  // Requests that never end are in no histogram.
  const double expected =
      Ratio(before.requests, before.member_ms) * static_cast<double>(after.member_ms);
  if (after.knows_work && after.requests == 0 && expected > kCollapse)
    return "no request has ended";
  return std::nullopt;
}

std::optional<std::string> MoreWork(const Traffic& before, const Traffic& after) {
  const auto each = [&](int64_t Traffic::* count) {
    return std::pair(Ratio(before.*count, before.requests), Ratio(after.*count, after.requests));
  };
  if (const auto [was, is] = each(&Traffic::examined); is > kWorse * was + kLeastExamined) {
    return fmt::format("a request examines {:.0f} documents, not {:.0f}", is, was);
  }
  if (const auto [was, is] = each(&Traffic::table_reads); is > kWorse * was + kLeastTableReads) {
    return fmt::format("a request reads {:.1f} blocks from the disk, not {:.1f}", is, was);
  }
  const double had_keys = Ratio(before.written_keys, before.writes.count);
  const double keys = Ratio(after.written_keys, after.writes.count);
  if (after.writes.count > 0 && keys > kWorse * had_keys + kLeastKeys) {
    return fmt::format("a write stores {:.0f} keys, not {:.0f}", keys, had_keys);
  }
  // When requests get fewer, what a member does anyway must not pass for their work.
  const double fewer = 1 - std::min(1.0, Ratio(after.requests * before.member_ms,
                                               before.requests * after.member_ms));
  const double idle =
      fewer * std::min(Ratio(before.processor_micros, 1000 * before.member_ms), kMostIdleUse) +
      kIdleSlack;
  const auto [was, is] = each(&Traffic::processor_micros);
  if (is > kWorse * was + idle * Ratio(1000 * after.member_ms, after.requests)) {
    return fmt::format("a request computes for {:.2f} ms, not {:.2f}", is / 1000, was / 1000);
  }
  if (after.busiest_percent >= kFullPercent && before.busiest_percent < kFullPercent) {
    return fmt::format("requests now fill {}% of a member's cores", after.busiest_percent);
  }
  return std::nullopt;
}

Verdict JudgeSlice(const Traffic& before, const Traffic& after) {
  const bool knows_work = before.knows_work && after.knows_work;
  // One more, since a short baseline may have missed the usual ones.
  const double usual = Ratio(before.rejected + 1, before.requests);
  const double rejected = Ratio(after.rejected, after.requests);
  if (knows_work && after.rejected > 1 && rejected > kWorse * usual + kLeastRejectedShare) {
    return {true, fmt::format("{:.1f}% of requests fail, where {:.1f}% did",
                              100 * std::min(rejected, 1.0),
                              100 * Ratio(before.rejected, before.requests))};
  }
  const std::optional<std::string> slowdown = Slowdown(before, after);
  if (!slowdown) return {};
  if (!knows_work) return {true, *slowdown};
  const std::optional<std::string> cause = MoreWork(before, after);
  return {cause.has_value(), cause ? fmt::format("{}, and {}", *slowdown, *cause) : *slowdown};
}

}  // namespace

Reading Reading::Of(bson::View server_status) {
  const bson::View buckets = ToDocument(Field(server_status, "latencyBuckets"));
  const bson::View work =
      Optional(server_status, "requests", bson::ToDocument).value_or(bson::View());
  const auto count = [&](const char* name) { return bson::ExactInteger(work[name]).value_or(0); };
  return {
      .uptime_ms = ToInteger(Field(server_status, "uptimeMillis")),
      .process = ToInteger(Field(server_status, "pid")),
      .reads = DistributionOf(buckets, "reads"),
      .writes = DistributionOf(buckets, "writes"),
      .knows_work = !work.empty(),
      .rejected = count("rejected"),
      .examined = count("documentsExamined"),
      .table_reads = count("tableReads"),
      .written_keys = count("writtenKeys"),
      .processor_micros = static_cast<int64_t>(client::NumberIn(work, "processorSeconds") * 1e6),
      .cores = count("cores")};
}

Traffic Traffic::Between(const Readings& earlier, const Readings& later) {
  Traffic traffic;
  metrics::Distribution reads, writes;
  for (const auto& [address, now] : later) {
    const auto found = earlier.find(address);
    if (found == earlier.end()) continue;
    const Reading& then = found->second;
    if (then.process != now.process || then.uptime_ms > now.uptime_ms ||
        then.reads.Count() > now.reads.Count() || then.writes.Count() > now.writes.Count()) {
      continue;
    }
    for (size_t i = 0; i < reads.counts.size(); ++i) {
      reads.counts[i] += now.reads.counts[i] - then.reads.counts[i];
      writes.counts[i] += now.writes.counts[i] - then.writes.counts[i];
    }
    const int64_t ms = now.uptime_ms - then.uptime_ms;
    const int64_t micros = std::max<int64_t>(now.processor_micros - then.processor_micros, 0);
    traffic.member_ms += ms;
    traffic.knows_work = traffic.knows_work && now.knows_work;
    traffic.rejected += now.rejected - then.rejected;
    traffic.examined += now.examined - then.examined;
    traffic.table_reads += now.table_reads - then.table_reads;
    traffic.written_keys += now.written_keys - then.written_keys;
    traffic.processor_micros += micros;
    traffic.busiest_percent =
        std::max(traffic.busiest_percent, static_cast<int64_t>(Ratio(micros, 10 * ms * now.cores)));
  }
  traffic.requests = reads.Count() + writes.Count();
  traffic.reads = {reads.QuantileMicros(0.5), reads.QuantileMicros(0.99), reads.Count()};
  traffic.writes = {writes.QuantileMicros(0.5), writes.QuantileMicros(0.99), writes.Count()};
  return traffic;
}

bool IsTelling(const Traffic& before, const Traffic& slice) {
  const auto shows = [&](Traffic::Latency Traffic::* kind) {
    return (slice.*kind).count >= kLeastOfAKind ||
           Ratio((before.*kind).count, before.requests) < kLeastShareOfAKind;
  };
  return before.requests < kLeastBaseline || (shows(&Traffic::reads) && shows(&Traffic::writes));
}

Verdict Judge(const Traffic& before, std::span<const Traffic> after) {
  if (before.requests < kLeastBaseline) return {};
  size_t harmed = 0, slow = 0;
  Verdict harm, slowness;
  for (const Traffic& slice : after.last(std::min(after.size(), kSlices))) {
    Verdict verdict = JudgeSlice(before, slice);
    if (verdict.reason.empty()) continue;
    ++(verdict.harm ? harmed : slow);
    (verdict.harm ? harm : slowness) = std::move(verdict);
  }
  if (2 * harmed > kSlices) return harm;
  return 2 * slow > kSlices ? slowness : Verdict();
}

}  // namespace underway::fleet
