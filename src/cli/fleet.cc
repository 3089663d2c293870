// `underway fleet`: the same work on every set of a file.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/fleet_file.h"
#include "cli/rollout.h"
#include "cli/statement_task.h"
#include "cli/status.h"
#include "cli/tasks.h"
#include "mirror/state.h"

namespace underway::cli {
namespace {

using namespace std::chrono_literals;
using client::Client;
using client::Command;
using State = Rollout::State;

struct FleetOptions : CommonOptions {
  void AddTo(CLI::App& command) {
    command.add_option("--sets", path, "A file with one set's URI on each line")
        ->required()
        ->check(CLI::ExistingFile);
    CommonOptions::AddTo(command);
  }

  std::vector<client::Uri> Sets() const {
    std::vector<client::Uri> sets = ReadFleet(path);
    for (client::Uri& set : sets) set = WithPassword(std::move(set));
    return sets;
  }

  std::string path;
};

// The mean over the members that answer: in a migration the slowest is still waiting for its turn.
double MeanPercent(const client::SetJobs& members, int64_t id) {
  double sum = 0;
  int count = 0;
  for (const client::MemberJobs& member : members) {
    if (!member.error.empty()) continue;
    sum += client::NumberIn(member.Find(id), "percent");
    ++count;
  }
  return sum / std::max(count, 1);
}

Row StatusRow(const SetStatus& status) {
  std::vector<std::string> jobs;
  for (const auto& [id, job] : client::JobsById(status.jobs, false)) {
    jobs.push_back(
        fmt::format("{} at {:.0f}%", JobTitle(job), std::floor(MeanPercent(status.jobs, id))));
  }
  const auto serving = std::ranges::count_if(
      status.members, [](const auto& member) { return member.server.serves(); });
  return {std::string(status.Health()), fmt::format("{} of {}", serving, status.members.size()),
          status.leader, fmt::to_string(fmt::join(jobs, "; "))};
}

struct FleetStatus : FleetOptions {
  bool Run() const {
    const std::vector<client::Uri> sets = Sets();
    std::vector<bson::Document> documents(sets.size());
    std::vector<Row> rows(sets.size());
    std::vector<std::jthread> threads;
    threads.reserve(sets.size());
    for (size_t i = 0; i < sets.size(); ++i) {
      threads.emplace_back([&, i] {
        try {
          Client client(sets[i]);
          const SetStatus status = SetStatus::Of(client);
          documents[i] = status.ToDocument();
          rows[i] = StatusRow(status);
        } catch (const Error& error) {
          documents[i] = Command("ok", false).Add("error", error.what()).Finish();
          rows[i] = {"UNKNOWN", error.what()};
        }
        rows[i].insert(rows[i].begin(), SetName(sets[i]));
      });
    }
    threads.clear();

    const bool ok =
        std::ranges::all_of(documents, [](const auto& set) { return set["ok"].AsBool(); });
    bson::Builder result = Command("ok", ok);
    result.OpenArray("sets");
    for (size_t i = 0; i < sets.size(); ++i) {
      result.PushOpen().Add("name", SetName(sets[i])).AddAll(documents[i]).Close();
    }
    rows.insert(rows.begin(), {"SET", "STATE", "SERVING", "LEADER", "JOBS"});
    Print(result.Close().Finish(), Table(rows));
    return ok;
  }
};

// Runs a task on every set, each on a thread of its own, as a Rollout allows.
class RolloutRunner {
 public:
  using Work = std::function<bson::Document(Client&, const TaskObserver&)>;

  // With `skipped`, a second run would repeat the work, so it must leave out those sets too.
  RolloutRunner(const std::vector<client::Uri>& uris, size_t width,
                std::optional<std::vector<std::string>> skipped)
      : rollout_(uris.size(), width), skipped_(std::move(skipped)) {
    for (const client::Uri& uri : uris) sets_.push_back({uri});
  }

  // With `follows_moves`, the work is done again wherever data has arrived since it began.
  bool Run(const Work& work, bool follows_moves, const CommonOptions& options) {
    follows_moves_ = follows_moves;
    std::vector<std::jthread> threads;
    threads.reserve(sets_.size());
    for (size_t i = 0; i < sets_.size(); ++i) threads.emplace_back([&, i] { RunOne(i, work); });
    ProgressDisplay display;
    std::unique_lock lock(mutex_);
    while (!changed_.wait_for(lock, 200ms, [&] { return rollout_.Finished(); })) {
      display.Show(Progress());
    }
    lock.unlock();
    display.Show({});
    while (follows_moves && rollout_.Count(State::kDone) == sets_.size() && Repeat(work, display)) {
    }
    return Conclude(options);
  }

 private:
  struct Set {
    client::Uri uri;
    double percent = 0;
    bson::Document result;
    std::string error;
    std::optional<bson::Document> arrivals;  // As its work began, if the user may read them.
  };

  static std::optional<bson::Document> ArrivalsIn(Client& client) try {
    return mirror::Arrivals(client);
  } catch (const Error& error) {
    if (error.code() != Code::kUnauthorized) throw;
    return std::nullopt;
  }

  // A firm escapes the work if it moves from a set that has not done it to one that has. None can
  // have, if after all the work no set shows an arrival since it began. Returns whether one did.
  bool Repeat(const Work& work, ProgressDisplay& display) {
    bool repeated = false;
    for (size_t i = 0; i < sets_.size(); ++i) {
      Set& set = sets_[i];
      try {
        Client client(set.uri);
        const std::optional<bson::Document> now = ArrivalsIn(client);
        if (!now) {
          display.Say(
              fmt::format("Without the right to read admin, this cannot tell whether a firm has "
                          "moved to {} meanwhile.",
                          SetName(set.uri)));
        }
        if (std::exchange(set.arrivals, now) == now) continue;
        display.Say(fmt::format("Data has moved to {} meanwhile, so it runs there again.",
                                SetName(set.uri)));
        set.result =
            work(client, {[](const std::string&) {}, [](int64_t, const client::SetJobs&) {}});
        repeated = true;
      } catch (const Error& error) {
        set.error = error.what();
        rollout_.Report(i, State::kFailed);
        return false;
      }
    }
    return repeated;
  }

  void RunOne(size_t index, const Work& work) {
    Set& set = sets_[index];
    const auto show = [&](int64_t id, const client::SetJobs& members) {
      const std::lock_guard lock(mutex_);
      set.percent = MeanPercent(members, id);
    };
    State outcome = State::kDone;
    bool began = false;  // From then on, the work itself may be what took the set away.
    try {
      Queue(index);
      if (!AwaitTurn(index)) return;
      Client client(set.uri);
      client.Leader();
      if (follows_moves_) set.arrivals = ArrivalsIn(client);
      began = true;
      set.result = work(client, {[](const std::string&) {}, show});
    } catch (const Error& error) {
      set.error = error.what();
      outcome = !began && client::MayRetry(error) ? State::kUnreachable : State::kFailed;
    }
    const std::lock_guard lock(mutex_);
    rollout_.Report(index, outcome);
    changed_.notify_all();
  }

  // It hangs up, since the turn may be hours away. That comes last: it can wait for a frozen
  // member.
  void Queue(size_t index) {
    Client client(sets_[index].uri);
    client.Leader();
    const std::lock_guard lock(mutex_);
    rollout_.Report(index, State::kWaiting);
    changed_.notify_all();
  }

  bool AwaitTurn(size_t index) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return rollout_.state(index) != State::kWaiting; });
    return rollout_.state(index) == State::kWorking;
  }

  std::string Summary() const {
    std::vector<std::string> counts;
    for (const State state : {State::kFailed, State::kUnreachable, State::kSkipped}) {
      if (const size_t count = rollout_.Count(state)) {
        counts.push_back(fmt::format(", {} {}", count, Rollout::Name(state)));
      }
    }
    return fmt::format("{} of {} sets done{}", rollout_.Count(State::kDone), sets_.size(),
                       fmt::join(counts, ""));
  }

  std::vector<ProgressDisplay::Line> Progress() const {
    std::vector<ProgressDisplay::Line> lines = {{{Summary()}, "summary"}};
    for (size_t i = 0; i < sets_.size(); ++i) {
      if (rollout_.state(i) != State::kWorking) continue;
      const double percent = sets_[i].percent;
      lines.push_back({{SetName(sets_[i].uri), Bar(percent)}, "working"});
    }
    return lines;
  }

  std::string Advice() const {
    std::vector<std::string> done = skipped_.value_or(std::vector<std::string>());
    for (size_t i = 0; skipped_ && i < sets_.size(); ++i) {
      if (rollout_.state(i) == State::kDone) done.push_back(SetName(sets_[i].uri));
    }
    if (done.empty()) return ". Run this again to continue.\n";
    return Printable(
               fmt::format(". To continue, run this again with --skip {}", fmt::join(done, ","))) +
           "\n";
  }

  bool Conclude(const CommonOptions& options) const {
    const bool ok = rollout_.Count(State::kDone) == sets_.size();
    bson::Builder result = Command("ok", ok);
    result.OpenArray("sets");
    std::vector<Row> rows;
    for (size_t i = 0; i < sets_.size(); ++i) {
      const Set& set = sets_[i];
      const std::string state(Rollout::Name(rollout_.state(i)));
      result.PushOpen().Add("name", SetName(set.uri)).Add("state", state).AddAll(set.result);
      if (!set.error.empty()) result.Add("error", set.error);
      result.Close();
      rows.push_back({SetName(set.uri), state, set.error});
    }
    options.Print(result.Close().Finish(), Table(rows) + Summary() + (ok ? ".\n" : Advice()));
    return ok;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  Rollout rollout_;
  std::optional<std::vector<std::string>> skipped_;
  std::vector<Set> sets_;
  bool follows_moves_ = false;
};

template <class Task>
struct FleetTask : FleetOptions {
  void AddTo(CLI::App& command) {
    task.AddTo(command);
    FleetOptions::AddTo(command);
    command.add_option("--parallel", width, "How many sets work at once, after the canary")
        ->check(CLI::PositiveNumber);
    if constexpr (kMayRepeat) {
      command.add_option("--skip", skipped, "The sets that an earlier run has finished")
          ->delimiter(',')
          ->allow_extra_args(false);
    }
  }

  bool Run() const {
    task.Check();
    const auto work = [this](Client& client, const TaskObserver& observer) {
      return task.Run(client, observer, true);
    };
    std::vector<client::Uri> sets = Sets();
    for (const std::string& name : std::set(skipped.begin(), skipped.end())) {
      if (std::erase_if(sets, [&](const client::Uri& set) { return SetName(set) == name; }) == 0) {
        throw CLI::ValidationError("--skip", "the file has no set " + Printable(name));
      }
    }
    bool repeats = false;
    if constexpr (kMayRepeat) repeats = task.Repeats();
    return RolloutRunner(sets, width, repeats ? std::optional(skipped) : std::nullopt)
        .Run(work, /*follows_moves=*/std::is_base_of_v<DeleteTask, Task>, *this);
  }

  static constexpr bool kMayRepeat = std::is_same_v<Task, ReplaceTask>;

  Task task;
  size_t width = 4;
  std::vector<std::string> skipped;
};

}  // namespace

void AddFleet(CLI::App& app) {
  CLI::App& fleet = AddSubcommand(app, "fleet", "Work on many sets: a canary first, then the rest");
  Add<FleetStatus>(fleet, "status", "Show every set; fails unless all are healthy");
  CLI::App& index = AddSubcommand(fleet, "index", "Indexes on every set");
  Add<FleetTask<IndexTask>>(index, "create",
                            "Build an index on every set, stopping at the first failure");
  Add<FleetTask<ReplaceTask>>(index, "replace",
                              "Replace an index on every set, stopping at the first failure");
  Add<FleetTask<MigrationTask>>(fleet, "migrate",
                                "Migrate every set, stopping at the first failure");
  Add<FleetTask<UpdateTask>>(fleet, "update",
                             "Update documents on every set, stopping at the first failure");
  Add<FleetTask<DeleteTask>>(fleet, "delete",
                             "Delete documents on every set, stopping at the first failure");
}

}  // namespace underway::cli
