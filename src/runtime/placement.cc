#include "runtime/placement.h"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>
#include <vector>

#include "runtime/workers.h"

namespace underway::runtime {
namespace {

constexpr std::chrono::milliseconds kLookInterval{100};
constexpr std::chrono::seconds kJudgeInterval{1};
// Of all its cores.
constexpr double kLeastOwnUse = 0.3;
constexpr double kMostForeignUse = 0.05;
// Of one core, for a thread of upkeep that wants one.
constexpr double kUpkeepThreadFloor = 0.25;
constexpr std::chrono::milliseconds kStarvedFor{250};

Seconds UseOf(const cpu_set_t& cores) {
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum of all.
  double ticks = 0;
  while (std::getline(file, line) && line.starts_with("cpu")) {
    int core = 0;
    double user = 0, nice = 0, system = 0;
    std::istringstream(line.substr(3)) >> core >> user >> nice >> system;
    if (CPU_ISSET(core, &cores)) ticks += user + nice + system;
  }
  return Seconds(ticks / static_cast<double>(sysconf(_SC_CLK_TCK)));
}

std::string ThreadFile(pid_t thread, std::string_view name) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/{}", thread, name)), line);
  return line;
}

}  // namespace

Placement::Placement(Scheduler& scheduler, int network_threads)
    : scheduler_(scheduler),
      network_threads_(network_threads),
      may_idle_(MayLeaveIdleClass()),
      looking_(scheduler, "placement", kLookInterval, [this](const std::stop_token&) { Look(); }) {}

void Placement::Look() {
  cpu_set_t allowed;  // The main thread is never pinned.
  if (Clock::now() - judged_at_ >= kJudgeInterval &&
      sched_getaffinity(getpid(), sizeof allowed, &allowed) == 0) {
    const bool was_pinned = std::exchange(pinned_, OwnsBusyCores(allowed));
    if (pinned_ || was_pinned) Place(allowed);
  }
  for (const auto& [thread, upkeep] : upkeep_) ChooseClass(thread);
  if (!pinned_) upkeep_.clear();
}

bool Placement::OwnsBusyCores(const cpu_set_t& allowed) {
  const int cores = CPU_COUNT(&allowed);
  const Clock::time_point now = Clock::now();
  const Seconds capacity = cores * (now - std::exchange(judged_at_, now));
  const Seconds own_before = std::exchange(own_, ProcessorTime(CLOCK_PROCESS_CPUTIME_ID));
  const Seconds everyones_before = std::exchange(everyones_, UseOf(allowed));
  const double own = (own_ - own_before) / capacity;
  const double foreign = (everyones_ - everyones_before) / capacity - own;
  return network_threads_ < cores && scheduler_.machine().quota >= cores && own >= kLeastOwnUse &&
         foreign <= kMostForeignUse;
}

void Placement::Place(const cpu_set_t& allowed) {
  cpu_set_t rest = allowed;
  std::vector<int> network_cores;
  for (int core = 0; pinned_ && std::ssize(network_cores) < network_threads_; ++core) {
    if (CPU_ISSET(core, &allowed)) network_cores.push_back(core);
    CPU_CLR(core, &rest);
  }
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", unreadable)) {
    const pid_t thread = std::stoi(entry.path().filename());
    const std::string name = ThreadFile(thread, "comm");
    cpu_set_t cores = name == "consensus" || name == "log" || name == "apply" ? rest : allowed;
    if (name == "network" && !network_cores.empty()) {
      CPU_ZERO(&cores);
      CPU_SET(network_cores.back(), &cores);
      network_cores.pop_back();
    }
    sched_setaffinity(thread, sizeof cores, &cores);
    if (may_idle_ && name.starts_with("rocksdb")) upkeep_.try_emplace(thread);
  }
}

void Placement::ChooseClass(pid_t thread) {
  Upkeep& upkeep = upkeep_.at(thread);
  int64_t nanoseconds = 0;
  std::istringstream(ThreadFile(thread, "schedstat")) >> nanoseconds;
  const Seconds before = std::exchange(upkeep.ran, std::chrono::nanoseconds(nanoseconds));
  const Clock::time_point now = Clock::now();
  if (upkeep.ran - before < kUpkeepThreadFloor * kLookInterval &&
      ThreadFile(thread, "stat").find(") R") != std::string::npos) {
    upkeep.usual_until = now + kStarvedFor;
  }
  const bool idle = pinned_ && now >= upkeep.usual_until && !scheduler_.upkeep_hurried();
  const sched_param none{};
  sched_setscheduler(thread, idle ? SCHED_IDLE : SCHED_OTHER, &none);
}

}  // namespace underway::runtime
