#include "bench/report.h"

#include <fmt/format.h>

#include <cmath>

#include "bson/fields.h"

namespace underway::bench {
namespace {

using namespace std::chrono_literals;
using client::NumberIn;

constexpr std::array kDirectionNames = {"read", "write"};
constexpr auto kWorstWindow = 10s;

double Millis(uint64_t micros) { return static_cast<double>(micros) / 1000; }

void AddPeriod(bson::Builder& out, std::string_view name, const Timeline& timeline, Deadline from,
               Deadline to) {
  AddWindow(out.Open(name), timeline.Between(from, to));
  out.Open("worstTenSecondsP99Ms");
  for (const Direction direction : kDirections) {
    out.Add(kDirectionNames[direction],
            Millis(timeline.P99s(direction, from, to, kWorstWindow).back()));
  }
  out.Close().Close();
}

// Percentiles of several seconds, or of several generators, can be made only from these.
void AddHistograms(bson::Builder& out, const Window& window) {
  out.Open("histograms");
  for (const Direction direction : kDirections) {
    out.Open(kDirectionNames[direction]);
    for (const auto& [micros, count] : window.latency[direction].Buckets()) {
      out.Add(std::to_string(micros), int64_t{count});
    }
    out.Close();
  }
  out.Close();
}

void AddJob(bson::Builder& out, const Timeline& timeline, const Results& results,
            const JobTimes& job) {
  out.PushOpen().Add("name", job.name);
  out.Add("startSecond", Seconds(job.began - timeline.start()).count());
  out.Add("liveSeconds", Seconds(job.live - job.began).count());
  out.Add("everywhereSeconds", Seconds(job.everywhere - job.began).count());
  out.Add("peakBacklog", job.peak_backlog);
  // A p99 depends on its window's length, so a job is judged against windows as long as itself.
  out.Open("normalP99Ms");
  for (const Direction direction : kDirections) {
    const std::vector<uint64_t> normal =
        timeline.P99s(direction, results.warm, results.before_end, job.everywhere - job.began);
    out.Add(kDirectionNames[direction], Millis(normal[(normal.size() - 1) / 2]));
  }
  out.Close();
  AddPeriod(out, "during", timeline, job.began, job.everywhere);
  AddPeriod(out, "after", timeline, job.everywhere, job.after_end);
  out.Close();
}

// Compactions lag behind writes, so a short run counts too few bytes.
void AddDisks(bson::Builder& out, const Timeline& timeline, const Results& results) {
  const Window window = timeline.Between(results.warm, results.before_end);
  const auto writes = static_cast<double>(window.answered[kWrite]);
  out.OpenArray("disks");
  for (const DiskUse& after : results.disks_before_end) {
    const auto before = std::ranges::find(results.disks_warm, after.member, &DiskUse::member);
    if (writes == 0 || before == results.disks_warm.end() || before->pid != after.pid) continue;
    const auto each = [&](int64_t DiskUse::* bytes) {
      return std::round(static_cast<double>(after.*bytes - (*before).*bytes) / writes);
    };
    out.PushOpen().Add("member", after.member);
    out.Add("writtenPerWrite", each(&DiskUse::written_bytes));
    out.Add("readPerWrite", each(&DiskUse::read_bytes)).Close();
  }
  out.Close();
}

std::string DisksText(bson::View report) {
  std::vector<double> written;
  for (const auto& disk : report["disks"].AsView()) {
    written.push_back(NumberIn(disk.value.AsView(), "writtenPerWrite"));
  }
  if (written.empty() || std::ranges::max(written) == 0) return "";  // Its files are in memory.
  return fmt::format("For each write before any job, members wrote {:.0f} bytes to disk.\n",
                     fmt::join(written, ", "));
}

void AddAudit(bson::Builder& out, const MemberAudit& audit) {
  out.PushOpen().Add("member", audit.address).Add("ok", audit.problem.empty());
  out.Add("documents", audit.documents).Add("firms", audit.firms).OpenArray("validIndexes");
  for (const std::string& index : audit.indexes) out.Push(index);
  out.Close().Close();
}

std::string PeriodText(std::string_view name, bson::View period) {
  std::string text = fmt::format("{:<8}{:>7.1f}{:>9.0f}", name, NumberIn(period, "seconds"),
                                 NumberIn(period, "perSecond"));
  for (const char* direction : kDirectionNames) {
    const bson::View latency = period[direction].AsView();
    text += fmt::format(" |{:>7.2f}{:>8.2f}{:>8.2f}{:>8.1f}", NumberIn(latency, "p50Ms"),
                        NumberIn(latency, "p99Ms"),
                        NumberIn(period["worstTenSecondsP99Ms"].AsView(), direction),
                        NumberIn(latency, "maxMs"));
  }
  return text + fmt::format(" |{:>7.1f}{:>7.0f}\n", NumberIn(period, "longestWritePauseMs"),
                            NumberIn(period, "longestApplyLagMs"));
}

std::string TrafficText(bson::View report) {
  constexpr std::string_view kLatencies = " |    p50     p99  p99/10s    max";
  std::string text =
      fmt::format("{:24} | {:30} | {:30} | longest, ms\n", "", "reads, ms", "writes, ms");
  text +=
      fmt::format("{:>15}{:>9}{}{} |  pause    lag\n", "seconds", "ops/s", kLatencies, kLatencies);
  text += PeriodText("before", report["before"].AsView());
  std::string summary;
  for (const bson::Element& element : report["jobs"].AsView()) {
    const bson::View job = element.value.AsView();
    const std::string_view name = job["name"].AsString();
    text += PeriodText(name.starts_with("index") ? "build" : "migrate", job["during"].AsView());
    summary += fmt::format("The {} was live after {:.2f} s, and on every member after {:.2f} s.\n",
                           name, NumberIn(job, "liveSeconds"), NumberIn(job, "everywhereSeconds"));
  }
  return text + "\n" + summary;
}

std::string GeneratorText(bson::View report) {
  const bson::View before = report["before"].AsView();
  const auto wait = [&](const char* direction) {
    return NumberIn(before[direction].AsView(), "sessionWaitP99Ms");
  };
  return fmt::format(
      "The generator used {:.1f} cores, and {:.1f} were stolen from its machine.\n"
      "Before any job, at p99, it sent {:.2f} ms late and waited {:.2f} ms for a session.\n",
      NumberIn(report, "generatorCores"), NumberIn(before, "stolenCores"),
      NumberIn(before, "generatorDelayP99Ms"), std::max(wait("read"), wait("write")));
}

std::string AuditText(bson::View audit) {
  if (!audit["ok"].AsBool()) return fmt::format("{}: FAILED\n", audit["member"].AsString());
  std::vector<std::string_view> indexes;
  for (const auto& index : audit["validIndexes"].AsView())
    indexes.push_back(index.value.AsString());
  return fmt::format("{}: {} invoices, the totals of {} firms match{}{}\n",
                     audit["member"].AsString(), audit["documents"].AsInt64(),
                     audit["firms"].AsInt64(),
                     indexes.empty() ? "" : "; valid indexes: ", fmt::join(indexes, ", "));
}

}  // namespace

void AddWindow(bson::Builder& out, const Window& window) {
  const double seconds = window.length.count();
  const auto rate = [&](uint64_t count) {
    return seconds == 0 ? 0 : std::round(static_cast<double>(count) / seconds);
  };
  out.Add("seconds", seconds);
  out.Add("perSecond", rate(window.answered[kRead] + window.answered[kWrite]));
  for (const Direction direction : kDirections) {
    const Histogram& latency = window.latency[direction];
    out.Open(kDirectionNames[direction]).Add("perSecond", rate(window.answered[direction]));
    out.Add("p50Ms", Millis(latency.Percentile(0.5)))
        .Add("p99Ms", Millis(latency.Percentile(0.99)));
    out.Add("p999Ms", Millis(latency.Percentile(0.999)));
    out.Add("sessionWaitP99Ms", Millis(window.session_wait[direction].Percentile(0.99)));
    out.Add("maxMs", Millis(latency.max())).Close();
  }
  out.Add("generatorDelayP99Ms", Millis(window.generator_delay.Percentile(0.99)));
  out.Add("stolenCores", seconds == 0 ? 0 : window.stolen / window.length);
  out.Add("longestWritePauseMs", window.longest_write_pause / 1ms);
  out.Add("longestApplyLagMs", window.longest_apply_lag / 1ms);
}

void AddCounts(bson::Builder& out, uint64_t checked, const Tally& tally, const Traffic& traffic) {
  out.Add("checked", checked).Add("wrong", tally.wrong.load()).Add("failed", tally.failed.load());
  out.Add("retried", tally.retried.load()).Add("unsent", traffic.unsent());
  out.Add("checkedByStatus", tally.by_status.load());
}

bson::Document Report(const Options& options, const SharedState& shared, const Traffic& traffic,
                      const Results& results) {
  const Timeline& timeline = traffic.timeline();
  const Tally& tally = shared.tally;
  std::vector<std::string> problems = tally.Examples();
  problems.insert(problems.end(), results.failures.begin(), results.failures.end());
  for (const MemberAudit& audit : results.audits) {
    if (!audit.problem.empty()) problems.push_back(audit.address + ": " + audit.problem);
  }
  const Window whole = timeline.Between(timeline.start(), Clock::now());

  bson::Builder out;
  out.Add("version", 1).Add("ok", problems.empty()).Add("underway", shared.peer.underway);
  out.Add("documents", int64_t{options.dataset.documents});
  out.Add("documentBytes", options.dataset.document_bytes);
  if (results.load) out.Add("loadSeconds", results.load->count());
  out.Add("offeredPerSecond", std::round(options.traffic.rate * shared.firms.share()));
  out.Add("startedAtMs", results.started_millis);
  out.Add("generatorCores", results.generator_cores);
  AddCounts(out, whole.answered[kRead] + whole.answered[kWrite], tally, traffic);
  out.OpenArray("problems");
  for (const std::string& problem : problems) out.Push(problem);
  AddPeriod(out.Close(), "before", timeline, results.warm, results.before_end);
  AddDisks(out, timeline, results);
  out.OpenArray("jobs");
  for (const JobTimes& job : results.jobs) AddJob(out, timeline, results, job);
  out.Close().OpenArray("audit");
  for (const MemberAudit& audit : results.audits) AddAudit(out, audit);
  out.Close().OpenArray("series");
  for (Deadline second = timeline.start(); second < results.ended; second += 1s) {
    const Window window = timeline.Between(second, std::min(second + 1s, results.ended));
    AddWindow(out.PushOpen(), window);
    if (options.histograms) AddHistograms(out, window);
    out.Close();
  }
  return out.Close().Finish();
}

std::string ReportText(bson::View report) {
  std::string text = "\n" + TrafficText(report);
  if (!report["loadSeconds"].missing()) {
    text += fmt::format("Loading took {:.1f} s. ", NumberIn(report, "loadSeconds"));
  }
  text += GeneratorText(report) + DisksText(report);
  text += fmt::format("{} answers checked: {} wrong, {} requests failed, {} attempts retried.\n",
                      report["checked"].AsInt64(), report["wrong"].AsInt64(),
                      report["failed"].AsInt64(), report["retried"].AsInt64());
  if (const int64_t unsent = report["unsent"].AsInt64(); unsent > 0) {
    text += fmt::format("The set fell behind: {} operations were due but never sent.\n", unsent);
  }
  for (const auto& audit : report["audit"].AsView()) text += AuditText(audit.value.AsView());
  for (const auto& problem : report["problems"].AsView()) {
    text += fmt::format("PROBLEM: {}\n", problem.value.AsString());
  }
  return text;
}

}  // namespace underway::bench
