// One benchmark: load, traffic, jobs under that traffic, and the audit.
#pragma once

#include <functional>
#include <vector>

#include "bench/load.h"
#include "bench/supervisor.h"
#include "bench/traffic.h"
#include "client/jobs.h"

namespace underway::bench {

enum class JobKind : uint8_t {
  kIndex,      // {firm, status, due}
  kUnique,     // {firm, status, due, number}, unique
  kMigration,  // To the format that the collection does not have.
};

struct Options {
  client::Namespace ns{"bench", "invoices"};
  Dataset dataset;
  Part part;
  LoadOptions load;
  TrafficOptions traffic;
  SupervisorFiles files;
  int64_t start_at = 0;  // Seconds since 1970, so that generators on several machines agree.
  Seconds warm_up{3};
  Seconds before{10};         // Of normal traffic, against which the jobs' is measured.
  Seconds after{1};           // Of traffic after each job.
  std::vector<JobKind> jobs;  // One after another. Only the first generator runs them.
  std::string index_key = R"({"firm": 1, "status": 1, "due": 1})";  // Of JobKind::kIndex.
  int64_t docs_per_second = 0;
  bool audit = true;
  bool histograms = false;  // In the report, for each second.
};

// `say` and `job` are called on the thread that calls Run.
struct Hooks {
  std::function<void(const std::string&)> say;
  LoadProgress loading;
  std::function<void(int64_t id, const client::SetJobs&)> job;
};

// The part that every kind of benchmark begins with. Returns the seconds spent loading, if any.
std::optional<Seconds> SetUp(client::Client& client, SharedState& shared,
                             const LoadOptions& options, const Hooks& hooks);

// Returns the report that report.h describes.
bson::Document Run(client::Client& client, const Options& options, const Hooks& hooks);

}  // namespace underway::bench
