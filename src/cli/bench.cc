// `underway bench`: the load generator's command line.
#include "cli/bench.h"

#include <CLI/CLI.hpp>

#include "bench/queries.h"
#include "bench/report.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace underway::cli {
namespace {

using bench::JobKind;
using bench::Reads;

const std::map<std::string, std::vector<JobKind>> kJobs = {{"none", {}},
                                                           {"index", {JobKind::kIndex}},
                                                           {"unique", {JobKind::kUnique}},
                                                           {"migrate", {JobKind::kMigration}}};
const std::map<std::string, Reads> kReads = {
    {"spread", Reads::kSpread}, {"causal", Reads::kCausal}, {"leader", Reads::kLeader}};
const std::map<std::string, bench::Ids> kIds = {{"integer", bench::Ids::kInteger},
                                                {"objectid", bench::Ids::kObjectId},
                                                {"random", bench::Ids::kRandom}};
// The share of updates, in traffic that only writes.
const std::map<std::string, double> kMixes = {{"half-inserts", 0.5}, {"small-updates", 0.9}};

void AddSeconds(CLI::App& command, const std::string& name, bench::Seconds& value,
                const std::string& help) {
  const auto set = [&value](double seconds) { value = bench::Seconds(seconds); };
  command.add_option_function<double>(name, set, help)
      ->check(CLI::Range(0.0, 86400.0))
      ->default_str(fmt::to_string(value.count()));
}

class Bench : public SetOptions {
 public:
  void AddTo(CLI::App& command) {
    SetOptions::AddTo(command);
    auto* load_only = command.add_flag("--load-only", load_only_, "Load the data, and stop");
    command
        .add_flag("--queries", queries_, "Instead of traffic, time each kind of query and update")
        ->excludes(load_only);
    command.option_defaults()->group("Data");
    AddData(command);
    command.option_defaults()->group("Traffic");
    AddTraffic(command);
    command.option_defaults()->group("Schedule");
    AddSchedule(command);
  }

  bool Run() {
    options_.ns = ParseNamespace(ns_);
    for (const std::string& job : jobs_) {
      std::ranges::copy(kJobs.at(job), std::back_inserter(options_.jobs));
    }
    options_.traffic.mix.reads = kReads.at(reads_);
    options_.dataset.ids = kIds.at(ids_);
    if (queries_ && (ids_ != "integer" || options_.dataset.indexes != 1)) {
      throw CLI::ValidationError("--queries takes neither --ids nor --indexes");
    }
    if (!mix_.empty()) {
      options_.traffic.mix.write_share = 1;
      options_.traffic.mix.update_share = kMixes.at(mix_);
    }
    if (options_.part.index >= options_.part.count ||
        options_.part.count > options_.dataset.firms) {
      throw CLI::ValidationError("--part must be below --parts, which must not exceed --firms");
    }
    options_.load.reads_back = !load_only_;
    options_.load.read_from = options_.traffic.read_from;
    client::Client client(Uri());
    ProgressDisplay display;
    const bench::Hooks hooks = ProgressOn(display, options_.dataset);
    if (load_only_) {
      bench::SharedState shared(options_.ns, options_.dataset, {});
      const double seconds =
          bench::SetUp(client, shared, options_.load, hooks).value_or(bench::Seconds()).count();
      Print(client::Command("ok", true).Add("loadSeconds", seconds).Finish(),
            fmt::format("Loading took {:.1f} s.\n", seconds));
      return true;
    }
    const bson::Document report =
        (queries_ ? bench::TimeQueries : bench::Run)(client, options_, hooks);
    Print(report, (queries_ ? bench::QueriesText : bench::ReportText)(report));
    return report["ok"].AsBool();
  }

 private:
  void AddData(CLI::App& command) {
    bench::Dataset& dataset = options_.dataset;
    command.add_option("--collection", ns_, "DATABASE.COLLECTION; an earlier run's is replaced");
    command.add_option("--documents", dataset.documents, "Invoices to load")
        ->check(CLI::Range(1, 2'000'000'000));
    command.add_option("--document-bytes", dataset.document_bytes, "The size of each")
        ->check(CLI::Range(bench::Dataset::kMinDocumentBytes, 1'000'000));
    command.add_option("--firms", dataset.firms, "Firms, with Zipf skew")
        ->check(CLI::Range(1, 1'000'000));
    command.add_option("--ids", ids_, "What _id is: integer, objectid or random")
        ->check(CLI::IsMember(kIds));
    command.add_option("--indexes", dataset.indexes, "Indexes besides _id's and the job's")
        ->check(CLI::Range(1, bench::Dataset::kMaxIndexes));
    command.add_option("--seed", dataset.seed, "Decides the data and the requests");
    command.add_flag("--reuse", options_.load.reuse, "Keep the data of an earlier run, if any");
    command.add_option("--format", options_.load.format, "The storage format to load into")
        ->check(CLI::Range(1, 2));
    command.add_option("--load-threads", options_.load.threads, "Connections that load")
        ->check(CLI::Range(1, 256));
  }

  void AddTraffic(CLI::App& command) {
    bench::TrafficOptions& traffic = options_.traffic;
    command.add_option("--rate", traffic.rate, "Operations a second, open loop; 0 is closed loop")
        ->check(CLI::Range(0.0, 1e7));
    command
        .add_option("--rate-file", options_.files.rate,
                    "Read every second: a number replaces --rate, and \"stop\" ends the waits")
        ->check(LocalPath);
    command
        .add_option("--progress-file", options_.files.progress,
                    "Gets a line of JSON about the traffic every ten seconds")
        ->check(LocalPath);
    command.add_flag("--histograms", options_.histograms,
                     "Add each second's histograms of latency to the JSON");
    command.add_option("--sessions", traffic.sessions, "Operations in flight, at most")
        ->check(CLI::Range(2, 100'000));
    command.add_option("--threads", traffic.threads, "Threads that drive them")
        ->check(CLI::Range(1, 256));
    command
        .add_option("--multiplex", traffic.multiplex_micros,
                    "Share connections as a proxy would, and send every so many microseconds")
        ->check(CLI::Range(0, 10'000));
    command.add_option("--write-share", traffic.mix.write_share, "The fraction that are writes")
        ->check(CLI::Range(0.0, 1.0));
    command
        .add_option("--status-share", traffic.mix.status_share,
                    "The fraction of reads that the job's index answers; half are hinted")
        ->check(CLI::Range(0.0, 1.0));
    command
        .add_option("--update-share", traffic.mix.update_share,
                    "The fraction of writes that update")
        ->check(CLI::Range(0.0, 1.0));
    command
        .add_option("--mix", mix_, "Only writes: half-inserts, or small-updates for 90% of those")
        ->check(CLI::IsMember(kMixes))
        ->excludes("--write-share", "--update-share");
    command.add_option("--by-id-share", traffic.mix.by_id_share, "The fraction of reads by _id")
        ->check(CLI::Range(0.0, 1.0));
    command
        .add_option("--pick-from", traffic.mix.pick_from,
                    "Pick evenly among this fraction of the newest invoices; 0 favours the newest")
        ->check(CLI::Range(0.0, 1.0));
    command.add_option("--request-seed", traffic.mix.seed,
                       "Changes the requests, but not the data");
    command.add_flag("--balance", traffic.mix.balanced, "Delete as many invoices as are inserted");
    command
        .add_option("--reads", reads_,
                    "spread over the members; causal, likewise in sessions; leader")
        ->check(CLI::IsMember(kReads));
    command.add_option("--read-from", traffic.read_from,
                       "HOST:PORT of the only member to read from");
    command
        .add_option("--parts", options_.part.count, "Generators that share --rate and the firms")
        ->check(CLI::Range(1, 64));
    command.add_option("--part", options_.part.index, "Which of them this is; part 0 runs the job")
        ->check(CLI::NonNegativeNumber);
  }

  void AddSchedule(CLI::App& command) {
    command.add_option("--start-at", options_.start_at,
                       "When traffic begins, in seconds since 1970");
    AddSeconds(command, "--warm-up", options_.warm_up, "Seconds of traffic that are not measured");
    AddSeconds(command, "--seconds", options_.before, "Seconds of normal traffic, before the job");
    command
        .add_option("--job", jobs_,
                    "What runs under the traffic, in turn: index, unique, migrate or none")
        ->delimiter(',')
        ->check(CLI::IsMember(kJobs));
    command.add_option("--index-key", options_.index_key, "The key of --job index, as JSON");
    AddRateLimit(command, options_.docs_per_second);
    AddSeconds(command, "--after", options_.after, "Seconds of traffic after the job");
    command.add_flag_callback(
        "--no-audit", [this] { options_.audit = false; }, "Skip the final totals and validation");
  }

  bench::Options options_;
  std::string ns_ = options_.ns.Full();
  std::vector<std::string> jobs_ = {"index"};
  std::string ids_ = "integer";
  std::string mix_;
  std::string reads_ = "spread";
  bool load_only_ = false;
  bool queries_ = false;
};

}  // namespace

bench::Hooks ProgressOn(ProgressDisplay& display, const bench::Dataset& dataset) {
  return {
      .say = [&display](const std::string& text) { display.Say(text); },
      .loading =
          [&display, total = dataset.documents](uint64_t stored) {
            const double percent = 100.0 * static_cast<double>(stored) / total;
            display.Show({{{"loading", Bar(percent)}, stored < total ? "loading" : "done"}});
          },
      .job = [&display](int64_t id,
                        const client::SetJobs& members) { display.ShowJob(id, members); },
  };
}

void AddBench(CLI::App& app) {
  Add<Bench>(app, "bench",
             "Measure any MongoDB-protocol set through an index build, checking every answer");
}

}  // namespace underway::cli
