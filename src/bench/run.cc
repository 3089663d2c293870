#include "bench/run.h"

#include <future>

#include "bench/report.h"
#include "bench/supervisor.h"
#include "bson/fields.h"
#include "bson/json.h"

namespace underway::bench {
namespace {

using client::Client;

bson::Document IndexOf(JobKind kind, const Options& options) {
  return bson::FromJson(
      kind == JobKind::kUnique
          ? R"({"name": "unique_due", "key": {"firm": 1, "status": 1, "due": 1, "number": 1},
                "unique": true})"
          : R"({"name": "due", "key": )" + options.index_key + "}");
}

Seconds CpuTime() { return Seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC); }

// Waits until the next tick after `length`, so that no tick belongs to two periods.
Deadline Pass(const Timeline& timeline, const Supervisor& supervisor, Deadline from,
              Seconds length) {
  using Ticks = std::chrono::duration<int64_t, std::deci>;
  static_assert(Ticks(1) == Timeline::kTick);
  const Deadline reached = supervisor.Await(from + std::chrono::round<Clock::duration>(length));
  const Deadline end = timeline.start() + std::chrono::ceil<Ticks>(reached - timeline.start());
  std::this_thread::sleep_until(end);
  return end;
}

// It asks from a thread of its own, so a member that hangs delays only the report.
std::future<std::vector<DiskUse>> AskDisks(Client& client, bool underway) {
  return std::async(std::launch::async, [topology = client.topology(), underway] {
    std::vector<DiskUse> disks;
    Client asker(topology);
    for (const client::Server& server : topology->Current().Members()) {
      if (!underway || !server.serves() || !topology->Current().Reaches(server.address)) continue;
      try {
        const bson::Document status =
            asker.RunOn(server.address, "admin", client::Command("serverStatus", 1).Finish());
        const bson::View engine = bson::ToDocument(bson::Field(status, "storageEngine"));
        disks.push_back({server.address, bson::ToInteger(bson::Field(status, "pid")),
                         bson::ToInteger(bson::Field(engine, "diskWrittenBytes")),
                         bson::ToInteger(bson::Field(engine, "diskReadBytes"))});
      } catch (const Error&) {
        continue;  // It is down, or of an earlier release, or the login may not ask.
      }
    }
    return disks;
  });
}

// Runs one job, and times it.
class JobRunner {
 public:
  JobRunner(Client& client, SharedState& shared, const Options& options, const Hooks& hooks)
      : client_(client), shared_(shared), options_(options), hooks_(hooks) {}

  JobTimes Run(JobKind kind) && {
    times_.began = Clock::now();
    kind == JobKind::kMigration ? Migrate() : Build(IndexOf(kind, options_));
    return times_;
  }

 private:
  void Build(bson::View index) {
    times_.name = "index " + bson::ToJson(index["key"]);
    hooks_.say("Building " + times_.name + Limit());
    std::optional<int64_t> id;
    if (shared_.peer.underway) {
      id = client::StartBuild(client_, shared_.ns, index, options_.docs_per_second);
      if (index["name"].AsString() == kDueIndex) shared_.hint_time = client_.clock().time();
    }
    // Timed by the calls that any application would make, whatever the server.
    auto timer = std::async(std::launch::async, [&] {
      Client client(client_.topology());
      CreateIndex(client, shared_.ns, index);
      times_.live = Clock::now();
      AwaitIndexEverywhere(client, shared_, index);
      times_.everywhere = Clock::now();
    });
    if (id) client::AwaitJob(client_, *id, [&](const auto& members) { Observe(*id, members); });
    timer.get();
  }

  void Migrate() {
    const auto stats = client::Command("collStats", shared_.ns.collection).Finish();
    const bson::Document reply = client_.Run(shared_.ns.database, stats);
    const int to = bson::ToInteger(bson::Field(reply, "storageFormat")) == 1 ? 2 : 1;
    times_.name = fmt::format("migration to format {}", to);
    hooks_.say("Starting the " + times_.name + Limit());
    const auto id = client::StartMigration(client_, shared_.ns, to, to == 2 ? "firm" : "",
                                           options_.docs_per_second);
    if (!id) Fail(Code::kOperationFailed, "the {} did not start", times_.name);
    times_.live = kNoDeadline;
    client::AwaitJob(client_, *id, [&](const client::SetJobs& members) {
      times_.everywhere = Clock::now();
      const size_t switched = CountIn("waiting", members, *id) + CountIn("done", members, *id);
      if (2 * switched > members.size()) {
        times_.live = std::min(times_.live, times_.everywhere);
      }
      Observe(*id, members);
    });
  }

  void Observe(int64_t id, const client::SetJobs& members) {
    for (const client::MemberJobs& member : members) {
      const auto backlog = static_cast<int64_t>(client::NumberIn(member.Find(id), "backlog"));
      times_.peak_backlog = std::max(times_.peak_backlog, backlog);
    }
    hooks_.job(id, members);
  }

  std::string Limit() const {
    if (options_.docs_per_second == 0) return "";
    return fmt::format(", limited to {} documents a second", options_.docs_per_second);
  }

  Client& client_;
  SharedState& shared_;
  const Options& options_;
  const Hooks& hooks_;
  JobTimes times_;
};

// A step that fails must not cost the report of the traffic. Returns whether it succeeded.
bool Survive(Results& results, std::string_view name, const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const Error& error) {
    results.failures.push_back(fmt::format("{} failed: {}", name, error.what()));
    return false;
  }
}

void RequireSupport(const Options& options, bool underway) {
  if (underway) return;
  if (options.docs_per_second > 0 || std::ranges::count(options.jobs, JobKind::kMigration) > 0) {
    Fail(Code::kCommandNotSupported, "only Underway can migrate, or limit a job's rate");
  }
}

}  // namespace

std::optional<Seconds> SetUp(Client& client, SharedState& shared, const LoadOptions& options,
                             const Hooks& hooks) {
  shared.peer = {.replicated = client.IsReplicated(), .underway = client.IsUnderway()};
  const Dataset& dataset = shared.invoices.dataset();
  hooks.say(fmt::format("Preparing {} invoices of {} bytes in {}", dataset.documents,
                        dataset.document_bytes, shared.ns.Full()));
  const Deadline began = Clock::now();
  if (!Prepare(client, shared, options, hooks.loading)) return std::nullopt;
  return Clock::now() - began;
}

bson::Document Run(Client& client, const Options& options, const Hooks& hooks) {
  RequireSupport(options, client.IsUnderway());
  if (const std::string& member = options.traffic.read_from;
      !member.empty() && std::ranges::count(client.topology()->Settled().servers, member,
                                            &client::Server::address) == 0) {
    Fail(Code::kInvalidOptions, "{} is not a member of the set", member);
  }
  SharedState shared(options.ns, options.dataset, options.part);
  Results results{.load = SetUp(client, shared, options.load, hooks)};
  const bool first = options.part.index == 0;
  for (const JobKind kind : {JobKind::kIndex, JobKind::kUnique}) {
    // Without a job of its own, it may be joining a build that another command began.
    if (first && !options.jobs.empty())
      DropIndexIfPresent(client, shared.ns, IndexOf(kind, options));
  }

  Traffic traffic(client, shared, options.traffic,
                  std::chrono::sys_seconds(std::chrono::seconds(options.start_at)));
  // Only now, since scripts time themselves by it, and connecting with TLS takes seconds.
  hooks.say(options.traffic.rate == 0
                ? fmt::format("Starting traffic, flat out on {} sessions", options.traffic.sessions)
                : fmt::format("Starting traffic at {} operations a second", options.traffic.rate));
  const Timeline& timeline = traffic.timeline();
  Supervisor supervisor(traffic, shared.tally, options.files);
  results.started_millis = WallMillis();
  const Seconds cpu_before = CpuTime();
  results.warm = Pass(timeline, supervisor, timeline.start(), options.warm_up);
  auto disks_warm = AskDisks(client, shared.peer.underway);
  results.ended = results.before_end = Pass(timeline, supervisor, results.warm, options.before);
  auto disks_before_end = AskDisks(client, shared.peer.underway);
  for (const JobKind kind : first ? options.jobs : std::vector<JobKind>()) {
    if (!Survive(results, "the job", [&] {
          results.jobs.push_back(JobRunner(client, shared, options, hooks).Run(kind));
        })) {
      results.ended = Pass(timeline, supervisor, Clock::now(), {});
      break;
    }
    results.ended = Pass(timeline, supervisor, Clock::now(), options.after);
    results.jobs.back().after_end = results.ended;
  }
  results.generator_cores = (CpuTime() - cpu_before) / (Clock::now() - timeline.start());
  traffic.Stop();
  supervisor.Stop();
  results.disks_warm = disks_warm.get();
  results.disks_before_end = disks_before_end.get();

  if (options.audit) {
    hooks.say("Comparing each firm's totals with the generator's, and validating, on every member");
    Survive(results, "the audit", [&] { results.audits = Audit(client, shared, first); });
  }
  return Report(options, shared, traffic, results);
}

}  // namespace underway::bench
