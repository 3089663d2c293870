// Runs the deterministic simulator over a range of seeds. tests/README.md describes it.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <csignal>
#include <mutex>
#include <thread>
#include <vector>

#include "sim/simulation.h"

namespace underway::sim {
namespace {

constexpr uint64_t kReplayEvery = 50;         // These seeds run twice, and must run alike.
constexpr uint64_t kSeedsForCoverage = 5000;  // Fewer cannot be expected to reach everything.
constexpr uint64_t kMaxFailuresShown = 10;

struct Plan {
  uint64_t first = 1;
  uint64_t seeds = kSeedsForCoverage;
  size_t members = 0;
  unsigned threads = std::max(1U, std::thread::hardware_concurrency());
  bool trace = false;
};

// Names the seed when a CHECK fails.
thread_local std::array<char, 64> abort_notice;

void OnAbort(int) {
  const std::string_view notice(abort_notice.data());
  _exit(write(STDERR_FILENO, notice.data(), notice.size()) < 0 ? 2 : 1);
}

class Campaign {
 public:
  explicit Campaign(const Plan& plan) : plan_(plan) {}

  void Work() {
    for (uint64_t taken = next_++; taken < plan_.seeds; taken = next_++) {
      const uint64_t seed = plan_.first + taken;
      *fmt::format_to(abort_notice.data(), "seed {} aborted\n", seed) = '\0';
      Result result = Simulate(seed, plan_.members, plan_.trace);
      if (seed % kReplayEvery == 0 &&
          Simulate(seed, plan_.members, false).digest != result.digest) {
        result.violation = "the run did not replay exactly";
      }
      Record(seed, result);
    }
  }

  bool Report(double seconds) const {
    fmt::print("{}\n{} seeds from {}: {} failed, digest {:016x}, {:.1f} s\n", coverage_.Report(),
               plan_.seeds, plan_.first, failures_, digest_, seconds);
    const bool thin = plan_.seeds >= kSeedsForCoverage && coverage_.HasZero();
    if (thin) fmt::print("a count above is zero, so something went untested\n");
    return failures_ == 0 && !thin;
  }

 private:
  void Record(uint64_t seed, const Result& result) {
    const std::lock_guard lock(mutex_);
    coverage_.Add(result.coverage);
    digest_ += result.digest;
    if (result.violation.empty() || ++failures_ > kMaxFailuresShown) return;
    fmt::print("seed {}: {}\n  replay: simulate --first {} --seeds 1 --members {} --trace\n", seed,
               result.violation, seed, plan_.members);
    std::fflush(stdout);
  }

  const Plan plan_;
  std::atomic<uint64_t> next_ = 0;
  std::mutex mutex_;
  Coverage coverage_;
  uint64_t digest_ = 0;
  uint64_t failures_ = 0;
};

bool Run(const Plan& plan) {
  std::signal(SIGABRT, OnAbort);
  const auto began = std::chrono::steady_clock::now();
  Campaign campaign(plan);
  {
    std::vector<std::jthread> workers(plan.trace ? 1 : plan.threads);
    for (std::jthread& worker : workers) worker = std::jthread([&] { campaign.Work(); });
  }
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  return campaign.Report(took.count());
}

}  // namespace
}  // namespace underway::sim

int main(int argc, char** argv) {
  underway::sim::Plan plan;
  CLI::App app("Runs consensus and job coordination under seeded faults, and checks P1 to P6");
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", plan.seeds, "How many seeds to run");
  app.add_option("--first", plan.first, "The first seed");
  app.add_option("--members", plan.members, "The size of the set; 0 takes turns among the rest")
      ->check(CLI::IsMember({0, 3, 5, 6, 7}));
  app.add_option("--threads", plan.threads, "Seeds run at once")->check(CLI::Range(1, 1024));
  app.add_flag("--trace", plan.trace, "Print every fault, message and change of role");
  CLI11_PARSE(app, argc, argv);
  if (plan.trace) std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return underway::sim::Run(plan) ? 0 : 1;
}
